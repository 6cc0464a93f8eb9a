package io.fenceline.store;

import io.fenceline.core.TimeSource;
import java.util.concurrent.atomic.AtomicLong;

/** A clock that only its test advances. */
public record ManualTimeSource(AtomicLong nowNanos) implements TimeSource {
  @Override
  public long getWallNanos() {
    return nowNanos.get();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos.get();
  }
}
