package io.fenceline.flow.kernel;

/** The loops over the first {@code count} elements of rows that several kernels share. */
public final class Rows {
  private Rows() {}

  public static void addRow(double[] sums, double[] addends, int count) {
    for (int index = 0; index < count; index++) {
      sums[index] += addends[index];
    }
  }

  static void subtractValue(double[] values, double subtrahend, int count) {
    for (int index = 0; index < count; index++) {
      values[index] -= subtrahend;
    }
  }

  /** A quotient that is not finite is null. */
  public static void divideRows(double[] x, double[] y, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Nulls.toFiniteOrNull(x[index] / y[index]);
    }
  }

  static void computeSquareRoots(double[] x, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Math.sqrt(x[index]);
    }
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
}
