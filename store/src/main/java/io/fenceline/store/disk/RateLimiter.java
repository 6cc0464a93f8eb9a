package io.fenceline.store.disk;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import java.time.Duration;

/** Spreads background work over time. An idle period earns no burst. Thread-safe. */
public final class RateLimiter {
  private final double nanosPerPermit;
  private long nextStartNanos = System.nanoTime();

  public RateLimiter(long permitsPerSecond) {
    nanosPerPermit = (double) Times.SECOND / permitsPerSecond;
  }

  /** Waits until the permits of the earlier calls have been earned. */
  public void acquirePermits(long permitCount) {
    Futures.sleep(reservePermits(permitCount));
  }

  private synchronized Duration reservePermits(long permitCount) {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    nextStartNanos = nowNanos + delayNanos + Math.round(permitCount * nanosPerPermit);
    return Duration.ofNanos(delayNanos);
  }
}
