package io.fenceline.store.disk;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.StoreProtocol.DiskStall;
import java.io.Closeable;

/** Measures how long a disk has had operations in progress without finishing one. Thread-safe. */
final class StallTimer {
  /** A sync of many bytes takes long on a healthy disk too. */
  private static final long MIN_BYTES_PER_MILLISECOND = 200_000;

  private static final double PEAK_HALF_LIFE_NANOS = 2.0 * Times.SECOND;

  private final TimeSource timeSource;
  private int operationCount;
  private long syncingByteCount;
  private long progressNanos;
  private long peakStallNanos;
  private long peakTimeNanos;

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

  synchronized DiskStall measureStall() {
    long stallNanos = getStallNanos();
    double decay =
        Math.pow(0.5, (timeSource.getMonotonicNanos() - peakTimeNanos) / PEAK_HALF_LIFE_NANOS);
    return new DiskStall(stallNanos, Math.max(stallNanos, Math.round(peakStallNanos * decay)));
  }

  /** Returns the time without progress, less the time that the bytes being synced may take. */
  private long getStallNanos() {
    long transferNanos = syncingByteCount / MIN_BYTES_PER_MILLISECOND * Times.MILLISECOND;
    return operationCount == 0
        ? 0
        : Math.max(0, timeSource.getMonotonicNanos() - progressNanos - transferNanos);
  }

  private synchronized void finishOperation(long byteCount) {
    peakStallNanos = measureStall().recentNanos();
    peakTimeNanos = timeSource.getMonotonicNanos();
    operationCount--;
    syncingByteCount -= byteCount;
    progressNanos = peakTimeNanos;
  }
}
