package io.fenceline.flow.fragment;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Retentions;
import io.fenceline.flow.plan.Revisions;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Cuts a plan into fragments. No cut changes a result. Not thread-safe. */
public final class FragmentPlanner {
  static final int MIN_BLOCK_WINDOW_COUNT = 128;
  private static final int UNSPLIT_LOOKBACK_RATIO = 4;
  private static final int JOINT_WARM_UP_RATIO = 8;

  /** Bounds the rows of all buckets of one block. */
  private static final long MAX_BLOCK_BYTE_COUNT = 64 << 20;

  /** Retentions of shared columns are 64, 256 and so on, so that similar readers share them. */
  private static final int MIN_SHARED_RETENTION = 64;

  private static final int RETENTION_GROWTH_FACTOR = 4;

  /** Bounds the recursion of the planner and of the loading of blocks. */
  private static final int MAX_DEPTH = 8;

  /** Part of every column id. A higher value invalidates the blocks that workers have cached. */
  private static final int COLUMN_VERSION = 3;

  private final long keyCount;
  private final boolean splitsFlow;
  private final Masks masks;
  private final double selectedFraction;
  private final Set<ContentHash> sharedHashes;
  private final @Nullable String isolationKey;
  private final Map<ContentHash, Column> columnsById = new HashMap<>();

  private FragmentPlanner(
      Plan plan,
      long keyCount,
      Set<ContentHash> sharedHashes,
      @Nullable String isolationKey,
      boolean splitsFlow) {
    this.splitsFlow = splitsFlow;
    this.keyCount = Math.max(1, keyCount);
    this.sharedHashes = sharedHashes;
    masks = new Masks(plan);
    selectedFraction = Masks.estimateSelectedFraction(plan, this.keyCount);
    this.isolationKey = isolationKey;
  }

  /** Plans a flow that shares the nodes {@code sharedIds} with other flows, wherever it can. */
  public static Fragment planFlow(Plan plan, long keyCount, List<Integer> sharedIds) {
    return planSharingFlow(plan, keyCount, sharedIds, true);
  }

  /** As {@link #planFlow}, but only its columns are split by keys, whatever its own state takes. */
  public static Fragment planUnsplitFlow(Plan plan, long keyCount, List<Integer> sharedIds) {
    return planSharingFlow(plan, keyCount, sharedIds, false);
  }

  /**
   * Plans the column of the outputs of {@code plans}. {@code sharedIds} are the nodes of their
   * {@link Plan#join} that it shares with other flows.
   */
  public static Column planJointColumn(List<Plan> plans, long keyCount, List<Integer> sharedIds) {
    Plan joint = Plan.join(plans);
    Fragment fragment = planFlow(joint, keyCount, sharedIds);
    JointParts parts = JointParts.of(fragment.plan(), plans);
    long warmUpWindowCount =
        parts.sumEstimates(plan -> plan.estimateWarmUpCost(keyCount))
            / Math.max(1, parts.sumEstimates(plan -> plan.estimateWindowCost(keyCount)));
    long rowWidth = parts.histories().size() * keyCount + joint.getOutputs().size();
    return new Column(
        ContentHash.of(joint.getFlowId() + " " + COLUMN_VERSION),
        Column.Purpose.JOINT,
        fragment,
        (int)
            Math.min(
                Math.max(MIN_BLOCK_WINDOW_COUNT, JOINT_WARM_UP_RATIO * warmUpWindowCount),
                2L * findMaxBlockWindowCount(rowWidth)),
        1,
        parts);
  }

  /** Plans a flow that only reads its results from {@code column}. */
  public static Fragment planJointRun(Plan plan, Column column) {
    if (!findRootHashes(column.fragment().plan()).containsAll(findRootHashes(plan))) {
      throw new IllegalArgumentException(
          "The joint column %s lacks an output or a check of flowId=%s"
              .formatted(column.id(), plan.getFlowId()));
    }
    Plan reader = plan.replaceOutputsWithColumns();
    return new Fragment(reader, Collections.nCopies(reader.getNodes().size(), column), 1, 1);
  }

  private static Set<ContentHash> findRootHashes(Plan plan) {
    return plan.streamRootIds().mapToObj(plan::getNodeHash).collect(Collectors.toSet());
  }

  private static Fragment planSharingFlow(
      Plan plan, long keyCount, List<Integer> sharedIds, boolean splitsFlow) {
    Set<ContentHash> hashes =
        sharedIds.stream()
            .filter(id -> id < plan.getNodes().size())
            .map(plan::getNodeHash)
            .collect(Collectors.toSet());
    return new FragmentPlanner(plan, keyCount, hashes, null, splitsFlow)
        .planFragment(plan, 0, false)
        .fragment();
  }

  /**
   * Plans a verification, which evaluates all keys by rows, and reads only the columns of runs with
   * the same {@code isolationKey}.
   */
  public static Fragment planIsolatedFlow(Plan plan, long keyCount, String isolationKey) {
    return new FragmentPlanner(plan, keyCount, Set.of(), isolationKey, true)
        .planFragment(plan, 0, false)
        .fragment()
        .withoutStages();
  }

  private record PlannedFragment(Fragment fragment, int bucketCount) {}

