package io.fenceline.gateway.flows;

import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunMode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A compiled flow with the state of its inputs, from which its cost is estimated.
 *
 * @param datasets its inputs, by name
 * @param keyCount an estimate of the number of keys that it evaluates
 * @param sources the datasets that it reads, directly or through other flows
 * @param upstreams at least the flows that it reads, directly or through others
 */
public record BoundFlow(
    FlowDefinition definition,
    Plan plan,
    Map<String, DatasetInfo> datasets,
    long keyCount,
    List<DatasetInfo> sources,
    List<BoundFlow> upstreams) {
  /** The generation by which a {@link DatasetInfo} describes an upstream flow. */
  public static final int FLOW_GENERATION = 0;

  private static final long BATCH_NANOS_PER_RECORD = 15;
  private static final long REPLAY_NANOS_PER_RECORD = 300;
  private static final long REPLAY_LOOKBACK_NANOS_PER_RECORD = 100;

  public DatasetInfo getDataset(Input input) {
    return Objects.requireNonNull(datasets.get(input.name()));
  }

  public List<DatasetInfo> listInputDatasets() {
    return plan.getInputs().stream().map(this::getDataset).toList();
  }

  /** Describes a run in which the nodes {@code sharedNodeIds} are shared columns. */
  public FlowDescriptor createDescriptor(
      RunMode mode, boolean isRecomputed, List<Integer> sharedNodeIds) {
    Fragment fragment =
        mode != RunMode.BATCH
            ? Fragment.of(plan, keyCount)
            : isRecomputed
                ? FragmentPlanner.planIsolatedFlow(plan, keyCount, "")
                : FragmentPlanner.planFlow(plan, keyCount, sharedNodeIds);
    return new FlowDescriptor(
        plan.getFlowId(),
        definition.encode(),
        Plan.KERNEL_VERSION,
        computeInputKey(),
        estimateCost(mode, fragment),
        new ColumnChoice(keyCount, sharedNodeIds));
  }

  /** Describes the expressions that a batch run reads as shared columns. */
  public List<String> describeSharedColumns(List<Integer> sharedNodeIds) {
    Set<ContentHash> hashes =
        sharedNodeIds.isEmpty()
            ? Set.of()
            : FragmentPlanner.planFlow(plan, keyCount, sharedNodeIds).findSharedHashes();
    return sharedNodeIds.stream()
        .filter(id -> hashes.contains(plan.getNodeHash(id)))
        .map(plan::describeNode)
        .toList();
  }

  private CostEstimate estimateCost(RunMode mode, Fragment fragment) {
    Schedule schedule = plan.getSchedule();
    long evaluationNanos = fragment.estimateWindowCost();
    long recordCount =
        listInputDatasets().stream()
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
        fragment.estimateWarmUpCost()
            + (isReplay
                ? (long) (lookbackWindowCount * recordCount * REPLAY_LOOKBACK_NANOS_PER_RECORD)
                : 0);
    return new CostEstimate(
        setupNanos,
        evaluationNanos + scanNanos,
        fragment.estimateMemoryBytes(),
        plan.hasStates(),
        fragment.estimateBucketWarmUpCost(),
        fragment.estimateBucketWindowCost());
  }

  private long estimateRecordsPerWindow(DatasetStatistics statistics) {
    if (statistics.rowCount() == 0) {
      return 0;
    }
    Schedule schedule = plan.getSchedule();
    long windowCount =
        schedule.findWindowAtOrBefore(statistics.maxEventTime())
            - schedule.findWindowAtOrBefore(statistics.minEventTime())
            + 1;
    return statistics.rowCount() / windowCount;
  }

  /** Omits key filters, so that narrow streams of one feed share a worker. */
  private ContentHash computeInputKey() {
    Schedule schedule = plan.getSchedule();
    List<ContentHash> datasetIds =
        plan.getInputs().stream().map(Input::datasetId).sorted().toList();
    return ContentHash.of(datasetIds + " " + schedule.getBarDuration() + " " + getCalendarName());
  }

  /** Forbids the changes of its calendars that would move the bounded range {@code windows}. */
  public void fixCalendars(CalendarClient calendars, WindowRange windows) {
    Map<ContentHash, Integer> changeCounts = definition.countCalendarChanges();
    if (!windows.isEmpty()
        && !changeCounts.isEmpty()
        && !calendars.fixSessions(
            changeCounts, plan.getSchedule().getWindowEnd(windows.end() - 1))) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "The flow's calendar has just changed; try again");
    }
  }

  /** Returns the time up to which all inputs are complete. */
  public long getFrontier() {
    return listInputDatasets().stream().mapToLong(DatasetInfo::frontier).min().orElseThrow();
  }

  public @Nullable String getCalendarName() {
    return getCalendarName(definition, plan);
  }

  static @Nullable String getCalendarName(FlowDefinition definition, Plan plan) {
    Calendar calendar = plan.getSchedule().getCalendar();
    return calendar == null
        ? null
        : definition.calendars().keySet().stream()
            .findFirst()
            .orElseGet(() -> BuiltInCalendars.getName(calendar));
  }
}
