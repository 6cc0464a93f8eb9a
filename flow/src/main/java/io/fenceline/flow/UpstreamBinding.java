package io.fenceline.flow;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The flow version to which the name of an input resolved.
 *
 * @param reference {@code OWNER:NAME@VERSION}
 * @param aliasSetTime if the input names an alias, when its move to this version took effect
 * @param runId a run that holds its definition
 * @param calendar null without a calendar, or for a built-in one
 * @param windowByteCount an estimate of the uncompressed values of one window
 * @param level 1 for a flow that reads only datasets, else one more than its highest input
 * @param datasets those that it reads, directly or through other flows
 * @param startTime the time after which its windows end, or null if it has no states
 * @param splitDependentOutputs as in {@link CompiledFlow}, or null if there are none
 */
public record UpstreamBinding(
    String reference,
    @Nullable Long aliasSetTime,
    String runId,
    @Nullable String calendarName,
    @Nullable Calendar calendar,
    long barDuration,
    long windowDuration,
    long delay,
    boolean hasWholeSessionDays,
    boolean isSummary,
    long windowByteCount,
    int level,
    List<SourceDataset> datasets,
    @Nullable Long startTime,
    boolean hasScheduledWeeks,
    @Nullable List<String> splitDependentOutputs) {

  /** One generation of a dataset. */
  public record SourceDataset(String name, ContentHash datasetId) {}

  UpstreamBinding withSplitDependentOutputs(List<String> outputs) {
    return new UpstreamBinding(
        reference,
        aliasSetTime,
        runId,
        calendarName,
        calendar,
        barDuration,
        windowDuration,
        delay,
        hasWholeSessionDays,
        isSummary,
        windowByteCount,
        level,
        datasets,
        startTime,
        hasScheduledWeeks,
        outputs);
  }

  public Schedule createSchedule(FlowEnvironment environment) {
    return new Schedule(
        calendarName == null
            ? null
            : environment.applyChanges(
                calendar != null ? calendar : BuiltInCalendars.find(calendarName).orElseThrow()),
        barDuration,
        windowDuration,
        delay,
        hasWholeSessionDays,
        hasScheduledWeeks);
  }
}
