package io.fenceline.flow.portfolio;

/** Dense arithmetic in a fixed order. */
final class Vectors {
  private Vectors() {}

  static double computeDotProduct(double[] x, double[] y) {
    return computeDotProduct(x, y, x.length);
  }

  static double computeDotProduct(double[] x, double[] y, int count) {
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
