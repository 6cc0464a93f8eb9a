package io.fenceline.engine.staged;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.fenceline.core.ContentHash;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.staged.StageCuts.Cut;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A plan that is cut into stages, which take a tile of keys through many bars, and the rest, which
 * the row graph evaluates. See docs/engine.md. Immutable.
 */
public final class StagedPlan {
  /** Bounds the rows that the stages of one evaluator hold. */
  private static final long MAX_ROW_BYTE_COUNT =
      Math.min(192 << 20, MemoryUse.STAGE_ROWS.getLimit());

  /**
   * While its state is smaller, a row graph is as fast as a stage, and transposes nothing.
   * journal/staged-executor.md has the measurements.
   */
  private static final long MIN_SAVED_BYTE_COUNT = 96 << 20;

  /**
   * With this many lookbacks for each series that it transposes, a stage is also faster than a row
   * graph whose state only exceeds a core's share of the level 3 cache.
   */
  private static final int MANY_LOOKBACKS_PER_SERIES = 6;

  private static final long MIN_SAVED_BYTE_COUNT_WITH_MANY_LOOKBACKS = 16 << 20;

  /** A row graph writes each revision of a grouped statistic to all keys of the group. */
  private static final long MIN_SAVED_BYTE_COUNT_WITH_GROUPS = 48 << 20;

  final Plan plan;
  final List<Cut> cuts;
  private final Plan rowPlan;
  private final StageSizes sizes;
  private final int segmentLength;

  /** A chunk is not halved to fewer windows. */
  private final double minChunkWindowCount;

  private StagedPlan(Plan plan, long maxRowCount, int segmentLength, double minChunkWindowCount) {
    this.segmentLength = segmentLength;
    this.minChunkWindowCount = minChunkWindowCount;
    this.plan = plan;
    cuts =
        maxRowCount == 0
            ? List.of()
            : StageCuts.findCuts(plan, (int) Math.min(Integer.MAX_VALUE, maxRowCount * 2 / 3));
    rowPlan = plan.replaceWithColumns(cuts.stream().map(Cut::nodeId).toList());
    sizes = new StageSizes(plan, cuts, findStagedIds(), maxRowCount);
  }

  /** Cuts a fragment that is evaluated for {@code keyCount} keys, if stages make it faster. */
  public static StagedPlan of(Fragment fragment, long keyCount) {
    Plan plan = fragment.plan();
    // The rows of the keys that a mask leaves are narrower than the fragment assumes.
    long rowWidth =
        fragment.selectedFraction() < 1
            ? Math.min(keyCount, fragment.keyCount())
            : fragment.keyCount();
    long byteCount = fragment.allowsStages() ? plan.estimateMemoryBytes(rowWidth) : 0;
    // A stage has at least one input and one result.
    if (byteCount >= findMinSavedByteCount(plan.getNodes())
        || (byteCount >= MIN_SAVED_BYTE_COUNT_WITH_MANY_LOOKBACKS
            && countLookbacks(plan.getNodes()) >= 2 * MANY_LOOKBACKS_PER_SERIES)) {
      long maxRowCount = MAX_ROW_BYTE_COUNT / (Double.BYTES * Math.max(1, keyCount));
      // Each chunk repeats the warm-up, which a row graph does only once.
      double minWindowCount =
          plan.getLookbackBars() / 2.0 / plan.getSchedule().getMaxBarsPerWindow();
      var staged = new StagedPlan(plan, maxRowCount, Segmentation.USUAL_LENGTH, minWindowCount);
      List<Node> nodes = staged.findStagedIds().stream().mapToObj(plan.getNodes()::get).toList();
      if (byteCount - staged.rowPlan.estimateMemoryBytes(rowWidth)
              >= findMinSavedByteCount(nodes, staged.cuts.size())
          && staged.sizes.countChunkWindows() >= Math.max(1, minWindowCount)) {
        return staged;
      }
    }
    return withoutStages(plan);
  }

