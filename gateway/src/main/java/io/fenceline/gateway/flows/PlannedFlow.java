package io.fenceline.gateway.flows;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.columns.StagedFragments;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.StoredCheckpoint;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A flow that is cut into fragments for one run, and what that run is estimated to cost.
 *
 * @param columnWindowNanos the run's share of a window of its shared columns, and of its {@link
 *     SweepGroup} if it has one
 */
public record PlannedFlow(
    BoundFlow flow,
    RunMode mode,
    boolean isRecomputed,
    Fragment fragment,
    ColumnChoice columns,
    long columnWindowNanos) {
  private static final long BATCH_NANOS_PER_RECORD = 15;
  private static final long REPLAY_NANOS_PER_RECORD = 300;
  private static final long REPLAY_LOOKBACK_NANOS_PER_RECORD = 100;

  /** The memory that an interpreter with pandas and its call do not share with others. */
  private static final long PYTHON_SANDBOX_BYTE_COUNT = 128 << 20;

  /** Returns this flow with its share of the cost of its shared columns. */
  public PlannedFlow addSharedCost(NodeUses nodeUses) {
    long sharedNanos = nodeUses.estimateSharedWindowNanos(fragment);
    return new PlannedFlow(
        flow, mode, isRecomputed, fragment, columns, columnWindowNanos + sharedNanos);
  }

  public FlowDescriptor createDescriptor(ClusterClients cluster, WindowRange windows) {
    return describeRun(
        flow.plan().getFlowId(),
        flow.definition().encode(),
        Plan.KERNEL_VERSION,
        countCatchUpWindows(cluster, windows));
  }

  /** Returns the descriptor of an earlier run of the flow, with this run's cuts and cost. */
  public FlowDescriptor reviseDescriptor(
      FlowDescriptor original, ClusterClients cluster, WindowRange windows) {
    return describeRun(
        original.flowId(),
        original.definition(),
        original.kernelVersion(),
        countCatchUpWindows(cluster, windows));
  }

  /** Describes the expressions that the run reads as shared columns. */
  public List<String> describeSharedColumns() {
    Set<ContentHash> hashes = fragment.findSharedHashes();
    Stream<String> shared =
        IntStream.range(0, flow.plan().getNodes().size())
            .filter(id -> hashes.contains(flow.plan().getNodeHash(id)))
            .mapToObj(flow.plan()::describeNode);
    return Stream.concat(
            shared, columns.isJoint() ? flow.plan().getOutputNames().stream() : Stream.empty())
        .distinct()
        .toList();
  }

  /** Counts the windows before {@code windows} that a task computes only for the flow's states. */
  private long countCatchUpWindows(ClusterClients cluster, WindowRange windows) {
    Plan plan = flow.plan();
    if (!plan.hasStates() || mode == RunMode.LIVE || windows.start() <= plan.getStartWindow()) {
      return 0;
    }
    List<StoredCheckpoint> checkpoints =
        isRecomputed ? List.of() : new FlowClient(cluster.node()).listCheckpoints(plan.getFlowId());
    return windows.start()
        - checkpoints.stream()
            .mapToLong(checkpoint -> checkpoint.window() + 1)
            .filter(window -> window <= windows.start())
            .max()
            .orElse(plan.getStartWindow());
  }

  private FlowDescriptor describeRun(
      ContentHash flowId, byte[] definition, int kernelVersion, long catchUpWindowCount) {
    return new FlowDescriptor(
        flowId,
        definition,
        kernelVersion,
        computeInputKey(),
        columns.isJoint() ? estimateJointCost() : estimateCost(catchUpWindowCount),
        columns,
        flow.plan().checksIntegers());
  }

  /** A task has one thread, and only waits for the joint column. */
  private CostEstimate estimateJointCost() {
    return new CostEstimate(
        0,
        fragment.estimateWindowCost(),
        fragment.estimateMemoryBytes(),
        false,
        0,
        columnWindowNanos,
        0,
        0,
        0);
  }

  private CostEstimate estimateCost(long catchUpWindowCount) {
    Plan plan = flow.plan();
    Schedule schedule = plan.getSchedule();
    boolean allowsThreads = mode == RunMode.BATCH && !plan.hasStates();
    // A worker whose host lacks the memory for all keys' bars still uses the buckets.
    Fragment expected =
        allowsThreads
            ? StagedFragments.findUnsplitFragment(plan, fragment, columns.sharedNodeIds())
                .orElse(fragment)
            : fragment;
    StagedFragments.StageCost stages =
        allowsThreads
            ? StagedFragments.estimateStageCost(expected)
            : new StagedFragments.StageCost(0, 0);
    long evaluationNanos = expected.estimateWindowCost();
    long recordCount =
        flow.listInputDatasets().stream()
            .mapToLong(dataset -> estimateRecordsPerWindow(dataset.statistics()))
            .sum();
    boolean isReplay = mode == RunMode.REPLAY;
    // Flows that share columns have also left their bars in the caches, and streams share theirs.
    long scanNanos =
        mode == RunMode.LIVE || !fragment.findSharedHashes().isEmpty()
            ? 0
            : recordCount * (isReplay ? REPLAY_NANOS_PER_RECORD : BATCH_NANOS_PER_RECORD);
    // Only a replay task scans its lookback by itself.
    double lookbackWindowCount = (double) plan.getLookbackBars() / schedule.getMaxBarsPerWindow();
    long setupNanos =
        expected.estimateWarmUpCost()
            + (isReplay
                ? (long) (lookbackWindowCount * recordCount * REPLAY_LOOKBACK_NANOS_PER_RECORD)
                : 0);
    return new CostEstimate(
        (long) (setupNanos + (double) catchUpWindowCount * (evaluationNanos + scanNanos)),
        evaluationNanos + scanNanos,
        fragment.estimateMemoryBytes() + estimateSandboxBytes(),
        plan.hasStates(),
        expected.estimateBucketWarmUpCost(),
        expected.estimateBucketWindowCost() + columnWindowNanos,
        allowsThreads ? fragment.estimateResultBytes() : 0,
        stages.warmUpNanos(),
        // All workers scan for a task, as many threads would.
        stages.windowNanos() + (stages.windowNanos() > 0 ? scanNanos : 0));
  }

  /** A task keeps a Python sandbox busy, whereas streams take turns in their worker's. */
  private long estimateSandboxBytes() {
    return mode != RunMode.LIVE
            && flow.plan().getNodes().stream().anyMatch(Node.TableCall.class::isInstance)
        ? PYTHON_SANDBOX_BYTE_COUNT
        : 0;
  }

  private long estimateRecordsPerWindow(DatasetStatistics statistics) {
    if (statistics.rowCount() == 0) {
      return 0;
    }
    Schedule schedule = flow.plan().getSchedule();
    long windowCount =
        schedule.findWindowAtOrBefore(statistics.maxEventTime())
            - schedule.findWindowAtOrBefore(statistics.minEventTime())
            + 1;
    return statistics.rowCount() / windowCount;
  }

  /** Omits key filters, so that narrow streams of one feed share a worker. */
  private ContentHash computeInputKey() {
    Schedule schedule = flow.plan().getSchedule();
    List<ContentHash> datasetIds =
        flow.plan().getInputs().stream().map(Input::datasetId).sorted().toList();
    return ContentHash.of(
        datasetIds + " " + schedule.getBarDuration() + " " + flow.getCalendarName());
  }
}
