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

    /** Reading several rows in one loop overlaps their cache misses. */
    private static final int ROWS_PER_PASS = 4;

    @Override
    public void apply(History history, double[] result, Workspace workspace) {
      int count = workspace.getCount();
      Arrays.fill(result, 0, count, 0);
      addComparisons(history, result, workspace);
      double[] counts =
          lookback.skipsNulls()
              ? unpackCounts(result, workspace)
              : workspace.getConstantRow(lookback.barCount());
      double minCount = lookback.minCount();
      for (int index = 0; index < count; index++) {
        double rank = (result[index] + counts[index] + 1) / 2;
        result[index] = Nulls.keepUnlessNegative(counts[index] - minCount, rank / counts[index]);
      }
    }

    /** Pads the last pass with the current row, which adds 0 to a balance. */
    private void addComparisons(History history, double[] sums, Workspace workspace) {
      double[] current = history.getRow(0, 0);
      double[][] rows = new double[ROWS_PER_PASS][];
      int usedRowCount = workspace.getUsedRowCount();
      for (int age = 0; age < lookback.barCount(); ) {
        for (int index = 0; index < rows.length; index++, age++) {
          rows[index] = age < lookback.barCount() ? history.getRow(0, age) : current;
        }
        if (lookback.skipsNulls()) {
          addPackedComparisons(current, rows, sums, workspace.getCount());
        } else {
          addBalances(current, rows, sums, workspace.getCount());
        }
        workspace.setUsedRowCount(usedRowCount);
      }
    }

    /** A null makes the balance null. */
    private static void addBalances(double[] current, double[][] x, double[] balances, int count) {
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

    /** One cast, which maps null to 0, serves both the balance and the count. */
    private static void addPackedComparisons(
        double[] current, double[][] x, double[] sums, int count) {
      double[] x0 = x[0];
      double[] x1 = x[1];
      double[] x2 = x[2];
      double[] x3 = x[3];
      for (int index = 0; index < count; index++) {
        double value = current[index];
        sums[index] +=
            (int) (Math.signum(value - x0[index]) + COUNT_UNIT)
                + (int) (Math.signum(value - x1[index]) + COUNT_UNIT)
                + (int) (Math.signum(value - x2[index]) + COUNT_UNIT)
                + (int) (Math.signum(value - x3[index]) + COUNT_UNIT);
      }
    }

    /** Leaves the balances in {@code sums}, and returns the observation counts. */
    private double[] unpackCounts(double[] sums, Workspace workspace) {
      double[] counts = workspace.allocateRow();
      double paddingCount = Math.floorMod(-lookback.barCount(), ROWS_PER_PASS);
      int count = workspace.getCount();
      for (int index = 0; index < count; index++) {
        double sum = sums[index];
        double comparisonCount = Math.rint(sum / COUNT_UNIT);
        counts[index] = comparisonCount - paddingCount;
        sums[index] = sum - comparisonCount * COUNT_UNIT;
      }
      return counts;
    }
  }
}