  /** {@code nodes} are those of stages that have {@code resultCount} results. */
  private static long findMinSavedByteCount(List<Node> nodes, int resultCount) {
    long leafCount =
        nodes.stream()
            .filter(node -> node instanceof Node.Aggregate || node instanceof Node.Column)
            .count();
    return countLookbacks(nodes) >= MANY_LOOKBACKS_PER_SERIES * (leafCount + resultCount)
        ? MIN_SAVED_BYTE_COUNT_WITH_MANY_LOOKBACKS
        : findMinSavedByteCount(nodes);
  }

  private static long findMinSavedByteCount(List<Node> nodes) {
    return nodes.stream()
            .anyMatch(node -> node instanceof Node.CrossSection call && call.by().isPresent())
        ? MIN_SAVED_BYTE_COUNT_WITH_GROUPS
        : MIN_SAVED_BYTE_COUNT;
  }

  private static long countLookbacks(List<Node> nodes) {
    return nodes.stream()
        .filter(node -> node instanceof Node.TimeSeries call && !StageCuts.isShift(call))
        .count();
  }

  public static StagedPlan withoutStages(Plan plan) {
    return withLimits(plan, 0, Segmentation.USUAL_LENGTH);
  }

  /** Cuts a plan whose stages hold about {@code maxRowCount} rows at most. */
  public static StagedPlan withLimits(Plan plan, long maxRowCount, int segmentLength) {
    return new StagedPlan(plan, maxRowCount, segmentLength, 0);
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
    BitSet storedSlots = findStoredSlots(source);
    List<int[]> partitions =
        source.listKeyPartitions().stream()
            .map(slots -> Arrays.stream(slots).filter(storedSlots::get).toArray())
            .filter(slots -> slots.length > 0)
            .toList();
    var context =
        new StagedSource.Context(
            this, new Segmentation(plan, segmentLength), source, partitions, lastWindow, runner);
    List<Stage> stages =
        cuts.stream().collect(partitioningBy(Cut::isReleased)).values().stream()
            .filter(stageCuts -> !stageCuts.isEmpty())
            .map(stageCuts -> createStage(context, stageCuts))
            .toList();
    return new StagedSource(context, rowPlan, stages);
  }

  private Stage createStage(StagedSource.Context context, List<Cut> stageCuts) {
    int stepHistory = stageCuts.getFirst().isReleased() ? NodeGraph.findReleaseHistory(rowPlan) : 0;
    int stepsPerWindow = Math.min(stepHistory + 1, plan.getSchedule().getMaxBarsPerWindow());
    return new Stage(
        context,
        stageCuts,
        stepHistory,
        Math.max(1, (int) (minChunkWindowCount * stepsPerWindow)),
        Math.max(1, (int) (sizes.countChunkWindows() * stepsPerWindow)));
  }

  /** Returns the plan of a statistic, which reads the same columns as {@code plan}. */
  static Plan extractStatistic(Plan plan, int nodeId, int retention) {
    Set<ContentHash> columnHashes =
        plan.listColumnIds().stream().map(plan::getNodeHash).collect(toSet());
    Plan whole = plan.extractColumn(nodeId, retention);
    return whole.replaceWithColumns(
        IntStream.range(0, whole.getNodes().size())
            .filter(id -> columnHashes.contains(whole.getNodeHash(id)))
            .boxed()
            .toList());
  }

  /** Returns the nodes that the stages compute or read. */
  private BitSet findStagedIds() {
    var ids = new BitSet();
    cuts.forEach(cut -> ids.set(cut.nodeId()));
    for (int id = ids.length() - 1; id >= 0; id = ids.previousSetBit(id - 1)) {
      plan.getNodes().get(id).arguments().forEach(ids::set);
    }
    return ids;
  }

  /** A cut is key-bound, and so is null for the other slots. */
  private BitSet findStoredSlots(TileSource source) {
    var slots = new BitSet();
    int[] sourceIndexes = NodeGraph.indexLeaves(plan);
    findStagedIds().stream()
        .filter(id -> sourceIndexes[id] >= 0 && !plan.getTyping(id).global())
        .forEach(id -> slots.or(source.findStoredSlots(sourceIndexes[id])));
    return slots;
  }

  /** Estimates the heap of its stages, beside that of the row plan. */
  public long estimateStageBytes(int keyCount, long windowCount, int threadCount) {
    return cuts.isEmpty() ? 0 : sizes.estimateBytes(keyCount, windowCount, threadCount);
  }
}
