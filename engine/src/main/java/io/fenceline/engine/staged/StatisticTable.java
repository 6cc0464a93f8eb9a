package io.fenceline.engine.staged;

import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.state.ResumedSource;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All versions of a cross-sectional statistic, with one value for each group. A group is the code
 * of a string, or 0 without {@code by}. A row graph of its own computes it. Immutable afterwards.
 */
final class StatisticTable {
  private static final IntArrayList NO_REVISIONS = new IntArrayList();

  /** The revisions in step order. A position is a group. */
  final RevisedCells revisions = new RevisedCells();

  private final SeriesLayout layout;

  /** By bar and group, the value at the base step. */
  private final double[][] baseValues;

  /** By bar and group, the value at the current step, while the table is computed. */
  private final double[][] currentValues;

  private final List<IntArrayList> revisionsByGroup = new ArrayList<>();
  private final IntArrayList[] revisionsByBar;
  private final int[] earlierBarCounts;
  private double[] lastGroups = {};
  private long valueCount;
  private int step;

  /** {@code plan} has the statistic as its output, with the retention of {@code layout}. */
  StatisticTable(SeriesLayout layout, Plan plan, BarSource source, Runnable onProgress) {
    this.layout = layout;
    baseValues = new double[layout.getBarCount()][0];
    currentValues = new double[baseValues.length][0];
    revisionsByBar = new IntArrayList[baseValues.length];
    Arrays.setAll(revisionsByBar, _ -> new IntArrayList());
    earlierBarCounts = layout.countEarlierBars();
    var node = (Node.CrossSection) plan.getNodes().get(plan.getOutputs().getFirst().node());
    int[] sourceSlots = sortSlotsByGroup(plan, node, source);
    List<String> keys = Arrays.stream(sourceSlots).mapToObj(source::getKey).toList();
    NodeGraph graph =
        NodeGraph.createReporting(
            plan,
            node.by().isEmpty() ? source : new ResumedSource(plan, source, keys),
            this::addValue);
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
  private int[] sortSlotsByGroup(Plan plan, Node.CrossSection node, BarSource source) {
    int[] slots = IntStream.range(0, source.getKeyCount()).toArray();
    int leafIndex = node.by().isEmpty() ? -1 : NodeGraph.indexLeaves(plan)[node.by().getAsInt()];
    if (leafIndex >= 0 && earlierBarCounts.length > 0) {
      double[] groups = new double[Lanes.padLength(slots.length + 1)];
      source.readBar(leafIndex, layout.clock().bars[earlierBarCounts.length / 2], groups);
      IntArrays.stableSort(slots, (left, right) -> Double.compare(groups[left], groups[right]));
    }
    return slots;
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
      revisionsByGroup.add(new IntArrayList());
    }
    revisionsByGroup.get(group).add(revisions.count);
    revisionsByBar[bar].add(revisions.count);
    revisions.addCell(step, bar, group, value);
  }

  private double[] setValue(double[] values, int group, double value) {
    double[] result = values;
    if (group >= values.length) {
      result = Arrays.copyOf(values, Math.max(group + 1, values.length * 3 / 2));
      Arrays.fill(result, values.length, result.length, Double.NaN);
      valueCount += result.length - values.length;
      if (valueCount > 2L * RevisedCells.MAX_COUNT && step > 1) {
        throw new RevisionLimitException();
      }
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

  double findValue(int bar, double code, int lastStep) {
    double value = getBaseValue(bar, code);
    for (int index = 0; index < revisionsByBar[bar].size(); index++) {
      int revision = revisionsByBar[bar].getInt(index);
      if (revisions.steps[revision] <= lastStep && revisions.positions[revision] == code) {
        value = revisions.values[revision];
      }
    }
    return value;
  }

  /** Returns the indexes of the revisions of {@code group}, for reading only. */
  IntArrayList getRevisions(int group) {
    return group < revisionsByGroup.size() ? revisionsByGroup.get(group) : NO_REVISIONS;
  }

  /** Returns each slot's group at the last step, or nothing if there is no {@code by}. */
  double[] getLastGroups() {
    return lastGroups;
  }
}
