package io.fenceline.flow.kernel;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts finite numbers by descending value, and by ascending index among equal values.
 *
 * <p>A value is mapped monotonically to a key of two digits, which two counting passes sort. Keys
 * follow the bits of the values as floats, so vectorized loops compute them, they are spread evenly
 * over the orders of magnitude that occur, and few collide. A long run of equal keys is sorted
 * again by the differences from its first value. Not thread-safe.
 */
public final class IndexSorter {
  private static final int MAX_INSERTION_SORT_COUNT = 24;
  private static final int MAX_DIGIT_BIT_COUNT = 11;
  private static final int MAX_DEPTH = 3;

  private final int depth;
  private final int[] lowOffsets = new int[1 << MAX_DIGIT_BIT_COUNT];
  private final int[] highOffsets = new int[1 << MAX_DIGIT_BIT_COUNT];
  private float[] floats = {};
  private int[] keys = {};

  /** An entry holds an index, and in its low bits the high digit of that index's key. */
  private int[] entriesByLowDigit = {};

  private int[] order = {};
  private double[] sortedValues = {};
  private boolean hasTies;
  private @Nullable IndexSorter runSorter;

  public IndexSorter() {
    this(0);
  }

  private IndexSorter(int depth) {
    this.depth = depth;
  }

  /** Returns the order of the first {@code count} values, in an array that the next call reuses. */
  public int[] sortDescending(double[] values, int count) {
    if (order.length < count) {
      floats = new float[values.length];
      keys = new int[values.length];
      entriesByLowDigit = new int[values.length];
      order = new int[values.length];
      sortedValues = new double[values.length];
    }
    if (count > MAX_INSERTION_SORT_COUNT && depth < MAX_DEPTH) {
      sortByKeys(values, count);
    } else {
      sortByComparison(values, count);
    }
    hasTies = Rows.findNonDescending(sortedValues, 0, count) < count;
    return order;
  }

  /** Returns the values in the last order, in an array that the next sort reuses. */
  public double[] getSortedValues() {
    return sortedValues;
  }

  /** Returns whether two values of the last sort were equal. */
  public boolean hasTies() {
    return hasTies;
  }

  private void sortByComparison(double[] values, int count) {
    for (int index = 0; index < count; index++) {
      order[index] = index;
    }
    if (count > MAX_INSERTION_SORT_COUNT) {
      IntArrays.mergeSort(
          order,
          0,
          count,
          (left, right) -> Double.compare(values[right] + 0.0, values[left] + 0.0));
    }
    Rows.gatherValues(values, order, sortedValues, count);
    sortByInsertion(0, count);
  }

  private void sortByKeys(double[] values, int count) {
    int indexBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int digitBitCount =
        Math.min(
            Math.min(MAX_DIGIT_BIT_COUNT, (indexBitCount + 9) / 2), Integer.SIZE - indexBitCount);
    convertToFloats(values, depth == 0 ? 0 : values[0], floats, count);
    MemorySegment.copy(
        MemorySegment.ofArray(floats),
        0,
        MemorySegment.ofArray(keys),
        0,
        (long) count * Float.BYTES);
    convertToKeys(keys, 2 * digitBitCount, count);
    countDigits(digitBitCount, count);
    convertCountsToOffsets(1 << digitBitCount);
    sortByLowDigit(digitBitCount, count);
    sortByHighDigit(digitBitCount, count);
    Rows.gatherValues(values, order, sortedValues, count);
    sortEqualKeys(count);
  }

  private static void convertToFloats(double[] values, double origin, float[] floats, int count) {
    for (int index = 0; index < count; index++) {
      floats[index] = (float) (values[index] - origin);
    }
  }

