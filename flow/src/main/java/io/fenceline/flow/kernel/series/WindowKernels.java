package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;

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
    /** A loop reads this many rows side by side, which overlaps their cache misses. */
    private static final int ROWS_PER_PASS = 8;

    @Override
    public void apply(History history, double[] result, Workspace workspace) {
      int count = workspace.getCount();
      double[] balances = workspace.allocateFilledRow(0);
      double[] counts = workspace.allocateFilledRow(0);
      double[] current = history.getRow(0, 0);
      double[][] rows = new double[ROWS_PER_PASS][];
      int usedRowCount = workspace.getUsedRowCount();
      for (int age = 0; age < lookback.barCount(); ) {
        int rowCount = Math.min(ROWS_PER_PASS, lookback.barCount() - age);
        for (int index = 0; index < rowCount; index++) {
          rows[index] = history.getRow(0, age++);
        }
        addComparisons(current, rows, rowCount, balances, counts, count);
        workspace.setUsedRowCount(usedRowCount);
      }
      computeRanks(current, balances, counts, result, count);
    }

    public void computeRanks(
        double[] current, double[] balances, double[] counts, double[] result, int count) {
      double minCount = lookback.minCount();
      for (int index = 0; index < count; index++) {
        double rank = (balances[index] + counts[index] + 1) / 2 + current[index] * 0.0;
        result[index] = Nulls.keepUnlessNegative(counts[index] - minCount, rank / counts[index]);
      }
    }

    /**
     * Compares a tile's vector {@code current} with its vectors {@code observed[start..end)}, and
     * writes the element {@code target} on of the three rows that {@link #computeRanks} reads.
     */
    public static void compareVectors(
        double[] values,
        int current,
        int[] observed,
        int start,
        int end,
        double[][] rows,
        int target) {
      for (int lane = 0; lane < Lanes.MAX_COUNT; lane += SPECIES.length()) {
        DoubleVector value =
            DoubleVector.fromArray(SPECIES, values, current * Lanes.MAX_COUNT + lane);
        DoubleVector smaller = DoubleVector.zero(SPECIES);
        DoubleVector greater = smaller;
        DoubleVector counts = smaller;
        for (int index = start; index < end; index++) {
          DoubleVector x =
              DoubleVector.fromArray(SPECIES, values, observed[index] * Lanes.MAX_COUNT + lane);
          smaller = smaller.add(1.0, x.lt(value));
          greater = greater.add(1.0, value.lt(x));
          counts = counts.add(1.0, x.eq(x));
        }
        value.intoArray(rows[0], target + lane);
        smaller.sub(greater).intoArray(rows[1], target + lane);
        counts.intoArray(rows[2], target + lane);
      }
    }

    /** All rows are padded. */
    static void addComparisons(
        double[] current,
        double[][] rows,
        int rowCount,
        double[] balances,
        double[] counts,
        int count) {
      for (int index = 0; index < count; index += SPECIES.length()) {
        DoubleVector value = DoubleVector.fromArray(SPECIES, current, index);
        DoubleVector smaller = DoubleVector.fromArray(SPECIES, balances, index);
        DoubleVector greater = DoubleVector.zero(SPECIES);
        DoubleVector observed = DoubleVector.fromArray(SPECIES, counts, index);
        for (int row = 0; row < rowCount; row++) {
          DoubleVector x = DoubleVector.fromArray(SPECIES, rows[row], index);
          smaller = smaller.add(1.0, x.lt(value));
          greater = greater.add(1.0, value.lt(x));
          observed = observed.add(1.0, x.eq(x));
        }
        smaller.sub(greater).intoArray(balances, index);
        observed.intoArray(counts, index);
      }
    }
  }
}
