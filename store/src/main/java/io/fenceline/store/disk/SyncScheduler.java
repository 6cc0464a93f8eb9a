package io.fenceline.store.disk;

import io.fenceline.core.Times;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.Semaphore;

/**
 * Keeps bulk writes from filling the device's queue while small blobs are being staged, because an
 * fsync waits for all that is queued before it. They are then synced in pieces, a few at a time.
 * Thread-safe.
 */
final class SyncScheduler {
  private static final long PIECE_BYTE_COUNT = 2 << 20;
  private static final int MAX_CONCURRENT_PIECE_COUNT = 2;
  private static final long PRIORITY_DURATION_NANOS = 2 * Times.SECOND;

  private final Semaphore piecePermits = new Semaphore(MAX_CONCURRENT_PIECE_COUNT, true);
  private final StallTimer stallTimer;
  private volatile long priorityEndNanos = System.nanoTime();

  SyncScheduler(StallTimer stallTimer) {
    this.stallTimer = stallTimer;
  }

  /** Returns the number of bytes after which a bulk write must sync. */
  long getMaxUnsyncedByteCount() {
    return hasUrgentWrites() ? PIECE_BYTE_COUNT : Long.MAX_VALUE;
  }

  void syncUrgentWrite(FileChannel channel, long byteCount) throws IOException {
    priorityEndNanos = System.nanoTime() + PRIORITY_DURATION_NANOS;
    syncFile(channel, byteCount);
  }

  void syncBulkWrite(FileChannel channel, long byteCount) throws IOException {
    int permitCount = hasUrgentWrites() ? 1 : 0;
    piecePermits.acquireUninterruptibly(permitCount);
    try {
      syncFile(channel, byteCount);
    } finally {
      piecePermits.release(permitCount);
    }
  }

  private void syncFile(FileChannel channel, long byteCount) throws IOException {
    try (var _ = stallTimer.startOperation(byteCount)) {
      channel.force(false);
    }
  }

  private boolean hasUrgentWrites() {
    return System.nanoTime() - priorityEndNanos < 0;
  }
}
