package io.fenceline.gateway;

import io.fenceline.core.TimeSource;
import java.util.concurrent.atomic.AtomicLong;

/** A clock that moves only when a test advances it. */
public final class ManualTimeSource implements TimeSource {
  private final AtomicLong nanos = new AtomicLong();

  public void advanceNanos(long duration) {
    nanos.addAndGet(duration);
  }

  @Override
  public long getWallNanos() {
    return nanos.get();
  }

  @Override
  public long getMonotonicNanos() {
    return nanos.get();
  }
}
