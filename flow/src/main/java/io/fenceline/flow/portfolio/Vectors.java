package io.fenceline.flow.portfolio;

import io.fenceline.flow.kernel.Rows;

/** Dense arithmetic in a fixed order. */
final class Vectors {
  private Vectors() {}

  static double computeDotProduct(double[] x, double[] y) {
    return Rows.computeProductSum(x, y, x.length);
  }

  static double computeNorm(double[] x) {
    return Math.sqrt(computeDotProduct(x, x));
  }

  /** Returns the dot product of {@code x} with {@code y - z}. */
  static double computeProductWithDifference(double[] x, double[] y, double[] z) {
    double sum = 0;
    for (int index = 0; index < x.length; index++) {
      sum += x[index] * (y[index] - z[index]);
    }
    return sum;
  }

  static void addMultiple(double[] sums, double factor, double[] x, int count) {
    for (int index = 0; index < count; index++) {
      sums[index] += factor * x[index];
    }
  }
}
