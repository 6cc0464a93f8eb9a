package io.fenceline.core.schedule;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between times and the absolute indexes of a flow's bars and windows.
 *
 * <p>Without a calendar an index is the end time divided by the duration, and can be negative. With
 * a calendar indexes count from 0. Bar {@code b} covers the event times in ({@code getBarStart(b)},
 * {@code getBarEnd(b)}]. The session methods need a calendar. Immutable and thread-safe.
 */
public final class Schedule {
  /** How far a run's bounds may lie outside the sessions, so that a bound may be a weekend date. */
  private static final long CALENDAR_MARGIN = 3 * Times.DAY;

  private final @Nullable Calendar calendar;
  private final long barDuration;
  private final long windowDuration;
  private final long delay;
  private final boolean hasWholeSessionDays;
  private final boolean hasScheduledWeeks;
  private final TimeGrid bars;
  private final TimeGrid windows;
  private final int maxBarsPerSession;
  private final int maxBarsPerWindow;

  public Schedule(@Nullable Calendar calendar, long barDuration, long windowDuration, long delay) {
    this(calendar, barDuration, windowDuration, delay, true, true);
  }

  /**
   * Creates a schedule.
   *
   * @param hasWholeSessionDays whether a duration of one day covers a session of any length. It is
   *     false for stored flows that split a longer session after every 24 hours
   * @param hasScheduledWeeks whether the weeks of {@code XNYS-2000} ignore a closure until it was
   *     announced. It is false for stored flows whose weeks follow the sessions that took place
   */
  public Schedule(
      @Nullable Calendar calendar,
      long barDuration,
      long windowDuration,
      long delay,
      boolean hasWholeSessionDays,
      boolean hasScheduledWeeks) {
    Period period = calendar == null ? null : Period.findByDuration(windowDuration).orElse(null);
    if (barDuration <= 0
        || windowDuration <= 0
        || (period == null && windowDuration % barDuration != 0)
        || delay < 0) {
      throw new IllegalArgumentException(
          "Invalid schedule: barDuration=%d, windowDuration=%d, delay=%d"
              .formatted(barDuration, windowDuration, delay));
    }
    this.calendar = calendar;
    this.barDuration = barDuration;
    this.windowDuration = windowDuration;
    this.delay = delay;
    this.hasWholeSessionDays = hasWholeSessionDays;
    this.hasScheduledWeeks = hasScheduledWeeks;
    this.bars = createGrid(calendar, barDuration, hasWholeSessionDays);
    if (calendar != null && period != null) {
      long[] ends = period.listEnds(calendar);
      this.windows =
          hasScheduledWeeks && period == Period.WEEK && BuiltInCalendars.isXnys2000(calendar)
              ? new TimeGrid.Table(
                  -windowDuration - 1, NewYorkCalendar.deferUnscheduledWeekEnd(calendar, ends))
              : new TimeGrid.Table(-windowDuration, ends);
    } else {
      this.windows =
          windowDuration == barDuration
              ? bars
              : createGrid(calendar, windowDuration, hasWholeSessionDays);
    }
    this.maxBarsPerSession =
        IntStream.range(0, calendar == null ? 0 : calendar.getSessionCount())
            .map(this::getBarCount)
            .max()
            .orElse(0);
    this.maxBarsPerWindow =
        period != null
            ? countMaxBarsPerPeriod()
            : Math.clamp(
                Math.ceilDiv(windows.step(), bars.step()),
                1,
                calendar == null ? Integer.MAX_VALUE : Math.max(1, maxBarsPerSession));
  }

  private int countMaxBarsPerPeriod() {
    long maxCount =
        LongStream.rangeClosed(0, windows.getLastIndex())
            .map(window ->
                getLastBarOfWindow(window) - (window == 0 ? -1 : getLastBarOfWindow(window - 1)))
            .max()
            .orElseThrow();
    return Math.clamp(maxCount, 1, Integer.MAX_VALUE);
  }

  private static TimeGrid createGrid(
      @Nullable Calendar calendar, long duration, boolean hasWholeSessionDays) {
    if (calendar == null) {
      return new TimeGrid.Uniform(duration);
    }
    boolean isWholeSession = hasWholeSessionDays && duration == Times.DAY;
    return TimeGrid.Sessions.of(
        calendar, isWholeSession ? Math.max(duration, calendar.findMaxSessionLength()) : duration);
  }

  /** Returns this schedule with a window at every bar. */
  public Schedule withWindowPerBar() {
    return windowDuration == barDuration
        ? this
        : new Schedule(
            calendar, barDuration, barDuration, delay, hasWholeSessionDays, hasScheduledWeeks);
  }

  public Schedule withDelay(long newDelay) {
    return new Schedule(
        calendar, barDuration, windowDuration, newDelay, hasWholeSessionDays, hasScheduledWeeks);
  }

  /** Returns this schedule under the version of its calendar after {@code changeCount} changes. */
  public Schedule withFirstCalendarChanges(int changeCount) {
    Calendar.Lineage lineage = calendar == null ? null : calendar.lineage();
    return lineage == null || changeCount >= lineage.changes().size()
        ? this
        : new Schedule(
            lineage.original().applyChanges(lineage.changes().subList(0, changeCount)),
            barDuration,
            windowDuration,
            delay,
            hasWholeSessionDays,
            hasScheduledWeeks);
  }

