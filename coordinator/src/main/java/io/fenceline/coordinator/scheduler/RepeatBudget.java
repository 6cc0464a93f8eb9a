package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;

/**
 * Limits the CPU time of hedges and of the retries of stalled tasks to a part of that of first
 * attempts. Overload makes every task late, and repeats would then add to it. Not thread-safe.
 */
final class RepeatBudget {
  private static final double REPEATED_FRACTION = 0.05;

  /** Covers the short tasks of a worker that pauses. */
  private static final double MAX_BALANCE_NANOS = 4 * Times.SECOND;

  private double balanceNanos = MAX_BALANCE_NANOS;

  void recordFirstAttempt(double workNanos) {
    balanceNanos = Math.min(MAX_BALANCE_NANOS, balanceNanos + REPEATED_FRACTION * workNanos);
  }

  /** A copy may overdraw the balance, so that a large task can be hedged too. */
  boolean allowsRepeat() {
    return balanceNanos > 0;
  }

  void recordRepeat(double workNanos) {
    balanceNanos = Math.max(-MAX_BALANCE_NANOS, balanceNanos - workNanos);
  }
}
