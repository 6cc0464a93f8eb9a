package io.fenceline.engine.staged;
import io.fenceline.engine.graph.NodeGraph;
import java.util.BitSet;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.staged.StageCuts.Cut;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.plan.Plan;
import java.util.List;

/**
 * A plan that is cut into stages, which take a tile of keys through many bars, and the rest, which
 * the row graph evaluates. See docs/engine.md. Immutable.
 */
public final class StagedPlan {
  /** Bounds the rows that the stages of one evaluator hold. */
  private static final long MAX_ROW_BYTE_COUNT =
      Math.min(192 << 20, MemoryUse.STAGE_ROWS.getLimit());

  /** The series, blocks and tables that a thread typically holds at once. */
  private static final int SERIES_PER_THREAD = 12;

  /** A chunk's series span its lookback and at most as many further bars. */
  static final long MAX_LOOKBACK_BARS =
      MemoryUse.STAGE_ROWS.getLimit() / (SERIES_PER_THREAD * Tiles.VECTOR_BYTE_COUNT);

  final Plan plan;
  final List<Cut> cuts;
  private final Plan rowPlan;
  private final long maxRowCount;
  private final int segmentLength;

  private StagedPlan(Plan plan, long maxRowCount, int segmentLength) {
    this.segmentLength = segmentLength;
    this.plan = plan;
    this.maxRowCount = maxRowCount;
    cuts =
        maxRowCount == 0 || plan.getLookbackBars() > MAX_LOOKBACK_BARS
            ? List.of()
            : StageCuts.findCuts(plan, (int) Math.min(Integer.MAX_VALUE, maxRowCount * 2 / 3));
    rowPlan = plan.replaceWithColumns(cuts.stream().map(Cut::nodeId).toList());
  }

  public static StagedPlan of(Fragment fragment, long keyCount) {
    long maxRowCount = MAX_ROW_BYTE_COUNT / (Double.BYTES * Math.max(1, keyCount));
    // With a window at each bar, stages are not faster than rows.
    boolean isFaster = fragment.plan().getSchedule().getMaxBarsPerWindow() > 0;
    return withLimits(
        fragment.plan(),
        fragment.allowsStages() && isFaster ? maxRowCount : 0,
        Segmentation.USUAL_LENGTH);
  }

  /** Cuts a plan whose stages hold about {@code maxRowCount} rows at most. */
  public static StagedPlan withLimits(Plan plan, long maxRowCount, int segmentLength) {
    return new StagedPlan(plan, maxRowCount, segmentLength);
  }

  public boolean hasStages() {
    return !cuts.isEmpty();
  }

  /** Returns the plan with the stages' results as columns. */
  public Plan getRowPlan() {
    return rowPlan;
  }

  /**
   * Returns the source of {@link #getRowPlan}, for the windows of {@code source} up to the given
   * one.
   */
  public StagedSource openSource(TileSource source, long lastWindow, JobRunner runner) {
    return new StagedSource(
        this,
        new StagedSource.Context(
            plan,
            new Segmentation(plan, segmentLength),
            source,
            new KeyTiles(source, findStoredSlots(source)),
            lastWindow,
            runner));
  }

  private BitSet findStoredSlots(TileSource source) {
    var ids = new BitSet();
    cuts.forEach(cut -> ids.set(cut.nodeId()));
    var slots = new BitSet();
    int[] sourceIndexes = NodeGraph.indexLeaves(plan);
    for (int id = ids.length() - 1; id >= 0; id = ids.previousSetBit(id - 1)) {
      plan.getNodes().get(id).arguments().forEach(ids::set);
      if (sourceIndexes[id] >= 0 && !plan.getTyping(id).global()) {
        slots.or(source.findStoredSlots(sourceIndexes[id]));
      }
    }
    return slots;
  }

  /** Estimates the heap of its stages, beside that of the row plan. */
  public long estimateStageBytes(int keyCount, long windowCount, int threadCount) {
    if (cuts.isEmpty()) {
      return 0;
    }
    double chunkWindowCount = Math.min((double) windowCount, countChunkWindows());
    double rowCount =
        cuts.stream().mapToLong(Cut::history).sum() + chunkWindowCount * countRowsPerWindow();
    double seriesByteCount =
        Tiles.VECTOR_BYTE_COUNT
            * Math.min(
                2.0 * MAX_LOOKBACK_BARS,
                plan.getLookbackBars()
                    + chunkWindowCount * plan.getSchedule().getMaxBarsPerWindow());
    double groupByteCount =
        Math.min(
            (double) Stage.GROUP_BYTE_COUNT,
            seriesByteCount * plan.getAggregates().size() * keyCount / Tiles.WIDTH);
    return (long)
        (Math.min((double) maxRowCount, rowCount) * Double.BYTES * keyCount
            + threadCount * (groupByteCount + SERIES_PER_THREAD * seriesByteCount));
  }

  private long countRowsPerWindow() {
    int barCount = plan.getSchedule().getMaxBarsPerWindow();
    return cuts.stream().mapToLong(cut -> Math.min(barCount, cut.history() + 1L)).sum();
  }

  /** Returns the number of windows whose rows fit beside the retained ones. */
  double countChunkWindows() {
    long retainedCount = cuts.stream().mapToLong(Cut::retention).sum();

    return (double) Math.max(maxRowCount / 3, maxRowCount - retainedCount) / countRowsPerWindow();
  }
}
