package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_AND_FLAGS;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_SHIFT;
import static io.fenceline.engine.bars.live.PagePool.RECORD_ID;
import static io.fenceline.engine.bars.live.PagePool.SUPERSEDED;

import io.fenceline.core.segment.BinarySearch;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Sorted runs of one key's versions, as rows of a {@link PagePool}, and their merge. Its buffers
 * are reused. Not thread-safe.
 */
final class VersionRuns {
  private final int fieldCount;
  private final IntArrayList nextRows = new IntArrayList();
  private final IntArrayList endRows = new IntArrayList();
  private final IntHeapPriorityQueue queue =
      new IntHeapPriorityQueue(
          (left, right) -> compareRows(nextRows.getInt(left), nextRows.getInt(right)));
  private long[] fields = {};
  private int rowCount;

  VersionRuns(int fieldCount) {
    this.fieldCount = fieldCount;
  }

  void clear() {
    nextRows.clear();
    endRows.clear();
    rowCount = 0;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the buffer, with room for {@code count} rows after the {@link #getRowCount} first. */
  long[] reserveRows(int count) {
    int newRowCount = RecordTable.checkRowCount((long) rowCount + count);
    fields = LongArrays.grow(fields, Math.multiplyExact(newRowCount, fieldCount));
    return fields;
  }

  /** Adds the next {@code count} rows of the buffer, as a new run or to the last one. */
  void addRows(int count, boolean isNewRun) {
    if (isNewRun) {
      nextRows.add(rowCount);
      endRows.add(rowCount);
    }
    rowCount += count;
    endRows.set(endRows.size() - 1, rowCount);
  }

  /**
   * Writes each distinct version, in order and with its flags, to {@code target} from {@code
   * firstRow} on. Returns their count. There must be room for all rows.
   */
  int mergeInto(long[] target, int firstRow) {
    for (int run = 0; run < nextRows.size(); run++) {
      if (nextRows.getInt(run) < endRows.getInt(run)) {
        queue.enqueue(run);
      }
    }
    int targetRow = firstRow;
    while (!queue.isEmpty()) {
      int run = queue.dequeueInt();
      int fromRow = nextRows.getInt(run);
      int toRow = endRows.getInt(run);
      if (!queue.isEmpty()) {
        int otherRow = nextRows.getInt(queue.firstInt());
        toRow =
            BinarySearch.findFirstNear(
                fromRow + 1, toRow, fromRow + 1, row -> compareRows(row, otherRow) >= 0);
      }
      System.arraycopy(
          fields,
          fromRow * fieldCount,
          target,
          targetRow * fieldCount,
          (toRow - fromRow) * fieldCount);
      targetRow += toRow - fromRow;
      nextRows.set(run, toRow);
      if (toRow < endRows.getInt(run)) {
        queue.enqueue(run);
      }
    }
    return linkVersions(target, firstRow, targetRow) - firstRow;
  }

  /** Drops repeated versions, marks the superseded ones, and returns the new end row. */
  private int linkVersions(long[] rows, int fromRow, int toRow) {
    int last = fromRow * fieldCount;
    for (int next = last + fieldCount; next < toRow * fieldCount; next += fieldCount) {
      if (rows[next + EVENT_TIME] == rows[last + EVENT_TIME]
          && rows[next + RECORD_ID] == rows[last + RECORD_ID]) {
        if (compareVersions(rows, last, next) == 0) {
          continue;
        }
        rows[last + ORDINAL_AND_FLAGS] |= SUPERSEDED;
      }
      last += fieldCount;
      if (last != next) {
        System.arraycopy(rows, next, rows, last, fieldCount);
      }
    }
    return Math.min(toRow, last / fieldCount + 1);
  }

  private int compareRows(int left, int right) {
    return compareVersions(fields, left * fieldCount, right * fieldCount);
  }

  private static int compareVersions(long[] rows, int left, int right) {
    for (int field = EVENT_TIME; field <= KNOWN_TIME; field++) {
      if (rows[left + field] != rows[right + field]) {
        return Long.compare(rows[left + field], rows[right + field]);
      }
    }
    return Long.compare(
        rows[left + ORDINAL_AND_FLAGS] >> ORDINAL_SHIFT,
        rows[right + ORDINAL_AND_FLAGS] >> ORDINAL_SHIFT);
  }
}
