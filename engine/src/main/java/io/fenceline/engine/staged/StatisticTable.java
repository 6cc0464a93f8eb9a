package io.fenceline.engine.staged;

import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.state.ResumedSource;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.SumKernel;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All versions of a cross-sectional statistic, with one value for each group. A group is the code
 * of a string, or 0 without {@code by}. A row graph of its own computes it. Immutable afterwards.
 */
final class StatisticTable {
  private static final long MAX_VALUE_COUNT = 5L * RevisedCells.MAX_COUNT;
  private static final RevisedCells NO_REVISIONS = new RevisedCells();

  private final SeriesLayout layout;

  /** By bar and group, the value at the base step. */
  private final double[][] baseValues;

  /** By bar and group, the value at the current step, while the table is computed. */
  private final double[][] currentValues;

  /** Each is in step order. A position is the index of the cell's previous revision, or -1. */
  private final List<RevisedCells> revisionsByGroup = new ArrayList<>();

  /** The index of the newest revision of each cell that has one, by its bar and group. */
  private final Long2IntOpenHashMap newestRevisions = new Long2IntOpenHashMap();

  private final int[] earlierBarCounts;
  private double[] lastGroups = {};
  private long valueCount;
  private int step;

  /** {@code plan} has the statistic as its output, with the retention of {@code layout}. */
  StatisticTable(SeriesLayout layout, Plan plan, BarSource source, Runnable onProgress) {
    this.layout = layout;
    baseValues = new double[layout.getBarCount()][0];
    currentValues = new double[baseValues.length][0];
    newestRevisions.defaultReturnValue(-1);
    earlierBarCounts = layout.countEarlierBars();
    var node = (Node.CrossSection) plan.getNodes().get(plan.getOutputs().getFirst().node());
    boolean revisesGroups =
        node.by().isPresent()
            && !(node.operator().createKernel(node.options(), Kernel.class) instanceof SumKernel);
    int[] sourceSlots = IntStream.range(0, source.getKeyCount()).toArray();
    if (revisesGroups) {
      sortSlotsByGroup(sourceSlots, NodeGraph.indexLeaves(plan)[node.by().getAsInt()], source);
    }
    List<String> keys = Arrays.stream(sourceSlots).mapToObj(source::getKey).toList();
    NodeGraph graph =
        NodeGraph.createReporting(
            plan, revisesGroups ? new ResumedSource(plan, source, keys) : source, this::addValue);
    try {
      for (step = 0; step < earlierBarCounts.length; step++) {
        onProgress.run();
        graph.advanceTo(layout.clock().bars[step]);
      }
      if (node.by().isPresent() && step > 0) {
        lastGroups = new double[sourceSlots.length];
        Rows.scatterValues(
            graph.getRow(node.by().getAsInt()), sourceSlots, 0, lastGroups, sourceSlots.length);
      }
    } finally {
      graph.releaseRows();
    }
  }

  /** A revision reads its group's cells of a bar, which then fill few cache lines. */
  private void sortSlotsByGroup(int[] slots, int leafIndex, BarSource source) {
    if (leafIndex >= 0 && earlierBarCounts.length > 0) {
      double[] groups = new double[Lanes.padLength(slots.length + 1)];
      source.readBar(leafIndex, layout.clock().bars[earlierBarCounts.length / 2], groups);
      IntArrays.stableSort(slots, (left, right) -> Double.compare(groups[left], groups[right]));
    }
  }

  private void addValue(long absoluteBar, double code, double value) {
    int bar = layout.axis().findIndex(absoluteBar);
    int group = (int) code;
    if (bar == BarAxis.NO_INDEX || Double.compare(getValue(currentValues[bar], code), value) == 0) {
      return;
    }
    currentValues[bar] = setValue(currentValues[bar], group, value);
    if (bar >= earlierBarCounts[step]) {
      baseValues[bar] = setValue(baseValues[bar], group, value);
      return;
    }
    while (revisionsByGroup.size() <= group) {
      revisionsByGroup.add(NO_REVISIONS);
    }
    if (revisionsByGroup.get(group).count == 0) {
      revisionsByGroup.set(group, new RevisedCells());
    }
    RevisedCells revisions = revisionsByGroup.get(group);
    revisions.addCell(step, bar, newestRevisions.put(packCell(bar, group), revisions.count), value);
    // A revision takes as much memory as four values.
    countValues(4);
  }

  private static long packCell(int bar, int group) {
    return (long) bar << Integer.SIZE | group;
  }

  private void countValues(int count) {
    valueCount += count;
    if (valueCount > MAX_VALUE_COUNT && step > 1) {
      throw new RevisionLimitException();
    }
  }

  private double[] setValue(double[] values, int group, double value) {
    double[] result = values;
    if (group >= values.length) {
      result = Arrays.copyOf(values, Math.max(group + 1, values.length * 3 / 2));
      Arrays.fill(result, values.length, result.length, Double.NaN);
      countValues(result.length - values.length);
    }
    result[group] = value;
    return result;
  }

  private static double getValue(double[] values, double code) {
    return code < values.length ? values[(int) code] : Double.NaN;
  }

  /** Returns null if {@code code} is. */
  double getBaseValue(int bar, double code) {
    return getValue(baseValues[bar], code);
  }

  /** Returns null if {@code code} is. */
  double findValue(int bar, double code, int lastStep) {
    RevisedCells revisions = getRevisions((int) code);
    int revision = Double.isNaN(code) ? -1 : newestRevisions.get(packCell(bar, (int) code));
    while (revision >= 0 && revisions.steps[revision] > lastStep) {
      revision = revisions.positions[revision];
    }
    return revision < 0 ? getBaseValue(bar, code) : revisions.values[revision];
  }

  /** Returns the revisions of {@code group} in step order, for reading only. */
  RevisedCells getRevisions(int group) {
    return group < revisionsByGroup.size() ? revisionsByGroup.get(group) : NO_REVISIONS;
  }

  /** Returns each slot's group at the last step, or nothing if there is no {@code by}. */
  double[] getLastGroups() {
    return lastGroups;
  }
}
