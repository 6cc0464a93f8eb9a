package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.ElementwiseKernels;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.OrderStatistics;
import java.util.Arrays;
import java.util.List;

/** The time-series kernels that are not reductions. */
public final class WindowKernels {
  private WindowKernels() {}

  /** x at age n. */
  public record Lag(int n) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, int count) {
      System.arraycopy(history.getRow(0, n), 0, result, 0, count);
    }

    @Override
    public List<Integer> getAges() {
      return List.of(n);
    }
  }

  /** x minus x at age n. */
  public record Difference(int n) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, int count) {
      ElementwiseKernels.subtract(
          new double[][] {history.getRow(0, 0), history.getRow(0, n)}, result, count);
    }

    @Override
    public List<Integer> getAges() {
      return List.of(0, n);
    }
  }

  /** The newest non-null x of age 0 to n. */
  public record ForwardFill(int n) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, int count) {
      Arrays.fill(result, 0, count, Double.NaN);
      int firstNull = 0;
      for (int age = 0; age <= n && firstNull < count; age++) {
        double[] x = history.getRow(0, age);
        for (int index = firstNull; index < count; index++) {
          result[index] = Nulls.replaceIfNull(result[index], result[index], x[index]);
        }
        while (firstNull < count && !Double.isNaN(result[firstNull])) {
          firstNull++;
        }
      }
    }
  }

  /** The average rank of the current x, divided by the observation count. */
  public record Rank(int n, int minCount) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, int count) {
      double[] current = history.getRow(0, 0);
      double[] counts = new double[count];
      // First the number of smaller observations minus the number of greater ones.
      Arrays.fill(result, 0, count, 0);
      for (int age = 0; age < n; age++) {
        double[] x = history.getRow(0, age);
        for (int index = 0; index < count; index++) {
          double sign = Math.signum(current[index] - x[index]);
          result[index] += Nulls.replaceIfNull(sign, sign, 0);
          counts[index] += Nulls.countValue(sign);
        }
      }
      for (int index = 0; index < count; index++) {
        result[index] =
            counts[index] < minCount
                ? Double.NaN
                : (result[index] + counts[index] + 1) / 2 / counts[index];
      }
    }
  }

  /** The quantile q. */
  public record Quantile(int n, int minCount, double q) implements WindowKernel {
    @Override
    public void apply(History history, double[] result, int count) {
      double[][] rows = new double[n][];
      Arrays.setAll(rows, age -> history.getRow(0, age));
      double[] sample = new double[n];
      for (int index = 0; index < count; index++) {
        int size = 0;
        for (double[] row : rows) {
          sample[size] = row[index];
          size += Double.isNaN(row[index]) ? 0 : 1;
        }
        result[index] =
            size < minCount ? Double.NaN : OrderStatistics.computeQuantile(sample, size, q);
      }
    }
  }
}
