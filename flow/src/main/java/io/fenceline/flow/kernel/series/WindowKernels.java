package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Workspace;
import java.util.Arrays;

/** The built-in time-series kernels that keep no state. */
public final class WindowKernels {
  private WindowKernels() {}

  /** x at age n. */
  public record Lag(int n) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, Workspace workspace) {
      System.arraycopy(history.getRow(0, n), 0, result, 0, workspace.getCount());
    }

    @Override
    public int[] getAges() {
      return new int[] {n};
    }
  }

  /** x minus x at age n. */
  public record Difference(int n) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, Workspace workspace) {
      ArithmeticKernels.subtract(
          new double[][] {history.getRow(0, 0), history.getRow(0, n)},
          result,
          workspace.getCount());
    }

    @Override
    public int[] getAges() {
      return new int[] {0, n};
    }
  }

  /** The average rank of the current x, divided by the observation count. */
  public record Rank(Lookback lookback) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, Workspace workspace) {
      int count = workspace.getCount();
      double[] current = history.getRow(0, 0);
      double[] counts = workspace.allocateRow();
      Arrays.fill(counts, 0, count, 0);
      Arrays.fill(result, 0, count, 0);
      for (int age = 0; age < lookback.barCount(); age++) {
        addComparisons(current, history.getRow(0, age), result, counts, count);
      }
      double minCount = lookback.minCount();
      for (int index = 0; index < count; index++) {
        double rank = (result[index] + counts[index] + 1) / 2;
        result[index] = Nulls.keepUnlessNegative(counts[index] - minCount, rank / counts[index]);
      }
    }

    /** A balance is the number of smaller observations minus the number of greater ones. */
    private static void addComparisons(
        double[] current, double[] x, double[] balances, double[] counts, int count) {
      for (int index = 0; index < count; index++) {
        double sign = Math.signum(current[index] - x[index]);
        balances[index] += (int) sign;
        counts[index] += Nulls.countValue(sign);
      }
    }
  }
}
