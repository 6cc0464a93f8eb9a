package io.fenceline.gateway.flows;

import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.RunMode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A compiled flow with the state of its inputs, from which its cost is estimated.
 *
 * @param datasets its inputs, by name
 * @param keyCount an estimate of the number of keys that it evaluates
 * @param sources the datasets that it reads, directly or through other flows
 * @param upstreams at least the flows that it reads, directly or through others
 * @param restatedLags those of a flow that is being submitted; none for a stored flow
 */
public record BoundFlow(
    FlowDefinition definition,
    Plan plan,
    Map<String, DatasetInfo> datasets,
    long keyCount,
    List<DatasetInfo> sources,
    List<BoundFlow> upstreams,
    RestatedLags restatedLags) {
  /** The generation by which a {@link DatasetInfo} describes an upstream flow. */
  public static final int FLOW_GENERATION = 0;

  BoundFlow withRestatedLags(RestatedLags lags) {
    return new BoundFlow(definition, plan, datasets, keyCount, sources, upstreams, lags);
  }

  public DatasetInfo getDataset(Input input) {
    return Objects.requireNonNull(datasets.get(input.name()));
  }

  public List<DatasetInfo> listInputDatasets() {
    return plan.getInputs().stream().map(this::getDataset).toList();
  }

  /** Returns the datasets that it or one of {@code upstreams} reads as stated. */
  public Set<String> listStatedNames() {
    return Stream.concat(Stream.of(this), upstreams.stream())
        .flatMap(flow -> flow.plan.getInputs().stream())
        .filter(Input::isAsStated)
        .map(Input::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Cuts the plan for a run in which the nodes {@code sharedNodeIds} are shared columns. */
  public PlannedFlow planRun(RunMode mode, boolean isRecomputed, List<Integer> sharedNodeIds) {
    Fragment fragment =
        mode != RunMode.BATCH
            ? Fragment.of(plan, keyCount)
            : isRecomputed
                ? FragmentPlanner.planIsolatedFlow(plan, keyCount, "")
                : FragmentPlanner.planFlow(plan, keyCount, sharedNodeIds);
    return new PlannedFlow(
        this, mode, isRecomputed, fragment, new ColumnChoice(keyCount, sharedNodeIds), 0);
  }

  /** Forbids the changes of its calendars that would move the bounded range {@code windows}. */
  public void fixCalendars(CalendarClient calendars, WindowRange windows) {
    Map<ContentHash, List<CalendarChange>> changesByKey = definition.groupCalendarChanges();
    if (!windows.isEmpty()
        && !changesByKey.isEmpty()
        && !calendars.fixSessions(
            changesByKey, plan.getSchedule().getWindowEnd(windows.end() - 1))) {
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