  /** {@code depth} is 0 for the flow itself. A column's own node is never cut. */
  private PlannedFragment planFragment(Plan whole, int depth, boolean needsBuckets) {
    if (depth == MAX_DEPTH) {
      return new PlannedFragment(Fragment.of(whole, keyCount), 1);
    }
    Map<ContentHash, Column.Purpose> purposes = new HashMap<>();
    int ownId = depth == 0 ? -1 : whole.getOutputs().getFirst().node();
    List<Integer> sharedIds =
        new Cones(whole)
            .findTopCuts((id, _) -> id != ownId && sharedHashes.contains(whole.getNodeHash(id)));
    Plan plan = cutNodes(whole, sharedIds, Column.Purpose.SHARING, purposes);
    var splitting = new KeySplitting(plan, keyCount);
    boolean isSplit = needsBuckets || (depth > 0 && splitting.splitsOutput());
    if (depth > 0 || splitsFlow) {
      List<Integer> ids = isSplit ? splitting.findGlobalCuts() : splitting.findLargeCuts();
      plan = cutNodes(plan, ids, Column.Purpose.SPLITTING, purposes);
    }
    if (depth == 0 && keepsBarsInBuckets(whole)) {
      List<Integer> ids = new KeySplitting(plan, keyCount).findReducingCuts();
      plan = cutNodes(plan, ids, Column.Purpose.REDUCING, purposes);
    }
    // A key outside a mask still has states to continue.
    if (isolationKey == null && !isSplit && !whole.hasStates()) {
      plan = cutNodes(plan, masks.findCuts(plan, keyCount), Column.Purpose.MASKING, purposes);
    }
    List<Column> columns = new ArrayList<>();
    int[] retentions = Retentions.computeRetentions(plan);
    for (int id : plan.listColumnIds()) {
      int retention = plan.getRevisions(id) == Revisions.NONE ? 0 : retentions[id];
      columns.add(
          planColumn(
              plan, id, retention, requireNonNull(purposes.get(plan.getNodeHash(id))), depth + 1));
    }
    return new PlannedFragment(
        new Fragment(
            plan,
            columns,
            keyCount,
            !whole.hasStates() && masks.isNarrow(plan) ? selectedFraction : 1),
        isSplit ? KeySplitting.chooseBucketCount(plan, keyCount) : 1);
  }

  /** The buckets of a long lookback have most of the bars that the rest of a flow reads. */
  private boolean keepsBarsInBuckets(Plan whole) {
    return splitsFlow
        && isolationKey == null
        && !whole.hasStates()
        && !new KeySplitting(whole, keyCount).findLargeCuts().isEmpty();
  }

  private static Plan cutNodes(
      Plan plan,
      List<Integer> ids,
      Column.Purpose purpose,
      Map<ContentHash, Column.Purpose> purposes) {
    ids.forEach(id -> purposes.put(plan.getNodeHash(id), purpose));
    return plan.replaceWithColumns(ids);
  }

  private Column planColumn(
      Plan reader, int nodeId, int retention, Column.Purpose purpose, int depth) {
    Plan whole =
        reader.extractColumn(
            nodeId, purpose == Column.Purpose.SHARING ? roundRetention(retention) : retention);
    ContentHash id =
        ContentHash.of(
            whole.getFlowId() + " " + purpose + " " + isolationKey + " " + COLUMN_VERSION);
    Column column = columnsById.get(id);
    if (column == null) {
      PlannedFragment planned = planFragment(whole, depth, purpose == Column.Purpose.REDUCING);
      // A mask that must be split is too costly for each task to compute.
      Column.Purpose finalPurpose =
          purpose == Column.Purpose.MASKING && planned.bucketCount() > 1
              ? Column.Purpose.SPLITTING
              : purpose;
      column =
          new Column(
              id,
              finalPurpose,
              planned.fragment(),
              chooseBlockWindowCount(planned, finalPurpose),
              planned.bucketCount());
      columnsById.put(id, column);
    }
    return column;
  }

  static int findMaxBlockWindowCount(long width) {
    return Integer.highestOneBit(
        Math.clamp(MAX_BLOCK_BYTE_COUNT / (Double.BYTES * Math.max(1, width)), 1, 1 << 16));
  }

  static int roundRetention(int retention) {
    int rounded = retention == 0 ? 0 : MIN_SHARED_RETENTION;
    while (rounded < retention) {
      rounded = Math.multiplyExact(rounded, RETENTION_GROWTH_FACTOR);
    }
    return rounded;
  }

  /**
   * A block takes longer than its warm-up, unless it would be too large. Buckets already run in
   * parallel, so their blocks can be longer.
   */
  private int chooseBlockWindowCount(PlannedFragment planned, Column.Purpose purpose) {
    Plan plan = planned.fragment().plan();
    int maxCount = findMaxBlockWindowCount(plan.isSummary() ? 1 : keyCount);
    if (planned.bucketCount() > 1 && purpose != Column.Purpose.SHARING) {
      return maxCount;
    }
    int lookbackWindowCount = plan.getLookbackBars() / plan.getSchedule().getMaxBarsPerWindow();
    return Math.min(
        maxCount,
        HashCommon.nextPowerOfTwo(
            Math.max(
                MIN_BLOCK_WINDOW_COUNT,
                lookbackWindowCount / (planned.bucketCount() == 1 ? UNSPLIT_LOOKBACK_RATIO : 1))));
  }
}
