package io.fenceline.ingest.sort;

import java.util.Arrays;

/** Sorts rows stably by time, with a least-significant-digit radix sort over the times' range. */
final class TimeOrder {
  private static final int DIGIT_BITS = 12;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private TimeOrder() {}

  /** Returns the indexes of the first {@code rowCount} of {@code times}, in sorted order. */
  static int[] sortRows(long[] times, int rowCount) {
    var range = Arrays.stream(times, 0, rowCount).summaryStatistics();
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(range.getMax() - range.getMin());
    int[] rows = new int[rowCount];
    Arrays.setAll(rows, row -> row);
    int[] spareRows = new int[rowCount];
    for (int shift = 0; shift < bitCount; shift += DIGIT_BITS) {
      sortByDigit(times, range.getMin(), shift, rows, spareRows);
      int[] sortedRows = spareRows;
      spareRows = rows;
      rows = sortedRows;
    }
    return rows;
  }

  private static void sortByDigit(
      long[] times, long minTime, int shift, int[] source, int[] target) {
    int[] positions = new int[DIGIT_MASK + 2];
    for (int row = 0; row < source.length; row++) {
      positions[((int) ((times[row] - minTime) >>> shift) & DIGIT_MASK) + 1]++;
    }
    for (int digit = 1; digit < positions.length; digit++) {
      positions[digit] += positions[digit - 1];
    }
    for (int row : source) {
      target[positions[(int) ((times[row] - minTime) >>> shift) & DIGIT_MASK]++] = row;
    }
  }
}
