package io.fenceline.flow.kernel.aggregate;

/** Counts the records. */
public final class CountFold implements AggregateKernel.Fold {
  private int count;

  @Override
  public double fold(double[] values, int from, int to) {
    count = 0;
    for (int index = from; index < to; index++) {
      replace(Double.NaN, values[index]);
    }
    return refold(values, from, to);
  }

  @Override
  public void replace(double oldValue, double newValue) {
    count += (Double.isNaN(newValue) ? 0 : 1) - (Double.isNaN(oldValue) ? 0 : 1);
  }

  @Override
  public double refold(double[] values, int from, int to) {
    return count == 0 ? Double.NaN : count;
  }
}
