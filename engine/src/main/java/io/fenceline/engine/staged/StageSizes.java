package io.fenceline.engine.staged;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.engine.staged.StageCuts.Cut;
import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.plan.BarDemand;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Retentions;
import java.util.BitSet;
import java.util.List;

/** The length of a plan's chunks, and the heap that its stages need. Immutable. */
final class StageSizes {
  /** The series and blocks that a thread holds besides those of nodes with several readers. */
  private static final int COMMON_SERIES_COUNT = 8;

  // The tables of an operator for each bar that it reads, and of a lookback for each that it gives.
  private static final int INPUT_TABLE_BYTE_COUNT = 16;
  private static final int LOOKBACK_TABLE_BYTE_COUNT = 48;
  private static final int OUTPUT_TABLE_BYTE_COUNT = 160;

  private final Plan plan;
  private final List<Cut> cuts;
  private final BitSet stagedIds;
  private final long maxRowCount;
  private final int barsPerWindow;

  /** What one thread holds for each bar of a chunk and of its lookback. */
  private final double bytesPerBar;

  StageSizes(Plan plan, List<Cut> cuts, BitSet stagedIds, long maxRowCount) {
    this.plan = plan;
    this.cuts = cuts;
    this.stagedIds = stagedIds;
    this.maxRowCount = maxRowCount;
    barsPerWindow = plan.getSchedule().getMaxBarsPerWindow();
    bytesPerBar = cuts.isEmpty() ? 1 : estimateBytesPerBar();
  }

  private double estimateBytesPerBar() {
    int[] readerCounts = new int[plan.getNodes().size()];
    stagedIds.stream()
        .forEach(id ->
            plan.getNodes().get(id).arguments().forEach(argument -> readerCounts[argument]++));
    BitSet periodicIds = BarDemand.findPeriodicNodes(plan);
    double byteCount = (double) (COMMON_SERIES_COUNT * Tiles.VECTOR_BYTE_COUNT);
    for (int id : stagedIds.stream().toArray()) {
      double density = periodicIds.get(id) ? 1.0 / barsPerWindow : 1;
      boolean holdsSeries = readerCounts[id] > 1 || plan.getTyping(id).global();
      byteCount += density * INPUT_TABLE_BYTE_COUNT + (holdsSeries ? Tiles.VECTOR_BYTE_COUNT : 0);
      if (plan.getNodes().get(id) instanceof Node.TimeSeries call && !StageCuts.isShift(call)) {
        byteCount += LOOKBACK_TABLE_BYTE_COUNT + density * OUTPUT_TABLE_BYTE_COUNT;
      }
    }
    return byteCount;
  }

  /** Returns the number of windows whose results fit the rows, and whose bars fit one thread. */
  double countChunkWindows() {
    long retainedCount = cuts.stream().mapToLong(Cut::retention).sum();
    double maxBarCount = MemoryUse.STAGE_ROWS.getLimit() / bytesPerBar;
    return Math.min(
        (double) (maxRowCount - retainedCount) / countRowsPerWindow(),
        (maxBarCount - plan.getLookbackBars()) / countReadBarsPerWindow());
  }

  long estimateBytes(int keyCount, long windowCount, int threadCount) {
    double chunkWindowCount =
        Math.clamp(countChunkWindows(), 1.0, (double) Math.max(1, windowCount));
    long retainedCount = cuts.stream().mapToLong(Cut::retention).sum();
    double rowCount =
        Math.min(
            (double) Math.max(maxRowCount, retainedCount),
            cuts.stream().mapToLong(Cut::history).sum() + chunkWindowCount * countRowsPerWindow());
    double barCount = plan.getLookbackBars() + chunkWindowCount * countReadBarsPerWindow();
    int leafCount = plan.getAggregates().size() + plan.listColumnIds().size();
    double groupByteCount =
        Math.min((double) Stage.GROUP_BYTE_COUNT, barCount * leafCount * Double.BYTES * keyCount);
    return estimateStatisticBytes(keyCount)
        + (long)
            (rowCount * Double.BYTES * keyCount
                + threadCount * (groupByteCount + barCount * bytesPerBar));
  }

  /** One statistic's graph exists at a time. */
  private long estimateStatisticBytes(int keyCount) {
    int[] retentions = Retentions.computeRetentions(plan);
    return stagedIds.stream()
        .filter(id -> plan.getNodes().get(id) instanceof Node.CrossSection)
        .mapToLong(id ->
            StagedPlan.extractStatistic(plan, id, retentions[id]).estimateMemoryBytes(keyCount))
        .max()
        .orElse(0);
  }

  private long countRowsPerWindow() {
    return cuts.stream().mapToLong(cut -> Math.min(barsPerWindow, cut.history() + 1L)).sum();
  }

  private long countReadBarsPerWindow() {
    return Math.min(barsPerWindow, plan.getLookbackBars() + 1L);
  }
}
