package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.SchedulerRequest;

/**
 * How long one worker may be silent. The timeout follows the longest recent gap between its
 * reports, so it is short for a worker that reports regularly, and long for a new or overloaded
 * one.
 */
final class ReportTiming {
  static final long MAX_TIMEOUT_NANOS = 1_500 * Times.MILLISECOND;

  private static final long MAX_INTERVAL_NANOS = 300 * Times.MILLISECOND;
  private static final long REPORTS_PER_SECOND = 1_000;

  /** Covers a garbage collection. */
  private static final long MIN_SLACK_NANOS = 200 * Times.MILLISECOND;

  private static final double GAP_RATIO = 2.5;
  private static final double GAP_HALF_LIFE_NANOS = 3e9;
  private static final double MAX_GAP_NANOS = MAX_TIMEOUT_NANOS / GAP_RATIO;

  private double longestGapNanos = MAX_GAP_NANOS;

  /** Many workers report less often, which bounds the scheduler's load. */
  static long computeIntervalNanos(int workerCount) {
    return Math.clamp(
        workerCount * Times.SECOND / REPORTS_PER_SECOND,
        SchedulerRequest.ReportInterval.MIN_NANOS,
        MAX_INTERVAL_NANOS);
  }

  void resetTimeout() {
    longestGapNanos = MAX_GAP_NANOS;
  }

  /** Only time that is covered by reports lowers the timeout, so an idle worker keeps its own. */
  void recordGap(long gapNanos) {
    longestGapNanos =
        Math.max(
            longestGapNanos * Math.pow(0.5, gapNanos / GAP_HALF_LIFE_NANOS),
            Math.min((double) gapNanos, MAX_GAP_NANOS));
  }

  long computeTimeoutNanos(int workerCount) {
    return Math.clamp(
        (long) (GAP_RATIO * longestGapNanos),
        MIN_SLACK_NANOS + 2 * computeIntervalNanos(workerCount),
        MAX_TIMEOUT_NANOS);
  }
}
