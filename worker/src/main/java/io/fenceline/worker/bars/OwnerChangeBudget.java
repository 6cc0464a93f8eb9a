package io.fenceline.worker.bars;

import io.fenceline.core.Times;
import java.util.function.LongSupplier;

/**
 * Limits how often a worker gives up on a block owner after only a brief silence. A fault costs one
 * change. Overload makes owners late again and again, and each change then repeats their work.
 * Thread-safe.
 */
final class OwnerChangeBudget {
  private static final int MAX_CHANGE_COUNT = 3;
  private static final long REFILL_NANOS_PER_CHANGE = 10 * Times.SECOND;
  private static final long MAX_DEBT_NANOS = MAX_CHANGE_COUNT * REFILL_NANOS_PER_CHANGE;

  private final LongSupplier clock;

  /** The time at which the budget is full again. */
  private long fullNanos;

  OwnerChangeBudget(LongSupplier clock) {
    this.clock = clock;
    fullNanos = clock.getAsLong();
  }

  synchronized void recordChange() {
    long nowNanos = clock.getAsLong();
    long debtNanos = Math.max(0, fullNanos - nowNanos) + REFILL_NANOS_PER_CHANGE;
    fullNanos = nowNanos + Math.min(debtNanos, MAX_DEBT_NANOS);
  }

  synchronized boolean isSpent() {
    return fullNanos - clock.getAsLong() > MAX_DEBT_NANOS - REFILL_NANOS_PER_CHANGE;
  }
}
