package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.BoundFlow;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway stores with a run: enough to describe it and to read its results without compiling
 * its flow again.
 *
 * @param requestHash identifies the request before its defaults were resolved, to recognize a
 *     repeat
 * @param notes null in a run of release 0.3.0 or earlier
 * @param links null, or empty, for a run that depends on nothing
 * @param estimatedWindowBytes 0 in a run of release 0.3.0 or earlier
 * @param sweepId null outside a sweep, and in a run of release 0.3.0 or earlier
 * @param startTime the time after which the windows of a live or on-seal run must end. Null if the
 *     cluster started it, and in a run of release 0.4.0 or earlier
 * @param tags sorted; null if the run has none
 */
public record RunMetadata(
    String flowName,
    Map<String, Double> params,
    List<String> columns,
    @Nullable String calendarName,
    long barDuration,
    long windowDuration,
    long delay,
    ContentHash requestHash,
    boolean hasWholeSessionDays,
    @Nullable List<String> notes,
    @Nullable RunLinks links,
    long estimatedWindowBytes,
    @Nullable List<String> sharedColumns,
    @Nullable ContentHash sweepId,
    @Nullable Long startTime,
    boolean hasScheduledWeeks,
    @Nullable List<String> tags) {

  private record ScheduleKey(
      @Nullable Calendar calendar,
      long barDuration,
      long windowDuration,
      long delay,
      boolean hasWholeSessionDays,
      boolean hasScheduledWeeks) {
    Schedule createSchedule() {
      return new Schedule(
          calendar, barDuration, windowDuration, delay, hasWholeSessionDays, hasScheduledWeeks);
    }
  }

  /** Each description of a run needs its schedule, which takes time for each session. */
  private static final LoadingCache<ScheduleKey, Schedule> SCHEDULES =
      Caffeine.newBuilder().maximumSize(32).build(ScheduleKey::createSchedule);

  static RunMetadata of(
      BoundFlow flow,
      ContentHash requestHash,
      List<String> notes,
      RunLinks links,
      List<String> sharedColumns,
      @Nullable ContentHash sweepId,
      @Nullable Long startTime,
      List<String> tags) {
    Plan plan = flow.plan();
    Schedule schedule = plan.getSchedule();
    return new RunMetadata(
        plan.getName(),
        plan.getParameters(),
        plan.getOutputNames(),
        flow.getCalendarName(),
        schedule.getBarDuration(),
        schedule.getWindowDuration(),
        schedule.getDelay(),
        requestHash,
        schedule.hasWholeSessionDays(),
        notes,
        links,
        OutputAdmission.estimateWindowBytes(flow),
        sharedColumns,
        sweepId,
        startTime,
        schedule.hasScheduledWeeks(),
        tags.isEmpty() ? null : List.copyOf(new TreeSet<>(tags)));
  }

  RunMetadata withLinks(RunLinks newLinks) {
    return new RunMetadata(
        flowName,
        params,
        columns,
        calendarName,
        barDuration,
        windowDuration,
        delay,
        requestHash,
        hasWholeSessionDays,
        List.of(),
        newLinks,
        estimatedWindowBytes,
        List.of(),
        null,
        null,
        hasScheduledWeeks,
        null);
  }

  List<String> listTags() {
    return tags == null ? List.of() : tags;
  }

  public static RunMetadata decode(byte[] bytes) {
    return VersionedRecords.decode(bytes, RunMetadata.class);
  }

  public Schedule createSchedule(Function<String, Optional<Calendar>> calendars) {
    Calendar calendar = calendarName == null ? null : calendars.apply(calendarName).orElseThrow();
    return SCHEDULES.get(
        new ScheduleKey(
            calendar, barDuration, windowDuration, delay, hasWholeSessionDays, hasScheduledWeeks));
  }

  /**
   * Returns whether a user, and not the cluster, submitted the run under the flow name {@code
   * name}.
   */
  public boolean isSubmittedAs(String name) {
    return flowName.equals(name) && !isStartedByCluster();
  }

  public boolean isStartedByCluster() {
    return links != null && links.origin() != null;
  }

  /** Tells whether {@code schedule} has another first window after {@link #startTime}. */
  public boolean isStartMoved(Schedule schedule, long firstWindow) {
    return startTime != null && schedule.findWindowAtOrBefore(startTime) + 1 != firstWindow;
  }
}
