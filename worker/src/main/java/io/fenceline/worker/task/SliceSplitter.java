package io.fenceline.worker.task;

import io.fenceline.core.Times;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Decides from a slice's measured CPU time whether another thread should take its last windows. The
 * scheduler's estimate cannot know how many revisions a flow restates. Confined to one thread.
 */
final class SliceSplitter {
  /** Reading a thread's CPU time takes microseconds. */
  private static final long CHECK_INTERVAL_NANOS = 4 * Times.MILLISECOND;

  /** Fewer windows say little about the following ones. */
  private static final int MIN_SAMPLE_WINDOW_COUNT = 8;

  /** A split must save this time, and half of the warm-up that it repeats. */
  private static final long MIN_GAIN_NANOS = 10 * Times.MILLISECOND;

  private final LongSupplier clock;
  private final LongSupplier cpuClock;
  private final long startCpuNanos;

  /** The CPU time up to the end of the first window. */
  private long setupNanos;

  private long windowCount;
  private long nextCheckNanos;

  /** Must be created before the slice's evaluator. */
  SliceSplitter(LongSupplier clock, LongSupplier cpuClock) {
    this.clock = clock;
    this.cpuClock = cpuClock;
    startCpuNanos = cpuClock.getAsLong();
    nextCheckNanos = clock.getAsLong();
  }

  /**
   * Must follow each window. Returns how many of the {@code remainingCount} windows another thread
   * should take, so that both end together.
   */
  OptionalLong recordWindow(long remainingCount) {
    if (windowCount++ == 0) {
      setupNanos = cpuClock.getAsLong() - startCpuNanos;
    }
    if (windowCount <= MIN_SAMPLE_WINDOW_COUNT || clock.getAsLong() - nextCheckNanos < 0) {
      return OptionalLong.empty();
    }
    nextCheckNanos = clock.getAsLong() + CHECK_INTERVAL_NANOS;
    double windowNanos =
        (double) (cpuClock.getAsLong() - startCpuNanos - setupNanos) / (windowCount - 1);
    double gainNanos = (remainingCount * windowNanos - setupNanos) / 2;
    return gainNanos >= MIN_GAIN_NANOS + setupNanos / 2.0 && gainNanos >= windowNanos
        ? OptionalLong.of((long) (gainNanos / windowNanos))
        : OptionalLong.empty();
  }
}
