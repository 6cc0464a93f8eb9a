package io.fenceline.worker.task;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.engine.bars.live.HeapReserver;
import io.fenceline.worker.memory.MemoryPool;

/**
 * The revisions that a task's own aggregator is folding. The task cannot do without them, so it
 * waits for their memory or fails. Thread-safe.
 */
final class RevisionHeap implements HeapReserver {
  private static final long UNRESERVED_BYTE_COUNT = MemoryUse.REPLAY_STEPS.getLimit();
  private static final long MAX_BYTE_COUNT = MemoryUse.REVISED_CELLS.getLimit();

  private final MemoryPool.Reservation reservation;
  private long byteCount;

  RevisionHeap(MemoryPool.Reservation reservation) {
    this.reservation = reservation;
  }

  @Override
  public synchronized boolean tryAddBytes(long change) {
    if (byteCount + change > MAX_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The revised cells of the lookback need more than the %d MiB that the worker's heap allows. Shorten the lookback or max_age, or raise --worker-heap"
              .formatted(MAX_BYTE_COUNT >> 20));
    }
    long reservedByteCount = Math.max(0, byteCount + change - UNRESERVED_BYTE_COUNT);
    if (change > 0 && reservedByteCount > 0) {
      reservation.growTo(reservedByteCount);
    } else if (byteCount > UNRESERVED_BYTE_COUNT) {
      reservation.shrinkTo(reservedByteCount);
    }
    byteCount += change;
    return true;
  }

  /** Call it once the aggregator is discarded. */
  synchronized void releaseMemory() {
    reservation.close();
    byteCount = 0;
  }
}
