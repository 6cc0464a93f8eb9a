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

  /**
   * The average rank of the current x, divided by the observation count. It follows from the
   * balance: the number of smaller observations minus the number of greater ones.
   */
  public record Rank(Lookback lookback) implements WindowKernel {
    /** More than twice any balance. */
    private static final double COUNT_UNIT = 1 << 26;

    @Override
    public void apply(History history, double[] result, Workspace workspace) {
      int count = workspace.getCount();
      Arrays.fill(result, 0, count, 0);
      double[] counts =
          lookback.skipsNulls()
              ? compareObservations(history, result, workspace)
              : compareAllBars(history, result, workspace);
      double minCount = lookback.minCount();
      for (int index = 0; index < count; index++) {
        double rank = (result[index] + counts[index] + 1) / 2;
        result[index] = Nulls.keepUnlessNegative(counts[index] - minCount, rank / counts[index]);
      }
    }

    /** Adds the balances, which a null makes null, and returns the observation counts. */
    private double[] compareAllBars(History history, double[] balances, Workspace workspace) {
      double[] current = history.getRow(0, 0);
      double[][] rows = new double[4][];
      int usedRowCount = workspace.getUsedRowCount();
      for (int age = 0; age < lookback.barCount(); ) {
        for (int index = 0; index < rows.length; index++, age++) {
          rows[index] = age < lookback.barCount() ? history.getRow(0, age) : current;
        }
        addFourComparisons(current, rows, balances, workspace.getCount());
        workspace.setUsedRowCount(usedRowCount);
      }
      return workspace.getConstantRow(lookback.barCount());
    }

    private static void addFourComparisons(
        double[] current, double[][] x, double[] balances, int count) {
      double[] x0 = x[0];
      double[] x1 = x[1];
      double[] x2 = x[2];
      double[] x3 = x[3];
      for (int index = 0; index < count; index++) {
        double value = current[index];
        balances[index] +=
            Math.signum(value - x0[index])
                + Math.signum(value - x1[index])
                + Math.signum(value - x2[index])
                + Math.signum(value - x3[index]);
      }
    }

    /** Like {@link #compareAllBars}, but skips nulls. */
    private double[] compareObservations(History history, double[] balances, Workspace workspace) {
      double[] current = history.getRow(0, 0);
      double[] counts = workspace.allocateRow();
      int usedRowCount = workspace.getUsedRowCount();
      for (int age = 0; age < lookback.barCount(); age++) {
        addPackedComparisons(current, history.getRow(0, age), balances, workspace.getCount());
        workspace.setUsedRowCount(usedRowCount);
      }
      unpackComparisons(balances, counts, workspace.getCount());
      return counts;
    }

    /** One cast, which maps null to 0, serves both the balance and the count. */
    private static void addPackedComparisons(
        double[] current, double[] x, double[] sums, int count) {
      for (int index = 0; index < count; index++) {
        sums[index] += (int) (Math.signum(current[index] - x[index]) + COUNT_UNIT);
      }
    }

    private static void unpackComparisons(double[] sums, double[] counts, int count) {
      for (int index = 0; index < count; index++) {
        double sum = sums[index];
        double observationCount = Math.rint(sum / COUNT_UNIT);
        counts[index] = observationCount;
        sums[index] = sum - observationCount * COUNT_UNIT;
      }
    }
  }
}
