package io.fenceline.raft.state;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.util.concurrent.atomic.AtomicLong;

/** Clocks that move only when a test moves them. */
public final class ManualClock implements TimeSource {
  private final AtomicLong wallNanos = new AtomicLong(Times.parse("2025-01-01"));
  private final AtomicLong monotonicNanos = new AtomicLong(-Times.HOUR);

  public void advanceTime(long nanos) {
    monotonicNanos.addAndGet(nanos);
    shiftWallClock(nanos);
  }

  public void shiftWallClock(long nanos) {
    wallNanos.addAndGet(nanos);
  }

  @Override
  public long getWallNanos() {
    return wallNanos.get();
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicNanos.get();
  }
}
