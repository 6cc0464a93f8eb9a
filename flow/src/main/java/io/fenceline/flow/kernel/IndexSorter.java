package io.fenceline.flow.kernel;

import java.util.Arrays;

/**
 * Sorts the indexes of numbers by descending value, and by ascending index among equal values.
 *
 * <p>A value is mapped monotonically to a key of two digits, which two counting passes sort. Keys
 * follow the bits of the values, so they are spread evenly over the orders of magnitude that occur
 * and few collide. A run of equal keys is sorted again within its own, narrower range. Not
 * thread-safe.
 */
public final class IndexSorter {
  private static final int MAX_INSERTION_SORT_COUNT = 12;
  private static final int MAX_DIGIT_BIT_COUNT = 11;

  private final int[] lowOffsets = new int[1 << MAX_DIGIT_BIT_COUNT];
  private final int[] highOffsets = new int[1 << MAX_DIGIT_BIT_COUNT];
  private int[] order = {};

  /** An entry holds a key in its high half and an index in its low half. */
  private long[] entries = {};

  private long[] entriesByLowDigit = {};

  /** Returns the order of the first {@code count} values, in an array that the next call reuses. */
  public int[] sortDescending(double[] values, int count) {
    if (order.length < count) {
      order = new int[values.length];
      entries = new long[values.length];
      entriesByLowDigit = new long[values.length];
    }
    for (int index = 0; index < count; index++) {
      order[index] = index;
    }
    sortRange(values, 0, count);
    return order;
  }

  private void sortRange(double[] values, int start, int end) {
    if (end - start <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(values, start, end);
      return;
    }
    int digitBitCount =
        Math.min(
            MAX_DIGIT_BIT_COUNT,
            (Integer.SIZE - Integer.numberOfLeadingZeros(end - start) + 9) / 2);
    if (computeKeys(values, start, end, digitBitCount)) {
      sortByLowDigit(start, end, digitBitCount);
      sortByHighDigit(start, end, digitBitCount);
      sortEqualKeys(values, start, end);
    }
  }

  /** Fills the entries and the digits' offsets, and returns false if all values are equal. */
  private boolean computeKeys(double[] values, int start, int end, int digitBitCount) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    double minMagnitude = Double.POSITIVE_INFINITY;
    for (int position = start; position < end; position++) {
      double value = values[order[position]];
      if (value < min || value > max || (Math.abs(value) < minMagnitude && value != 0)) {
        min = Math.min(min, value);
        max = Math.max(max, value);
        minMagnitude = value == 0 ? minMagnitude : Math.min(minMagnitude, Math.abs(value));
      }
    }
    if (min == max) {
      return false;
    }
    // The range omits the magnitudes below the least one, which would take most of the keys.
    long zeroBits = Double.doubleToRawLongBits(minMagnitude) - 1;
    long maxOrdinal = toOrdinal(max, zeroBits);
    int rangeBitCount =
        Long.SIZE - Long.numberOfLeadingZeros(maxOrdinal - toOrdinal(min, zeroBits));
    int shift = Math.max(0, rangeBitCount - 2 * digitBitCount);
    fillEntries(values, start, end, zeroBits, maxOrdinal, shift);
    countDigits(start, end, digitBitCount);
    return true;
  }

  private void fillEntries(
      double[] values, int start, int end, long zeroBits, long maxOrdinal, int shift) {
    for (int position = start; position < end; position++) {
      int index = order[position];
      entries[position] =
          (((maxOrdinal - toOrdinal(values[index], zeroBits)) >>> shift) << Integer.SIZE) | index;
    }
  }

  /** Returns a signed integer with the order of the values. */
  private static long toOrdinal(double value, long zeroBits) {
    long bits = Double.doubleToRawLongBits(value);
    long distance = (bits & Long.MAX_VALUE) - zeroBits;
    long signMask = bits >> 63;
    return ((distance & ~(distance >> 63)) ^ signMask) - signMask;
  }

  private void countDigits(int start, int end, int digitBitCount) {
    int digitMask = (1 << digitBitCount) - 1;
    Arrays.fill(lowOffsets, 0, digitMask + 1, 0);
    Arrays.fill(highOffsets, 0, digitMask + 1, 0);
    for (int position = start; position < end; position++) {
      int key = getKey(entries[position]);
      lowOffsets[key & digitMask]++;
      highOffsets[key >>> digitBitCount]++;
    }
    for (int digit = 0, low = start, high = start; digit <= digitMask; digit++) {
      int lowCount = lowOffsets[digit];
      int highCount = highOffsets[digit];
      lowOffsets[digit] = low;
      highOffsets[digit] = high;
      low += lowCount;
      high += highCount;
    }
  }

  private void sortByLowDigit(int start, int end, int digitBitCount) {
    int digitMask = (1 << digitBitCount) - 1;
    for (int position = start; position < end; position++) {
      long entry = entries[position];
      entriesByLowDigit[lowOffsets[getKey(entry) & digitMask]++] = entry;
    }
  }

  private void sortByHighDigit(int start, int end, int digitBitCount) {
    for (int position = start; position < end; position++) {
      long entry = entriesByLowDigit[position];
      entries[highOffsets[getKey(entry) >>> digitBitCount]++] = entry;
    }
  }

  /** Copies the indexes from the sorted entries, and sorts each run of equal keys. */
  private void sortEqualKeys(double[] values, int start, int end) {
    for (int position = start; position < end; position++) {
      order[position] = (int) entries[position];
    }
    for (int runStart = findRun(start, end); runStart < end; ) {
      int runEnd = runStart + 2;
      while (runEnd < end && getKey(entries[runEnd]) == getKey(entries[runStart])) {
        runEnd++;
      }
      sortRange(values, runStart, runEnd);
      runStart = findRun(runEnd, end);
    }
  }

  /** Returns the first position whose key equals the next one, or else {@code end}. */
  private int findRun(int start, int end) {
    for (int position = start; position < end - 1; position++) {
      if (getKey(entries[position] ^ entries[position + 1]) == 0) {
        return position;
      }
    }
    return end;
  }

  private static int getKey(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private void sortByInsertion(double[] values, int start, int end) {
    for (int next = start + 1; next < end; next++) {
      int index = order[next];
      int position = next;
      for (; position > start && values[order[position - 1]] < values[index]; position--) {
        order[position] = order[position - 1];
      }
      order[position] = index;
    }
  }
}
