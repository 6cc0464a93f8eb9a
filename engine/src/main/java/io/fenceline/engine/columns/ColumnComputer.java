package io.fenceline.engine.columns;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.block.ColumnBuilder;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.staged.RevisionLimitException;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.engine.staged.StagedSource;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.JointParts;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Revisions;
import java.util.List;
import java.util.stream.IntStream;

/** Computes one block of a column. It is a pure function. */
public final class ColumnComputer {
  private final NodeGraph graph;
  private final int nodeId;
  private final int slotCount;
  private final ColumnBuilder builder;

  /** A ring of the retained rows as a reader of the block has them. */
  private final double[][] reportedRows;

  private ColumnComputer(Column column, ColumnRange range, BarSource source, NodeGraph graph) {
    Plan plan = column.fragment().plan();
    this.graph = graph;
    nodeId = graph.getPlan().getOutputs().getFirst().node();
    String[] keys =
        plan.isSummary()
            ? new String[] {""}
            : IntStream.range(0, source.getKeyCount())
                .mapToObj(source::getKey)
                .toArray(String[]::new);
    slotCount = keys.length;
    boolean isCumulative =
        range.bucket().count() == 1
            && Revisions.isCondition(plan.getNodes().get(plan.getOutputs().getFirst().node()));
    builder =
        new ColumnBuilder(
            keys,
            range.firstWindow(),
            Math.toIntExact(range.lastWindow() - range.firstWindow() + 1),
            plan.getOutputRetention(),
            isCumulative);
    reportedRows =
        new double[plan.getOutputRetention() == 0 ? 0 : plan.getOutputRetention() + 1][slotCount];
  }

  /**
   * Evaluates {@code range}, and calls {@code onWindow} after each window.
   *
   * @param source has the windows from {@link ColumnRange#findFirstEvaluatedWindow} on
   * @throws RevisionLimitException if the column must be computed without stages, whose memory
   *     {@link #estimateMemoryBytes} has not counted
   */
  public static BarBlock computeBlock(
      Column column, ColumnRange range, BarSource source, Runnable onWindow) {
    if (column.purpose() == Column.Purpose.JOINT) {
      return JointComputer.computeBlock(column, range, source, onWindow);
    }
    Plan plan = column.fragment().plan();
    StagedPlan staged = StagedPlan.of(column.fragment(), source.getKeyCount());
    if (staged.hasStages() && source instanceof TileSource tiles) {
      StagedSource stages =
          staged.openSource(tiles, range.lastWindow(), JobRunner.createSerial(onWindow));
      var graph = new NodeGraph(staged.getRowPlan(), stages);
      try {
        return evaluateRange(column, range, source, graph, onWindow);
      } finally {
        graph.releaseRows();
        stages.releaseRows();
      }
    }
    return evaluateRange(column, range, source, new NodeGraph(plan, source), onWindow);
  }

  /** Evaluates {@code range} as one block for each of the threads of {@code jobs}. */
  public static List<BarBlock> computeSlices(
      Column column, ColumnRange range, BlockBarSource source, JobRunner jobs) {
    List<WindowRange> slices =
        WindowSlices.divideEvenly(
            new WindowRange(range.firstWindow(), range.lastWindow() + 1), jobs.getThreadCount());
    BarBlock[] blocks = new BarBlock[slices.size()];
    jobs.runJobs(
        blocks.length,
        index -> {
          WindowRange windows = slices.get(index);
          var slice = new ColumnRange(windows.start(), windows.end() - 1, range.bucket());
          long firstWindow = slice.findFirstEvaluatedWindow(column.fragment().plan());
          jobs.yieldCore();
          blocks[index] =
              computeBlock(
                  column,
                  slice,
                  blocks.length == 1
                      ? source
                      : source.selectWindows(firstWindow, slice.lastWindow()),
                  jobs::yieldCore);
        });
    return List.of(blocks);
  }

  private static BarBlock evaluateRange(
      Column column, ColumnRange range, BarSource source, NodeGraph graph, Runnable onWindow) {
    Plan plan = column.fragment().plan();
    var computer = new ColumnComputer(column, range, source, graph);
    if (range.findFirstEvaluatedWindow(plan) < range.firstWindow()) {
      computer.startAtStep(range.firstWindow() - 1);
    }
    for (long window = range.firstWindow(); window <= range.lastWindow(); window++) {
      computer.addStep(plan.getSchedule().getLastBarOfWindow(window));
      onWindow.run();
    }
    computer.graph.releaseRows();
    return computer.builder.build();
  }

  /** Estimates the heap of {@link #computeBlock}, which holds its block twice. */
  public static long estimateMemoryBytes(Column column, ColumnRange range, int keyCount) {
    Plan plan = column.fragment().plan();
    long rowByteCount =
        Double.BYTES * (plan.isSummary() ? (long) plan.getOutputs().size() : keyCount);
    long blockByteCount =
        Math.min(
            rowByteCount * (range.lastWindow() - range.firstWindow() + 1),
            ColumnBuilder.MAX_BYTE_COUNT);
    JointParts parts = column.jointParts();
    if (parts != null) {
      return parts.estimateMemoryBytes(keyCount, range.lastWindow() - range.firstWindow() + 1)
          + 3 * blockByteCount;
    }
    StagedPlan staged = StagedPlan.of(column.fragment(), keyCount);
    return staged.getRowPlan().estimateMemoryBytes(keyCount)
        + staged.estimateStageBytes(keyCount, range.lastWindow() - range.firstWindow() + 1, 1)
        + rowByteCount * plan.getOutputRetention()
        + 2 * blockByteCount;
  }

  private void startAtStep(long step) {
    graph.advanceTo(step);
    for (int age = 0; age < reportedRows.length; age++) {
      copyRow(step - age);
    }
  }

  private void addStep(long step) {
    graph.advanceTo(step);
    if (reportedRows.length > 0) {
      graph.readChanges(nodeId, this::addRevision);
      copyRow(step);
    }
    builder.addRow(graph.getRow(nodeId));
  }

  private void addRevision(long bar, int slot, double value) {
    double[] reported = getReportedRow(bar);
    if (slot < slotCount
        && Double.doubleToLongBits(reported[slot]) != Double.doubleToLongBits(value)) {
      reported[slot] = value;
      builder.addRevision(bar, slot, value);
    }
  }

  private void copyRow(long bar) {
    System.arraycopy(graph.getRow(nodeId, bar), 0, getReportedRow(bar), 0, slotCount);
  }

  private double[] getReportedRow(long bar) {
    return reportedRows[Math.floorMod(bar, reportedRows.length)];
  }
}
