package io.fenceline.worker.task;

import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.session.TaskAttempt;
import java.util.List;
import java.util.Map;

/**
 * An attempt's flow under one version of its calendars, which it fixes before each window is
 * published. A stream keeps its version until it reaches the time that was fixed at the next
 * change, so frequent changes cannot keep it from publishing. Confined to the task's thread.
 */
public final class TaskFlow {
  /** A stream fixes its calendars this far ahead, so that no window waits for the catalog. */
  private static final long LEAD_NANOS = 10 * Times.SECOND;

  /** Tells that the attempt must continue with a reloaded flow. */
  public static final class CalendarChangedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final TaskAttempt attempt;
  private final PlanCache plans;
  private final CalendarClient calendars;
  private final TimeSource clock;
  private RunSpec run;

  /** Also keeps the flow in {@link PlanCache} while the attempt runs. */
  private CompiledFlow compiled;

  private Plan plan;
  private Map<ContentHash, List<CalendarChange>> changesByKey;
  private long fixedTime = Long.MIN_VALUE;

  public TaskFlow(
      TaskAttempt attempt, PlanCache plans, CalendarClient calendars, TimeSource clock) {
    this.clock = clock;
    this.attempt = attempt;
    this.plans = plans;
    this.calendars = calendars;
    run = attempt.getAssignment().run();
    compiled = plans.getFlow(run.flow());
    plan = compiled.plan();
    changesByKey = compiled.definition().groupCalendarChanges();
    if (run.mode() == RunMode.LIVE ? !calendars.isCurrent(changesByKey) : !fixLastWindow()) {
      reload();
    }
  }

  RunSpec getRun() {
    return run;
  }

  TimeSource getClock() {
    return clock;
  }

  Plan getPlan() {
    return plan;
  }

  /** Describes what the windows through {@code lastWindow} read, for the gate's revert check. */
  DatasetReads describeReads(long lastWindow) {
    return new DatasetReads(
        plan.getInputs().stream()
            .filter(input -> input.upstream() == null)
            .map(Input::datasetId)
            .toList(),
        plan.getSchedule().getAsOfTime(lastWindow));
  }

  /** Tells whether {@link #pollCalendars} can find a change that matters. */
  boolean needsPolling() {
    return run.mode() == RunMode.LIVE && !changesByKey.isEmpty();
  }

  /** Moves to the newest version of the calendars. */
  void reload() {
    FlowDefinition previous = compiled.definition();
    FlowDefinition definition = previous.withCalendarChanges(calendars::readChanges);
    if (run.mode() != RunMode.LIVE) {
      // No change since the submission applies to its windows.
      Schedule schedule = plan.getSchedule();
      definition = definition.withRowCalendars(schedule, previous.listRowCalendars(schedule));
    }
    run = run.withFlow(run.flow().withDefinition(definition.encode()));
    compiled = plans.getFlow(run.flow());
    plan = compiled.plan();
    changesByKey = definition.groupCalendarChanges();
    fixedTime = Long.MIN_VALUE;
    if (run.mode() != RunMode.LIVE && !fixLastWindow() && !calendars.isCurrent(changesByKey)) {
      reload();
    }
  }

  private boolean fixLastWindow() {
    long lastWindow = attempt.getAssignment().windows().end() - 1;
    return changesByKey.isEmpty()
        || (lastWindow <= plan.getSchedule().getLastWindow()
            && fixCalendars(plan.getSchedule().getWindowEnd(lastWindow)));
  }

  /** Throws {@link CalendarChangedException} unless a window that ends then may be published. */
  void requireFixed(long windowEnd) {
    if (windowEnd <= fixedTime || changesByKey.isEmpty()) {
      return;
    }
    boolean isFixed =
        changesByKey.keySet().stream()
            .allMatch(key -> calendars.getCachedState(key).fixedTime() >= windowEnd);
    if ((findAgreementTime() < Long.MAX_VALUE
            || !fixCalendars(isFixed ? windowEnd : findLeadTime(windowEnd)))
        && !isFixed(windowEnd)) {
      throw new CalendarChangedException();
    }
  }

  /** Tells whether no change has altered, or can alter, a window that ends then. */
  boolean isFixed(long windowEnd) {
    if (windowEnd > fixedTime) {
      fixedTime = Math.max(fixedTime, calendars.findFixedTime(changesByKey));
    }
    return windowEnd <= fixedTime;
  }

  /** Throws {@link CalendarChangedException} if a calendar has changed, at whatever time. */
  void requireCurrent() {
    if (!calendars.isCurrent(changesByKey)) {
      throw new CalendarChangedException();
    }
  }

  /** Returns the time after which a known change can have altered windows, or the maximum. */
  long findAgreementTime() {
    return changesByKey.entrySet().stream()
        .mapToLong(
            entry -> calendars.getCachedState(entry.getKey()).findAgreementTime(entry.getValue()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Throws {@link CalendarChangedException} soon after a change that can alter {@code nextWindow}
   * or the input windows that it awaits. Never blocks.
   */
  void pollCalendars(long nextWindow) {
    Schedule schedule = plan.getSchedule();
    long asOfTime =
        nextWindow > schedule.getLastWindow() ? Long.MAX_VALUE : schedule.getAsOfTime(nextWindow);
    if (asOfTime > findAgreementTime()) {
      throw new CalendarChangedException();
    }
    long nextEnd = schedule.getWindowEnd(Math.min(nextWindow, schedule.getLastWindow()));
    boolean isDue = nextEnd - LEAD_NANOS < clock.getWallNanos();
    changesByKey.forEach((key, changes) -> {
      CalendarClient.State state = calendars.getCachedState(key);
      calendars.startRefresh(
          key,
          changes,
          isDue && state.fixedTime() < nextEnd + LEAD_NANOS / 2 && state.changes().equals(changes)
              ? findLeadTime(nextEnd)
              : Long.MIN_VALUE);
    });
  }

  /** It stays within the calendars, which can then still be extended. */
  private long findLeadTime(long windowEnd) {
    long leadTime = Math.max(windowEnd, clock.getWallNanos()) + LEAD_NANOS;
    return Math.min(leadTime, plan.findLastClose());
  }

  private boolean fixCalendars(long time) {
    boolean isFixed = calendars.fixSessions(changesByKey, time);
    fixedTime = isFixed ? time : fixedTime;
    return isFixed;
  }
}
