package io.fenceline.engine.bars.fold;

import io.fenceline.core.schedule.Schedule;
import java.util.Arrays;

/**
 * Consecutive bars of a schedule, with their times precomputed. In this package, bars and steps are
 * {@code int} offsets from the range's first bar. Immutable.
 */
public final class BarRange {
  /** The step of whatever becomes known after the range's last step. */
  public static final int NEVER = Integer.MAX_VALUE;

  private final Schedule schedule;
  private final long firstBar;
  private final long startTime;
  private final long[] barEnds;
  private final long lastAsOfTime;

  /** Creates a range whose revisions are followed for {@code horizon} steps after its last bar. */
  public BarRange(Schedule schedule, long firstBar, int barCount, int horizon) {
    this.schedule = schedule;
    this.firstBar = firstBar;
    startTime = schedule.getBarStart(firstBar);
    barEnds = new long[barCount];
    Arrays.setAll(barEnds, offset -> schedule.getBarEnd(firstBar + offset));
    long lastStep = Math.min(schedule.getLastBar(), firstBar + barCount - 1 + horizon);
    lastAsOfTime = addSaturating(schedule.getBarEnd(lastStep), schedule.getDelay());
  }

  /** Returns {@code time + duration}, or {@link Long#MAX_VALUE} on overflow. */
  public static long addSaturating(long time, long duration) {
    return time > Long.MAX_VALUE - duration ? Long.MAX_VALUE : time + duration;
  }

  public long getFirstBar() {
    return firstBar;
  }

  public int getBarCount() {
    return barEnds.length;
  }

  /** Returns the exclusive lower bound of the range's event times, less {@code reach}. */
  public long getStartTime(long reach) {
    return Schedule.subtractSaturating(startTime, reach);
  }

  public long getEndTime() {
    return barEnds[barEnds.length - 1];
  }

  long getBarEnd(int bar) {
    return barEnds[bar];
  }

  /** Returns the as-of time of a bar's first release. */
  long getAsOfTime(int bar) {
    return addSaturating(barEnds[bar], schedule.getDelay());
  }

  /** Returns the as-of time of the last step that the range follows. */
  public long getLastAsOfTime() {
    return lastAsOfTime;
  }

  /** Returns the first step that sees {@code knownTime}, which is after the first as-of time. */
  int findStep(long knownTime) {
    return knownTime > lastAsOfTime
        ? NEVER
        : (int) (schedule.findBar(knownTime - schedule.getDelay()) - firstBar);
  }
}
