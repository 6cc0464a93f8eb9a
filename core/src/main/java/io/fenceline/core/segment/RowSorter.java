package io.fenceline.core.segment;

import static io.fenceline.core.segment.PackedLongsEncoder.getBitLength;

/**
 * Sorts row indexes stably by their rows' values. Not thread-safe.
 *
 * <p>A slice is distributed over about one bucket per row, spread evenly over its own range of
 * values. Large buckets are distributed again, and one insertion sort finishes. Uniform values take
 * one level; every level resolves at least 5 bits, so no input takes more than 13.
 */
public final class RowSorter {
  private static final int MAX_INSERTION_ROW_COUNT = 16;
  private static final int MAX_BUCKET_BITS = 16;

  /** Receives a slice of two or more rows with one value. */
  interface TieHandler {
    void handleTie(int fromIndex, int toIndex);
  }

  private final long[] valuesByRow;
  private final int[] rows;

  /** The values of the slice that is being sorted, which starts at {@code rows[sliceStart]}. */
  private long[] values = {};

  private int sliceStart;
  private long[] spareValues = {};
  private int[] spareRows = {};

  public RowSorter(long[] valuesByRow, int[] rows) {
    this.valuesByRow = valuesByRow;
    this.rows = rows;
  }

  /** Sorts the slice [fromIndex, toIndex) of the rows. */
  public void sortSlice(int fromIndex, int toIndex) {
    int rowCount = toIndex - fromIndex;
    sliceStart = fromIndex;
    if (values.length < rowCount) {
      values = new long[rowCount];
    }
    boolean isSorted = gatherValues(rowCount);
    if (!isSorted) {
      if (rowCount > MAX_INSERTION_ROW_COUNT) {
        distributeRows(0, rowCount);
      }
      sortByInsertion(rowCount);
    }
  }

  void sortSlice(int fromIndex, int toIndex, TieHandler tieHandler) {
    sortSlice(fromIndex, toIndex);
    int rowCount = toIndex - fromIndex;
    for (int start = findTie(0, rowCount); start < rowCount; ) {
      int end = start + 2;
      while (end < rowCount && values[end] == values[start]) {
        end++;
      }
      tieHandler.handleTie(fromIndex + start, fromIndex + end);
      start = findTie(end, rowCount);
    }
  }

  /** Returns whether the values are in order. */
  private boolean gatherValues(int rowCount) {
    boolean isSorted = true;
    long previous = Long.MIN_VALUE;
    for (int index = 0; index < rowCount; index++) {
      long value = valuesByRow[rows[sliceStart + index]];
      values[index] = value;
      isSorted &= value >= previous;
      previous = value;
    }
    return isSorted;
  }

  /** Returns the first index whose value equals the next, or {@code toIndex}. */
  private int findTie(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex - 1; index++) {
      if (values[index] == values[index + 1]) {
        return index;
      }
    }
    return toIndex;
  }

  private void distributeRows(int fromIndex, int toIndex) {
    LongRange range = LongRange.of(values, fromIndex, toIndex);
    int bucketBits = Math.min(getBitLength(toIndex - fromIndex), MAX_BUCKET_BITS);
    int shift = Math.max(0, getBitLength(range.getSpan()) - bucketBits);
    int[] offsets = countRowsByBucket(fromIndex, toIndex, range, shift);
    CountingSort.convertToStarts(offsets);
    moveToBuckets(fromIndex, toIndex, range.min(), shift, offsets);
    if (shift > 0) {
      int start = 0;
      for (int end : offsets) {
        if (end - start > MAX_INSERTION_ROW_COUNT) {
          distributeRows(fromIndex + start, fromIndex + end);
        }
        start = end;
      }
    }
  }

  private int[] countRowsByBucket(int fromIndex, int toIndex, LongRange range, int shift) {
    int[] counts = new int[(int) (range.getSpan() >>> shift) + 1];
    long minValue = range.min();
    for (int index = fromIndex; index < toIndex; index++) {
      counts[(int) ((values[index] - minValue) >>> shift)]++;
    }
    return counts;
  }

  /** Advances each of {@code offsets} from its bucket's start to its end. */
  private void moveToBuckets(int fromIndex, int toIndex, long minValue, int shift, int[] offsets) {
    int rowCount = toIndex - fromIndex;
    if (spareRows.length < rowCount) {
      spareValues = new long[rowCount];
      spareRows = new int[rowCount];
    }
    for (int index = fromIndex; index < toIndex; index++) {
      int offset = offsets[(int) ((values[index] - minValue) >>> shift)]++;
      spareValues[offset] = values[index];
      spareRows[offset] = rows[sliceStart + index];
    }
    System.arraycopy(spareValues, 0, values, fromIndex, rowCount);
    System.arraycopy(spareRows, 0, rows, sliceStart + fromIndex, rowCount);
  }

  private void sortByInsertion(int rowCount) {
    for (int index = 1; index < rowCount; index++) {
      long value = values[index];
      if (value < values[index - 1]) {
        int row = rows[sliceStart + index];
        int target = index;
        do {
          values[target] = values[target - 1];
          rows[sliceStart + target] = rows[sliceStart + target - 1];
          target--;
        } while (target > 0 && value < values[target - 1]);
        values[target] = value;
        rows[sliceStart + target] = row;
      }
    }
  }
}
