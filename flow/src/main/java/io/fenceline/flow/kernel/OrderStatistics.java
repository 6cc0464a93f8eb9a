package io.fenceline.flow.kernel;

import java.util.Arrays;

/** Finds the values at some positions of a sample's ascending order, without sorting all of it. */
public final class OrderStatistics {
  private static final int MAX_SORTED_SURPLUS = 16;

  /** Sorting what is left after this many partitions bounds the cost of bad pivots. */
  private static final int MAX_DEPTH = 24;

  private OrderStatistics() {}

  /**
   * Permutes the first {@code count} values, which are finite, so that the positions [from, to)
   * hold what a sort would put there.
   */
  public static void sortPositions(double[] values, int count, int from, int to) {
    sortPositions(values, 0, count, from, to, 0);
  }

  private static void sortPositions(
      double[] values, int start, int end, int from, int to, int depth) {
    int neededCount = Math.min(to, end) - Math.max(from, start);
    if (neededCount <= 0) {
      return;
    }
    if (end - start <= neededCount + MAX_SORTED_SURPLUS || depth == MAX_DEPTH) {
      Arrays.sort(values, start, end);
      return;
    }
    double pivot = findMedian(values[start], values[(start + end) >>> 1], values[end - 1]);
    int middle = partitionValues(values, start, end, pivot);
    if (middle == start) {
      // The values that equal the least one are in order once they are in front.
      middle = partitionValues(values, start, end, Math.nextUp(pivot));
    } else {
      sortPositions(values, start, middle, from, to, depth + 1);
    }
    sortPositions(values, middle, end, from, to, depth + 1);
  }

  private static double findMedian(double a, double b, double c) {
    return Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
  }

  /** Moves the values below {@code pivot} to the front without a branch, and returns their end. */
  private static int partitionValues(double[] values, int start, int end, double pivot) {
    int middle = start;
    for (int index = start; index < end; index++) {
      double value = values[index];
      values[index] = values[middle];
      values[middle] = value;
      middle += countIfLess(value, pivot);
    }
    return middle;
  }

  /** Returns 1 if the finite {@code value} is less than {@code bound}, and otherwise 0. */
  public static int countIfLess(double value, double bound) {
    return (int) (Double.doubleToRawLongBits(value - bound + 0.0) >>> (Long.SIZE - 1));
  }
}
