package io.fenceline.engine.graph;

import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Passes the rows of closed evaluators on to new ones. A task's state is tens of megabytes that
 * live for tens of milliseconds, which every young collection would otherwise copy. When the pool
 * is full, it drops rows of the least recently used width.
 *
 * <p>The collector copies a new row that the pool keeps, but not one that it refuses. So a pool
 * that has overflowed takes only a few of the new rows. Thread-safe.
 */
public final class RowPool {
  public static final RowPool SHARED =
      HeapAccount.PROCESS.addCache(MemoryUse.REUSABLE_ROWS, new RowPool(0), RowPool::setLimit);

  /** One in this many new rows replaces an old one. journal/task-overheads.md has the trials. */
  private static final int REPLACEMENT_INTERVAL = 16;

  private final SequencedMap<Integer, List<double[]>> rowsByWidth =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long limit;
  private long byteCount;
  private boolean hasOverflowed;
  private int offeredRowCount;

  RowPool(long limit) {
    this.limit = limit;
  }

  /**
   * The rows of one width that an evaluator has taken. It takes more at once as it grows, so that
   * evaluators do not contend for the pool. Not thread-safe.
   */
  public final class Lease {
    private static final int MAX_BATCH_ROW_COUNT = 128;

    private final int width;
    private final List<double[]> rows = new ArrayList<>();
    private final BitSet newIndexes = new BitSet();
    private int usedCount;

    private Lease(int width) {
      this.width = width;
    }

    /** Returns a row of undefined values. */
    public double[] acquireRow() {
      if (usedCount == rows.size()) {
        int targetCount = usedCount + Math.clamp(usedCount / 32, 1, MAX_BATCH_ROW_COUNT);
        rows.addAll(removeRows(width, targetCount - usedCount));
        while (rows.size() < targetCount) {
          newIndexes.set(rows.size());
          rows.add(new double[width]);
        }
      }
      return rows.get(usedCount++);
    }

    /** The caller must not use its rows again. */
    public void releaseRows() {
      addRows(width, rows, newIndexes);
      rows.clear();
      newIndexes.clear();
      usedCount = 0;
    }
  }

  public Lease openLease(int width) {
    return new Lease(width);
  }

  synchronized void setLimit(long newLimit) {
    limit = newLimit;
    dropExcessRows();
  }

  private synchronized void addRows(int width, List<double[]> rows, BitSet newIndexes) {
    for (int index = 0; index < rows.size(); index++) {
      if (!hasOverflowed
          || !newIndexes.get(index)
          || ++offeredRowCount % REPLACEMENT_INTERVAL == 0) {
        rowsByWidth.computeIfAbsent(width, _ -> new ArrayList<>()).add(rows.get(index));
        byteCount += getByteCount(width);
      }
    }
    hasOverflowed |= byteCount > limit;
    dropExcessRows();
  }

  private void dropExcessRows() {
    while (byteCount > limit) {
      int oldestWidth = rowsByWidth.firstEntry().getKey();
      removeRows(oldestWidth, Math.ceilDiv(byteCount - limit, getByteCount(oldestWidth)));
    }
  }

  private synchronized List<double[]> removeRows(int width, long maxCount) {
    List<double[]> rows = rowsByWidth.get(width);
    if (rows == null) {
      return List.of();
    }
    List<double[]> tail = rows.subList((int) Math.max(0, rows.size() - maxCount), rows.size());
    List<double[]> removed = new ArrayList<>(tail);
    tail.clear();
    if (rows.isEmpty()) {
      rowsByWidth.remove(width);
    }
    byteCount -= removed.size() * getByteCount(width);
    return removed;
  }

  /** Includes the array's header and its reference. */
  private static long getByteCount(int width) {
    return (width + 3L) * Double.BYTES;
  }
}
