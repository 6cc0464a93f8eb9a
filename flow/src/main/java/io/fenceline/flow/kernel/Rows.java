package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The loops over the first {@code count} elements of rows that several kernels share. */
public final class Rows {
  private Rows() {}

  public static void addRow(double[] sums, double[] addends, int count) {
    for (int index = 0; index < count; index++) {
      sums[index] += addends[index];
    }
  }

  /**
   * Equals {@link Arrays#fill}. The JIT does not vectorize that one once short arrays have set its
   * profile, which makes it five times slower.
   */
  public static void fillValues(double[] row, int start, int end, double value) {
    DoubleVector values = DoubleVector.broadcast(SPECIES, value);
    int index = start;
    for (; index <= end - SPECIES.length(); index += SPECIES.length()) {
      values.intoArray(row, index);
    }
    for (; index < end; index++) {
      row[index] = value;
    }
  }

  public static void fillValues(double[] row, double value) {
    fillValues(row, 0, row.length, value);
  }

  static void subtractValue(double[] values, double subtrahend, int count) {
    for (int index = 0; index < count; index++) {
      values[index] -= subtrahend;
    }
  }

  /** A quotient that is not finite is null. */
  public static void divideRows(double[] x, double[] y, double[] result, int count) {
    // The JIT's own vectorized loop has dozens of scalar divisions before and after it.
    int index = 0;
    for (; index < SPECIES.loopBound(count); index += SPECIES.length()) {
      DoubleVector quotient =
          DoubleVector.fromArray(SPECIES, x, index).div(DoubleVector.fromArray(SPECIES, y, index));
      quotient.add(quotient.mul(0.0).add(0.0)).intoArray(result, index);
    }
    for (; index < count; index++) {
      result[index] = Nulls.toFiniteOrNull(x[index] / y[index]);
    }
  }

  static void computeSquareRoots(double[] x, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Math.sqrt(x[index]);
    }
  }

  /** Gives every null the bits of {@link Double#NaN}, and maps -0 to 0. */
  public static void canonicalizeValues(double[] values) {
    int index = 0;
    for (; index < SPECIES.loopBound(values.length); index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, index);
      DoubleVector.broadcast(SPECIES, Double.NaN)
          .blend(x.add(0.0), x.abs().lt(Double.POSITIVE_INFINITY))
          .intoArray(values, index);
    }
    for (; index < values.length; index++) {
      values[index] = Nulls.replaceIfNull(values[index] + 0.0, Double.NaN);
    }
  }

  public static void gatherValues(double[] row, int[] indexes, double[] values, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = row[indexes[index]];
    }
  }

  /**
   * Copies the first {@code count} of {@code indexes} whose values are not null, and the values.
   * Returns their number.
   */
  public static int gatherPresentValues(
      double[] row, int[] indexes, int count, int[] presentIndexes, double[] values) {
    int presentCount = 0;
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      double value = row[index];
      presentIndexes[presentCount] = index;
      values[presentCount] = value;
      presentCount += Nulls.countValueAsInt(value);
    }
    return presentCount;
  }

  /** Writes {@code values[i]} to the element {@code indexes[offset + i]} of {@code row}. */
  public static void scatterValues(
      double[] values, int[] indexes, int offset, double[] row, int count) {
    for (int index = 0; index < count; index++) {
      row[indexes[offset + index]] = values[index];
    }
  }

  /** Returns the first index from {@code start} at which the rows differ, or else their length. */
  public static int findDifference(double[] x, double[] y, int start) {
    int offset = Arrays.mismatch(x, start, x.length, y, start, x.length);
    return offset < 0 ? x.length : start + offset;
  }

  /**
   * Returns the first index from {@code start} whose value equals {@code value}, or else the
   * length.
   */
  public static int findValue(double[] row, int start, double value) {
    int index = start;
    while (index <= row.length - SPECIES.length()
        && !DoubleVector.fromArray(SPECIES, row, index).eq(value).anyTrue()) {
      index += SPECIES.length();
    }
    while (index < row.length && row[index] != value) {
      index++;
    }
    return index;
  }

  /** Returns the first index from {@code start} whose value is not null, or else {@code end}. */
  public static int findNumber(double[] row, int start, int end) {
    int index = start;
    for (; index <= end - SPECIES.length(); index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, row, index);
      if (x.eq(x).anyTrue()) {
        break;
      }
    }
    while (index < end && Double.isNaN(row[index])) {
      index++;
    }
    return index;
  }

  /** Returns the first index whose value is at most the next one, or else {@code end}. */
  public static int findNonDescending(double[] x, int start, int end) {
    int index = start;
    for (; index < end - SPECIES.length(); index += SPECIES.length()) {
      VectorMask<Double> isFound =
          DoubleVector.fromArray(SPECIES, x, index)
              .compare(VectorOperators.LE, DoubleVector.fromArray(SPECIES, x, index + 1));
      if (isFound.anyTrue()) {
        return index + isFound.firstTrue();
      }
    }
    for (; index < end - 1; index++) {
      if (x[index] <= x[index + 1]) {
        return index;
      }
    }
    return end;
  }

  /** Returns the first index whose value is below the next one, or else {@code end}. */
  public static int findAscending(double[] x, int start, int end) {
    int index = start;
    for (; index < end - SPECIES.length(); index += SPECIES.length()) {
      VectorMask<Double> isFound =
          DoubleVector.fromArray(SPECIES, x, index)
              .lt(DoubleVector.fromArray(SPECIES, x, index + 1));
      if (isFound.anyTrue()) {
        return index + isFound.firstTrue();
      }
    }
    for (; index < end - 1; index++) {
      if (x[index] < x[index + 1]) {
        return index;
      }
    }
    return end;
  }

  /** Adds in four interleaved partial sums, which hides the latency of an addition. */
  static double computeSum(double[] x, int count) {
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    int index = 0;
    for (; index < count - 3; index += 4) {
      sum0 += x[index];
      sum1 += x[index + 1];
      sum2 += x[index + 2];
      sum3 += x[index + 3];
    }
    for (; index < count; index++) {
      sum0 += x[index];
    }
    return (sum0 + sum1) + (sum2 + sum3);
  }

  /** Adds the products in the order of {@link #computeSum}. */
  public static double computeProductSum(double[] x, double[] y, int count) {
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    int index = 0;
    for (; index < count - 3; index += 4) {
      sum0 += x[index] * y[index];
      sum1 += x[index + 1] * y[index + 1];
      sum2 += x[index + 2] * y[index + 2];
      sum3 += x[index + 3] * y[index + 3];
    }
    for (; index < count; index++) {
      sum0 += x[index] * y[index];
    }
    return (sum0 + sum1) + (sum2 + sum3);
  }
}
