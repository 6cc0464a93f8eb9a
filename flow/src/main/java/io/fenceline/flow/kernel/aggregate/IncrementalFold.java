package io.fenceline.flow.kernel.aggregate;

/** A fold that is its own summary, and rescans a bar only when that summary is invalid. */
abstract class IncrementalFold implements AggregateKernel.Fold, FoldSummary {
  @Override
  public abstract void replace(double oldValue, double newValue);

  @Override
  public final double refold(double[] values, int from, int to) {
    return isValid() ? getResult() : fold(values, from, to);
  }
}