  /** Returns the bits of the float below the least magnitude other than 0. */
  private static int findZeroBits(int[] floatBits, int count) {
    int min = Integer.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, (floatBits[index] - 1) & Integer.MAX_VALUE);
    }
    return min;
  }

  /** Omits the magnitudes below the least one, which would take most of the keys. */
  private static void convertToKeys(int[] floatBits, int keyBitCount, int count) {
    int zeroBits = findZeroBits(floatBits, count);
    int min = Integer.MAX_VALUE;
    int max = Integer.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      int bits = floatBits[index];
      int signMask = bits >> (Integer.SIZE - 1);
      int ordinal = (Math.max((bits & Integer.MAX_VALUE) - zeroBits, 0) ^ signMask) - signMask;
      floatBits[index] = ordinal;
      min = Math.min(min, ordinal);
      max = Math.max(max, ordinal);
    }
    int rangeBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(max - min);
    scaleOrdinals(floatBits, max, Math.max(0, rangeBitCount - keyBitCount), count);
  }

  private static void scaleOrdinals(int[] ordinals, int maxOrdinal, int shift, int count) {
    for (int index = 0; index < count; index++) {
      ordinals[index] = (maxOrdinal - ordinals[index]) >>> shift;
    }
  }

  private void countDigits(int digitBitCount, int count) {
    int digitMask = (1 << digitBitCount) - 1;
    Arrays.fill(lowOffsets, 0, digitMask + 1, 0);
    Arrays.fill(highOffsets, 0, digitMask + 1, 0);
    for (int index = 0; index < count; index++) {
      int key = keys[index];
      lowOffsets[key & digitMask]++;
      highOffsets[key >>> digitBitCount]++;
    }
  }

  private void convertCountsToOffsets(int digitCount) {
    for (int digit = 0, low = 0, high = 0; digit < digitCount; digit++) {
      int lowCount = lowOffsets[digit];
      int highCount = highOffsets[digit];
      lowOffsets[digit] = low;
      highOffsets[digit] = high;
      low += lowCount;
      high += highCount;
    }
  }

  private void sortByLowDigit(int digitBitCount, int count) {
    int digitMask = (1 << digitBitCount) - 1;
    for (int index = 0; index < count; index++) {
      int key = keys[index];
      entriesByLowDigit[lowOffsets[key & digitMask]++] =
          (index << digitBitCount) | (key >>> digitBitCount);
    }
  }

  private void sortByHighDigit(int digitBitCount, int count) {
    int digitMask = (1 << digitBitCount) - 1;
    for (int position = 0; position < count; position++) {
      int entry = entriesByLowDigit[position];
      order[highOffsets[entry & digitMask]++] = entry >>> digitBitCount;
    }
  }

  /** Sorts each run of equal keys whose values do not descend. */
  private void sortEqualKeys(int count) {
    for (int start = Rows.findAscending(sortedValues, 0, count), end;
        start < count;
        start = Rows.findAscending(sortedValues, end, count)) {
      int key = keys[order[start]];
      end = start + 2;
      while (end < count && keys[order[end]] == key) {
        end++;
      }
      while (start > 0 && keys[order[start - 1]] == key) {
        start--;
      }
      sortRun(start, end);
    }
  }

  private void sortRun(int start, int end) {
    if (end - start <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(start, end);
    } else {
      if (runSorter == null) {
        runSorter = new IndexSorter(depth + 1);
      }
      int[] runOrder =
          runSorter.sortDescending(Arrays.copyOfRange(sortedValues, start, end), end - start);
      for (int position = 0; position < end - start; position++) {
        runOrder[position] = order[start + runOrder[position]];
      }
      System.arraycopy(runOrder, 0, order, start, end - start);
      System.arraycopy(runSorter.sortedValues, 0, sortedValues, start, end - start);
    }
  }

  private void sortByInsertion(int start, int end) {
    for (int next = start + 1; next < end; next++) {
      int index = order[next];
      double value = sortedValues[next];
      int position = next;
      for (; position > start && sortedValues[position - 1] < value; position--) {
        order[position] = order[position - 1];
        sortedValues[position] = sortedValues[position - 1];
      }
      order[position] = index;
      sortedValues[position] = value;
    }
  }
}
