package io.fenceline.store.disk;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.io.Closeable;

/** Measures how long a disk has had operations in progress without finishing one. Thread-safe. */
final class StallTimer {
  /** A sync of many bytes takes long on a healthy disk too. */
  private static final long MIN_BYTES_PER_MILLISECOND = 200_000;

  private final TimeSource timeSource;
  private int operationCount;
  private long syncingByteCount;
  private long progressNanos;

  StallTimer(TimeSource timeSource) {
    this.timeSource = timeSource;
  }

  /** Counts an operation that syncs {@code byteCount} bytes, until the result is closed. */
  synchronized Closeable startOperation(long byteCount) {
    if (operationCount++ == 0) {
      progressNanos = timeSource.getMonotonicNanos();
    }
    syncingByteCount += byteCount;
    return () -> finishOperation(byteCount);
  }

  /** Returns the time without progress, less the time that the bytes being synced may take. */
  synchronized long getStallNanos() {
    long transferNanos = syncingByteCount / MIN_BYTES_PER_MILLISECOND * Times.MILLISECOND;
    return operationCount == 0
        ? 0
        : Math.max(0, timeSource.getMonotonicNanos() - progressNanos - transferNanos);
  }

  private synchronized void finishOperation(long byteCount) {
    operationCount--;
    syncingByteCount -= byteCount;
    progressNanos = timeSource.getMonotonicNanos();
  }
}
