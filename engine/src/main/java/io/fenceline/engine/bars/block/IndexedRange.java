package io.fenceline.engine.bars.block;

import io.fenceline.engine.bars.fold.BarRange;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A {@link BarRange} with tables that map a time to its bar or its step. Immutable. */
final class IndexedRange {
  private static final int MAX_INDEXED_STEP_COUNT = 1024;

  final BarRange bars;

  /** The as-of time at which each bar from -1 on is first read. */
  private final long[] releaseTimes;

  private final TimeIndex barBoundaries;
  private final TimeIndex asOfTimes;

  /** Maps the results of {@link #asOfTimes} to steps; -1 if the table does not decide. */
  private final int[] steps;

  IndexedRange(BarRange bars) {
    this.bars = bars;
    releaseTimes = new long[bars.getBarCount() + 2];
    Arrays.setAll(
        releaseTimes, index -> bars.getAsOfTime(Math.clamp(index - 1, 0, bars.getBarCount() - 1)));
    barBoundaries =
        new TimeIndex(IntStream.range(-1, bars.getBarCount()).mapToLong(bars::getBarEnd).toArray());
    int stepCount = Math.min(bars.getStepCount(), MAX_INDEXED_STEP_COUNT);
    asOfTimes = new TimeIndex(IntStream.range(0, stepCount).mapToLong(bars::getAsOfTime).toArray());
    steps = IntStream.rangeClosed(0, stepCount).toArray();
    steps[stepCount] = stepCount == bars.getStepCount() ? BarRange.NEVER : -1;
  }

  /** Returns the bar of {@code eventTime}: -1 before the range, and the bar count after it. */
  int findBar(long eventTime) {
    return barBoundaries.countTimesBefore(eventTime) - 1;
  }

  long getFirstReleaseTime(int bar) {
    return releaseTimes[bar + 1];
  }

  /** Equals {@link BarRange#findStep}. */
  int findStep(long knownTime) {
    int step = steps[asOfTimes.countTimesBefore(knownTime)];
    return step >= 0 ? step : bars.findStep(knownTime);
  }
}
