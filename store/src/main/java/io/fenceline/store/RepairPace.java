package io.fenceline.store;

import io.fenceline.core.Times;
import java.util.function.LongSupplier;

/**
 * Starts a repair slowly on a store that is busy with other writes. Most absences end soon, and
 * their copies then become surplus. Not thread-safe.
 */
final class RepairPace {
  static final int SLOW_START_COST_FACTOR = 4;

  /** A repair starts slowly again after a pause of the same length. */
  static final long SLOW_START_NANOS = 60 * Times.SECOND;

  private static final double MIN_BUSY_BYTES_PER_SECOND = 8 << 20;

  private final LongSupplier clock;
  private final LongSupplier foregroundByteCount;
  private long startNanos;
  private long lastCopyNanos;
  private long sampleNanos;
  private long sampleByteCount;
  private boolean isBusy;

  /** {@code foregroundByteCount} counts the bytes that the store has written for runs and feeds. */
  RepairPace(LongSupplier clock, LongSupplier foregroundByteCount) {
    this.clock = clock;
    this.foregroundByteCount = foregroundByteCount;
    sampleNanos = clock.getAsLong();
    lastCopyNanos = sampleNanos - SLOW_START_NANOS;
  }

  /** Call it about every second. */
  void sampleLoad() {
    long elapsedNanos = clock.getAsLong() - sampleNanos;
    if (elapsedNanos >= 2 * Times.SECOND) {
      long byteCount = foregroundByteCount.getAsLong();
      isBusy =
          byteCount - sampleByteCount >= MIN_BUSY_BYTES_PER_SECOND * elapsedNanos / Times.SECOND;
      sampleNanos += elapsedNanos;
      sampleByteCount = byteCount;
    }
  }

  /**
   * Records copies of {@code byteCount} bytes, and returns what they count toward the rate limit.
   */
  long chargeCopies(long byteCount) {
    sampleLoad();
    long nowNanos = clock.getAsLong();
    if (nowNanos - lastCopyNanos >= SLOW_START_NANOS) {
      startNanos = nowNanos;
    }
    lastCopyNanos = nowNanos;
    return isBusy && nowNanos - startNanos < SLOW_START_NANOS
        ? SLOW_START_COST_FACTOR * byteCount
        : byteCount;
  }
}
