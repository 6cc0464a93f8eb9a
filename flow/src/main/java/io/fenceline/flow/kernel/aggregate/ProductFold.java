package io.fenceline.flow.kernel.aggregate;

/** Multiplies the values in record order. Every revision rescans the bar. */
public final class ProductFold implements AggregateKernel.Fold {
  @Override
  public double fold(double[] values, int from, int to) {
    double product = 1;
    boolean isEmpty = true;
    for (int index = from; index < to; index++) {
      if (!Double.isNaN(values[index])) {
        product *= values[index];
        isEmpty = false;
      }
    }
    return isEmpty ? Double.NaN : product;
  }
}
