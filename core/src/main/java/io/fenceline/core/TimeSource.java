package io.fenceline.core;

import java.time.Instant;

/** The injected clocks of a node. */
public interface TimeSource {
  TimeSource SYSTEM =
      new TimeSource() {
        @Override
        public long getWallNanos() {
          return Times.toNanos(Instant.now());
        }

        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }
      };

  /** Returns nanoseconds since the Unix epoch. The value can jump in either direction. */
  long getWallNanos();

  /** Returns nanoseconds since an arbitrary origin. The value never decreases. */
  long getMonotonicNanos();

  /**
   * Returns the monotonic time plus {@code offsetNanos}, which is an estimate of a remote clock, or
   * the more precise wall time if that is within 250 ms of it.
   */
  default long getWallNanosNear(long offsetNanos) {
    long estimate = getMonotonicNanos() + offsetNanos;
    long wallNanos = getWallNanos();
    return Math.abs(wallNanos - estimate) <= 250 * Times.MILLISECOND ? wallNanos : estimate;
  }
}
