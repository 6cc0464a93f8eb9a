package io.fenceline.core.segment;

import static io.fenceline.core.segment.PackedLongsEncoder.getBitLength;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;

/**
 * Sorts values stably and in place, together with their row indexes. Not thread-safe.
 *
 * <p>A slice is distributed over about one bucket per row, spread evenly over its own range of
 * values. Crowded buckets are distributed again, and one insertion sort finishes. Uniform values
 * take one level; every level resolves at least 5 bits, so no input takes more than 13.
 */
public final class RowSorter {
  private static final int MAX_INSERTION_ROW_COUNT = 16;
  private static final int MAX_BUCKET_BITS = 16;

  private final long[] values;
  private final int[] rows;
  private long[] spareValues = {};
  private int[] spareRows = {};

  public RowSorter(long[] values, int[] rows) {
    this.values = values;
    this.rows = rows;
  }

  /** Sorts the slice [fromIndex, toIndex) of both arrays. */
  public void sortSlice(int fromIndex, int toIndex) {
    if (!isSorted(fromIndex, toIndex)) {
      if (toIndex - fromIndex > MAX_INSERTION_ROW_COUNT) {
        distributeRows(fromIndex, toIndex);
      }
      sortByInsertion(fromIndex, toIndex);
    }
  }

  /** Sorts a slice, and then the rows of each value by {@code tieBreaker}, a total order. */
  void sortSlice(int fromIndex, int toIndex, IntComparator tieBreaker) {
    sortSlice(fromIndex, toIndex);
    int start = fromIndex;
    for (int end = fromIndex + 1; end <= toIndex; end++) {
      if (end == toIndex || values[end] != values[start]) {
        if (end - start > 1) {
          IntArrays.quickSort(rows, start, end, tieBreaker);
        }
        start = end;
      }
    }
  }

  private boolean isSorted(int fromIndex, int toIndex) {
    for (int index = fromIndex + 1; index < toIndex; index++) {
      if (values[index] < values[index - 1]) {
        return false;
      }
    }
    return true;
  }

  private void distributeRows(int fromIndex, int toIndex) {
    LongRange range = LongRange.of(values, fromIndex, toIndex);
    int bucketBits = Math.min(getBitLength(toIndex - fromIndex), MAX_BUCKET_BITS);
    int shift = Math.max(0, getBitLength(range.getSpan()) - bucketBits);
    int[] offsets = computeBucketStarts(fromIndex, toIndex, range, shift);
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

  private int[] computeBucketStarts(int fromIndex, int toIndex, LongRange range, int shift) {
    int[] offsets = new int[(int) (range.getSpan() >>> shift) + 1];
    long minValue = range.min();
    for (int index = fromIndex; index < toIndex; index++) {
      offsets[(int) ((values[index] - minValue) >>> shift)]++;
    }
    int start = 0;
    for (int bucket = 0; bucket < offsets.length; bucket++) {
      int rowCount = offsets[bucket];
      offsets[bucket] = start;
      start += rowCount;
    }
    return offsets;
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
      spareRows[offset] = rows[index];
    }
    System.arraycopy(spareValues, 0, values, fromIndex, rowCount);
    System.arraycopy(spareRows, 0, rows, fromIndex, rowCount);
  }

  private void sortByInsertion(int fromIndex, int toIndex) {
    for (int index = fromIndex + 1; index < toIndex; index++) {
      long value = values[index];
      if (value < values[index - 1]) {
        int row = rows[index];
        int target = index;
        do {
          values[target] = values[target - 1];
          rows[target] = rows[target - 1];
          target--;
        } while (target > fromIndex && value < values[target - 1]);
        values[target] = value;
        rows[target] = row;
      }
    }
  }
}