  public boolean hasWholeSessionDays() {
    return hasWholeSessionDays;
  }

  public boolean hasScheduledWeeks() {
    return hasScheduledWeeks;
  }

  /**
   * Returns the distance between the bar ends inside a session, which with the calendar identifies
   * the bars. It is the bar duration, or the longest session's length if that is one bar of over a
   * day.
   */
  public long getBarStep() {
    return bars.step();
  }

  /** Equals {@link #getBarStep} for the windows. It is negative for a {@link Period}. */
  public long getWindowStep() {
    return windows.step();
  }

  /** Returns {@code time - duration}, or {@link Long#MIN_VALUE} on underflow. */
  public static long subtractSaturating(long time, long duration) {
    return time < Long.MIN_VALUE + duration ? Long.MIN_VALUE : time - duration;
  }

  public @Nullable Calendar getCalendar() {
    return calendar;
  }

  /** Returns what a cache key needs in addition to the ids of a plan, which outlast a change. */
  public ContentHash getCalendarVersion() {
    return calendar == null ? ContentHash.ZERO : calendar.getVersion();
  }

  public long getBarDuration() {
    return barDuration;
  }

  public long getWindowDuration() {
    return windowDuration;
  }

  public long getDelay() {
    return delay;
  }

  public long getFirstBar() {
    return bars.getFirstIndex();
  }

  public long getLastBar() {
    return bars.getLastIndex();
  }

  public long getBarEnd(long bar) {
    return bars.getEnd(bar);
  }

  /** Returns the exclusive lower bound of the event times of {@code bar}. */
  public long getBarStart(long bar) {
    return calendar != null && bar == 0
        ? Math.min(bars.getEnd(0) - Times.DAY, calendar.opens()[0])
        : bars.getEnd(bar - 1);
  }

  /**
   * Returns the bar that covers {@code eventTime}: {@code getFirstBar() - 1} before the first bar,
   * and {@code getLastBar() + 1} after the last.
   */
  public long findBar(long eventTime) {
    if (calendar == null) {
      return Math.ceilDiv(eventTime, barDuration);
    }
    long bar = bars.findIndexAtOrBefore(subtractSaturating(eventTime, 1)) + 1;
    return bar == 0 && eventTime <= getBarStart(0) ? -1 : bar;
  }

  /** Returns whether {@code time} is inside a session. Always true without a calendar. */
  public boolean isInSession(long time) {
    return calendar == null || calendar.isInSession(time);
  }

  public int getSession(long bar) {
    return getSessionGrid().getSession(bar);
  }

  public int getBarOfSession(long bar) {
    return Math.toIntExact(bar - getFirstBarOfSession(getSession(bar)));
  }

  public long getFirstBarOfSession(int session) {
    return getSessionGrid().firstIndexes()[session];
  }

  public int getBarCount(int session) {
    return Math.toIntExact(getFirstBarOfSession(session + 1) - getFirstBarOfSession(session));
  }

  /** Returns the bar count of the longest session, or 0 without a calendar. */
  public int getMaxBarsPerSession() {
    return maxBarsPerSession;
  }

  public int getMaxBarsPerWindow() {
    return maxBarsPerWindow;
  }

  private TimeGrid.Sessions getSessionGrid() {
    if (bars instanceof TimeGrid.Sessions sessions) {
      return sessions;
    }
    throw new IllegalStateException("A schedule without a calendar has no sessions");
  }

  public long getFirstWindow() {
    return windows.getFirstIndex();
  }

  /** Returns the last window whose as-of time is representable, and inside the calendar. */
  public long getLastWindow() {
    return findLastSealedWindow(Long.MAX_VALUE);
  }

  public long getWindowEnd(long window) {
    return windows.getEnd(window);
  }

  public long getAsOfTime(long window) {
    return Math.addExact(getWindowEnd(window), delay);
  }

  public long getLastBarOfWindow(long window) {
    return windowDuration == barDuration ? window : bars.findIndexAtOrBefore(getWindowEnd(window));
  }

  /** Returns the last window that ends at or before {@code time}, or the first window minus 1. */
  public long findWindowAtOrBefore(long time) {
    return windows.findIndexAtOrBefore(time);
  }

  /** Returns the last window whose as-of time is at or before {@code frontier}. */
  public long findLastSealedWindow(long frontier) {
    return findWindowAtOrBefore(subtractSaturating(frontier, delay));
  }

  /** Refuses a bound of a run that is outside the calendar's range. */
  public void requireCovered(String parameterName, long time) {
    if (calendar == null) {
      return;
    }
    long firstOpen = calendar.opens()[0];
    long lastClose = calendar.getLastClose();
    if (time < firstOpen - CALENDAR_MARGIN || time > lastClose + CALENDAR_MARGIN) {
      throw new FencelineException(
          ErrorCode.OUTSIDE_CALENDAR,
          "%s=%s is outside the flow's calendar, whose sessions run from %s to %s. %s"
              .formatted(
                  parameterName,
                  Times.format(time),
                  Times.format(firstOpen),
                  Times.format(lastClose),
                  time < firstOpen
                      ? "\"XNYS-2000\" is the built-in calendar with the longest history"
                      : "An admin can extend it with 'fenceline calendar update'"));
    }
  }
}
