package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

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

  /**
   * Returns the greatest value among the unmarked members if {@code mark} is 0, and the least among
   * the marked ones if it is 1. It is infinite without one. The rows are padded.
   */
  public static double findBoundary(double[] values, double[] marks, int mark) {
    double sign = mark == 0 ? 1 : -1;
    DoubleVector max = DoubleVector.broadcast(SPECIES, Double.NEGATIVE_INFINITY);
    for (int index = 0; index < values.length; index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, index).mul(sign);
      max = max.blend(x, max.lt(x).and(DoubleVector.fromArray(SPECIES, marks, index).eq(mark)));
    }
    return sign * max.reduceLanes(VectorOperators.MAX);
  }
}
