package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.SchedulerRequest;

/**
 * How long one worker may be silent. The timeout follows the longest recent gap between its
 * messages, so it is short for a worker that reports regularly, and long for a new or overloaded
 * one.
 */
final class ReportTiming {
  static final long MAX_TIMEOUT_NANOS = 1_500 * Times.MILLISECOND;

  private static final long MAX_INTERVAL_NANOS = 300 * Times.MILLISECOND;
  private static final long REPORTS_PER_SECOND = 1_000;

  private static final long COLD_GAP_NANOS = 600 * Times.MILLISECOND;

  /** Covers a garbage collection. */
  private static final long MIN_SLACK_NANOS = 200 * Times.MILLISECOND;

  /** In an overload the next gap can be much longer than the last, but an overload soon ends. */
  private final DecayingTimeout overloadTimeout = new DecayingTimeout(2.5, 3 * Times.SECOND);

  /** Long garbage collections recur many seconds apart, with similar lengths. */
  private final DecayingTimeout pauseTimeout = new DecayingTimeout(1.5, 20 * Times.SECOND);

  /** Many workers report less often, which bounds the scheduler's load. */
  static long computeIntervalNanos(int workerCount) {
    return Math.clamp(
        workerCount * Times.SECOND / REPORTS_PER_SECOND,
        SchedulerRequest.ReportInterval.MIN_NANOS,
        MAX_INTERVAL_NANOS);
  }

  /** Assumes the gaps of a JVM that is still compiling its code and growing its heap. */
  void recordColdStart() {
    recordGap(COLD_GAP_NANOS);
  }

  /** Only time that is covered by gaps lowers the timeout, so an idle worker keeps its own. */
  void recordGap(long gapNanos) {
    overloadTimeout.recordGap(gapNanos);
    // No timeout would have covered a longer gap, so it was a fault.
    if (gapNanos < MAX_TIMEOUT_NANOS) {
      pauseTimeout.recordGap(gapNanos);
    }
  }

  long computeTimeoutNanos(int workerCount) {
    return Math.max(
        (long) Math.max(overloadTimeout.nanos, pauseTimeout.nanos),
        MIN_SLACK_NANOS + 2 * computeIntervalNanos(workerCount));
  }

  /** A multiple of the longest gap, which decays exponentially. */
  private static final class DecayingTimeout {
    private final double gapRatio;
    private final long halfLifeNanos;
    private double nanos;

    DecayingTimeout(double gapRatio, long halfLifeNanos) {
      this.gapRatio = gapRatio;
      this.halfLifeNanos = halfLifeNanos;
    }

    void recordGap(long gapNanos) {
      nanos =
          Math.max(
              nanos * Math.pow(0.5, (double) gapNanos / halfLifeNanos),
              Math.min(gapRatio * gapNanos, (double) MAX_TIMEOUT_NANOS));
    }
  }
}
