package io.fenceline.flow.kernel.aggregate;

/** Selects the first or the last record. */
public enum EdgeFold implements AggregateKernel.Fold {
  FIRST,
  LAST;

  @Override
  public double fold(double[] values, int from, int to) {
    for (int distance = 0; distance < to - from; distance++) {
      double value = values[this == FIRST ? from + distance : to - 1 - distance];
      if (!Double.isNaN(value)) {
        return value;
      }
    }
    return Double.NaN;
  }

  @Override
  public FoldSummary summarize(double result) {
    return () -> result;
  }
}
