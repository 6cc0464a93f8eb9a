package io.fenceline.testing.simulation;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.SegmentRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The simulated result: for each two-second window, a digest of the batches known at its end. */
record WindowValues(NavigableMap<Long, Long> values) {
  private static final long WINDOW_NANOS = 2 * Times.SECOND;

  static long getAsOfTime(long windowIndex) {
    return windowIndex * WINDOW_NANOS;
  }

  static long findWindowAt(long wallNanos) {
    return wallNanos / WINDOW_NANOS;
  }

  static WindowValues compute(WindowRange windows, List<SegmentRef> batches) {
    NavigableMap<Long, Long> values = new TreeMap<>();
    for (long index = windows.start(); index < windows.end(); index++) {
      long digest = index;
      for (SegmentRef batch : batches) {
        if (batch.statistics().maxKnownTime() <= getAsOfTime(index)) {
          digest = 31 * digest + batch.blob().contentHash().toLong();
        }
      }
      values.put(index, digest);
    }
    return new WindowValues(values);
  }

  static WindowValues decode(List<byte[]> blobs) {
    NavigableMap<Long, Long> values = new TreeMap<>();
    for (byte[] blob : blobs) {
      for (ByteBuffer buffer = ByteBuffer.wrap(blob); buffer.hasRemaining(); ) {
        values.put(buffer.getLong(), buffer.getLong());
      }
    }
    return new WindowValues(values);
  }

  /** Returns 0 for an absent window, which differs from every digest. */
  long getValue(long windowIndex) {
    return values.getOrDefault(windowIndex, 0L);
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(values.size() * 2 * Long.BYTES);
    values.forEach((index, value) -> buffer.putLong(index).putLong(value));
    return buffer.array();
  }
}
