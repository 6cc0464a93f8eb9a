package io.fenceline.raft.storage;

import java.util.concurrent.atomic.AtomicLong;

/** Counts a coordinator's synced writes, so that a stall can be measured. Thread-safe. */
public final class WriteProgress {
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong finishedCount = new AtomicLong();

  public void startWrite() {
    startedCount.incrementAndGet();
  }

  public void finishWrite() {
    finishedCount.incrementAndGet();
  }

  public long getFinishedCount() {
    return finishedCount.get();
  }

  public boolean hasPendingWrite() {
    return finishedCount.get() < startedCount.get();
  }
}
