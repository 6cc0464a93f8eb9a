package io.fenceline.flow.kernel;

import java.util.Arrays;

/** Quantiles and sort orders of samples without nulls. */
public final class OrderStatistics {
  private OrderStatistics() {}

  /**
   * Returns the linearly interpolated quantile of the first {@code count} values, and sorts them.
   */
  public static double computeQuantile(double[] values, int count, double q) {
    Arrays.sort(values, 0, count);
    double position = q * (count - 1);
    int low = (int) position;
    return position == low
        ? values[low]
        : Nulls.toFiniteOrNull(values[low] + (values[low + 1] - values[low]) * (position - low));
  }

  /**
   * Returns the indexes of the first {@code count} values by descending value, and by ascending
   * index among equal values.
   *
   * <p>One primitive sort orders each value's high bits with its index in the low bits. A second
   * sort then orders each run of equal high bits by the low bits.
   */
  public static int[] sortIndexesDescending(double[] values, int count) {
    int indexBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    long indexMask = (1L << indexBitCount) - 1;
    long[] packed = new long[count];
    for (int index = 0; index < count; index++) {
      packed[index] = (toDescendingKey(values[index]) & ~indexMask) | index;
    }
    Arrays.sort(packed);
    int[] indexes = new int[count];
    for (int start = 0, end; start < count; start = end) {
      long highBits = packed[start] & ~indexMask;
      for (end = start; end < count && (packed[end] & ~indexMask) == highBits; end++) {
        int index = (int) (packed[end] & indexMask);
        packed[end] = ((toDescendingKey(values[index]) & indexMask) << indexBitCount) | index;
      }
      if (end - start > 1) {
        Arrays.sort(packed, start, end);
      }
    }
    for (int position = 0; position < count; position++) {
      indexes[position] = (int) (packed[position] & indexMask);
    }
    return indexes;
  }

  private static long toDescendingKey(double value) {
    long bits = Double.doubleToRawLongBits(0.0 - value);
    return bits ^ ((bits >> 63) >>> 1);
  }
}
