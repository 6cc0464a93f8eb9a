package io.fenceline.flow.kernel;

import java.util.Arrays;

/** Marks the n greatest members, with ties resolved by their order. Not thread-safe. */
public final class TopKernel implements CrossSectionKernel.Transform {
  private final int n;
  private double threshold;

  public TopKernel(int n) {
    this.n = n;
  }

  /** Returns a value that no marked member of the last call is below, and no other is above. */
  public double getThreshold() {
    return threshold;
  }

  @Override
  public void apply(double[][] members, double[] result, int count) {
    if (n == 0 || n >= count) {
      threshold = n == 0 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
      Arrays.fill(result, 0, count, Math.min(n, 1));
    } else {
      threshold = markGreatest(members[0], n, result, count);
    }
  }

  private static double markGreatest(double[] x, int n, double[] result, int count) {
    System.arraycopy(x, 0, result, 0, count);
    OrderStatistics.sortPositions(result, count, count - n, count - n + 1);
    double threshold = result[count - n];
    int tiedCount = n;
    for (int index = count - n; index < count; index++) {
      tiedCount -= OrderStatistics.countIfLess(threshold, result[index]);
    }
    for (int index = 0; index < count; index++) {
      result[index] = Math.max(Math.signum(x[index] - threshold), 0);
    }
    for (int index = 0; tiedCount > 0; index++) {
      if (x[index] == threshold) {
        result[index] = 1;
        tiedCount--;
      }
    }
    return threshold;
  }
}
