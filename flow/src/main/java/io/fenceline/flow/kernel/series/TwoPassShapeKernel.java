package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;

/**
 * The sample skewness or excess kurtosis, with the corrections for bias. The first pass finds the
 * mean and the spread, so that the second sums powers of small, centered values. Only stored flows
 * use it.
 */
public record TwoPassShapeKernel(Lookback lookback, boolean isKurtosis) implements WindowKernel {
  /** Each key's observation count, and the pivot, mean offset and scale that standardize it. */
  private record Sample(double[] counts, double[] pivots, double[] offsets, double[] scales) {}

  @Override
  public void apply(History history, double[] result, Workspace workspace) {
    Sample sample = summarizeSample(history, workspace);
    int count = workspace.getCount();
    double[] squares = workspace.allocateFilledRow(0);
    double[] powers = workspace.allocateFilledRow(0);
    int usedRowCount = workspace.getUsedRowCount();
    for (int age = 0; age < lookback.barCount(); age++) {
      double[] x = history.getRow(0, age);
      for (int index = 0; index < count; index++) {
        if (!Double.isNaN(x[index])) {
          double z =
              (x[index] - sample.pivots[index] - sample.offsets[index]) / sample.scales[index];
          squares[index] += z * z;
          powers[index] += z * z * (isKurtosis ? z * z : z);
        }
      }
      workspace.setUsedRowCount(usedRowCount);
    }
    int minCount = Math.max(lookback.minCount(), isKurtosis ? 4 : 3);
    for (int index = 0; index < count; index++) {
      double n = sample.counts[index];
      result[index] =
          Nulls.keepUnlessNegative(
              n - minCount,
              ShapeKernel.computeStatistic(isKurtosis, n, squares[index], powers[index]));
    }
  }

  private Sample summarizeSample(History history, Workspace workspace) {
    var sample =
        new Sample(
            workspace.allocateFilledRow(0),
            workspace.allocateFilledRow(0),
            workspace.allocateFilledRow(0),
            workspace.allocateFilledRow(0));
    int count = workspace.getCount();
    int usedRowCount = workspace.getUsedRowCount();
    for (int age = 0; age < lookback.barCount(); age++) {
      double[] x = history.getRow(0, age);
      for (int index = 0; index < count; index++) {
        if (!Double.isNaN(x[index])) {
          if (sample.counts[index]++ == 0) {
            sample.pivots[index] = x[index];
          }
          double offset = x[index] - sample.pivots[index];
          sample.offsets[index] += offset;
          sample.scales[index] = Math.max(sample.scales[index], Math.abs(offset));
        }
      }
      workspace.setUsedRowCount(usedRowCount);
    }
    Rows.divideRows(sample.offsets, sample.counts, sample.offsets, count);
    return sample;
  }
}
