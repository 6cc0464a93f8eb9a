package io.fenceline.engine.bars.fold;

import io.fenceline.core.schedule.Schedule;

/**
 * Consecutive bars of a schedule, with their times precomputed. In this package, bars and steps are
 * {@code int} offsets from the range's first bar. Immutable.
 */
public final class BarRange {
  /** The step of whatever becomes known after the range's last step. */
  public static final int NEVER = Integer.MAX_VALUE;

  private final Schedule schedule;
  private final long firstBar;

  /** The start time, and then each bar's end. */
  private final long[] boundaries;

  private final int stepCount;
  private final long lastAsOfTime;

  /** Every step sees what is known by this time. */
  private final long restatedTime;

  /** Creates a range whose revisions are followed for {@code horizon} steps after its last bar. */
  public BarRange(Schedule schedule, long firstBar, int barCount, int horizon) {
    this(schedule, firstBar, barCount, horizon, Long.MIN_VALUE);
  }

  /**
   * Creates a range whose steps before {@code restatedTime} all see the records as of that time. So
   * their bars are first released with their restated values, and those steps have no revisions.
   */
  public BarRange(Schedule schedule, long firstBar, int barCount, int horizon, long restatedTime) {
    this.restatedTime = restatedTime;
    this.schedule = schedule;
    this.firstBar = firstBar;
    boundaries = new long[barCount + 1];
    boundaries[0] = schedule.getBarStart(firstBar);
    for (int bar = 0; bar < barCount; bar++) {
      boundaries[bar + 1] = schedule.getBarEnd(firstBar + bar);
    }
    long lastStep = Math.min(schedule.getLastBar(), firstBar + barCount - 1 + horizon);
    stepCount = Math.toIntExact(lastStep - firstBar + 1);
    lastAsOfTime = addSaturating(schedule.getBarEnd(lastStep), schedule.getDelay());
  }

  private BarRange(BarRange bar, long afterTime, long throughTime) {
    schedule = bar.schedule;
    firstBar = bar.firstBar;
    boundaries = new long[] {afterTime, throughTime};
    stepCount = 0;
    lastAsOfTime = Long.MIN_VALUE;
    restatedTime = Long.MIN_VALUE;
  }

  /** Returns a range without steps whose only bar covers (afterTime, throughTime]. */
  BarRange selectInterval(long afterTime, long throughTime) {
    return new BarRange(this, afterTime, throughTime);
  }

  /** Returns {@code time + duration}, or {@link Long#MAX_VALUE} on overflow. */
  public static long addSaturating(long time, long duration) {
    return time > Long.MAX_VALUE - duration ? Long.MAX_VALUE : time + duration;
  }

  public long getFirstBar() {
    return firstBar;
  }

  public int getBarCount() {
    return boundaries.length - 1;
  }

  /** Returns the exclusive lower bound of the range's event times, less {@code reach}. */
  public long getStartTime(long reach) {
    return Schedule.subtractSaturating(boundaries[0], reach);
  }

  public long getEndTime() {
    return boundaries[boundaries.length - 1];
  }

  /** Returns the end of a bar. Bar -1 ends where the range starts. */
  public long getBarEnd(int bar) {
    return boundaries[bar + 1];
  }

  /** Returns the number of steps that the range follows. */
  public int getStepCount() {
    return stepCount;
  }

  /** Returns the as-of time of a step, at which the bar with the same offset is first released. */
  public long getAsOfTime(int step) {
    long barEnd = step < getBarCount() ? getBarEnd(step) : schedule.getBarEnd(firstBar + step);
    return addSaturating(barEnd, schedule.getDelay());
  }

  /** Returns the as-of time of the last step that the range follows. */
  public long getLastAsOfTime() {
    return lastAsOfTime;
  }

  /** Returns the first step that sees {@code knownTime}, or {@link #NEVER}. */
  public int findStep(long knownTime) {
    if (knownTime <= getAsOfTime(0) || knownTime <= restatedTime) {
      return 0;
    }
    return knownTime > lastAsOfTime
        ? NEVER
        : (int) (schedule.findBar(knownTime - schedule.getDelay()) - firstBar);
  }
}
