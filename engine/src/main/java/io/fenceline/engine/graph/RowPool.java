package io.fenceline.engine.graph;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of closed evaluators on to new ones. A task's state is tens of megabytes that
 * live for tens of milliseconds, which every young collection would otherwise copy. When the pool
 * is full, it drops rows of the least recently used width. Thread-safe.
 */
final class RowPool {
  static final RowPool SHARED = new RowPool(Runtime.getRuntime().maxMemory() / 8);

  private final long maxByteCount;
  private final SequencedMap<Integer, Deque<double[]>> rowsByWidth =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long byteCount;

  RowPool(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Returns a row of undefined values. */
  double[] acquireRow(int width) {
    double[] row = pollRow(width);
    return row == null ? new double[width] : row;
  }

  /** The caller must not use {@code rows} again. */
  synchronized void releaseRows(List<double[]> rows) {
    for (double[] row : rows) {
      rowsByWidth.computeIfAbsent(row.length, _ -> new ArrayDeque<>()).push(row);
      byteCount += getByteCount(row.length);
    }
    while (byteCount > maxByteCount) {
      pollRow(rowsByWidth.firstEntry().getKey());
    }
  }

  private synchronized double @Nullable [] pollRow(int width) {
    Deque<double[]> rows = rowsByWidth.get(width);
    if (rows == null) {
      return null;
    }
    if (rows.size() == 1) {
      rowsByWidth.remove(width);
    }
    byteCount -= getByteCount(width);
    return rows.pop();
  }

  /** Includes the array's header and its reference. */
  private static long getByteCount(int width) {
    return (width + 3L) * Double.BYTES;
  }
}
