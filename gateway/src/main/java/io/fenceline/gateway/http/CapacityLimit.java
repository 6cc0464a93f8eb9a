package io.fenceline.gateway.http;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the total weight of the expensive operations that run at once. Thread-safe. */
public final class CapacityLimit {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  private final String resourceName;

  private final Semaphore permits;

  public CapacityLimit(String resourceName, int capacity) {
    this.resourceName = resourceName;

    permits = new Semaphore(capacity);
  }

  /** Waits briefly for capacity, and then refuses with {@code OVERLOADED}. */
  public void acquireCapacity(int weight) {
    try {
      if (!permits.tryAcquire(weight, WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new FencelineException(
            ErrorCode.OVERLOADED, "The gateway has no capacity left for " + resourceName);
      }
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }

  public void releaseCapacity(int weight) {
    permits.release(weight);
  }
}
