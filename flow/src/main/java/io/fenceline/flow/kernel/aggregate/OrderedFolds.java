package io.fenceline.flow.kernel.aggregate;

/** The folds whose result depends on the order of the records. They keep no state. */
public final class OrderedFolds {
  private OrderedFolds() {}

  public static double findFirst(double[] values, int from, int to) {
    for (int index = from; index < to; index++) {
      if (!Double.isNaN(values[index])) {
        return values[index];
      }
    }
    return Double.NaN;
  }

  public static double findLast(double[] values, int from, int to) {
    for (int index = to - 1; index >= from; index--) {
      if (!Double.isNaN(values[index])) {
        return values[index];
      }
    }
    return Double.NaN;
  }

  public static double computeProduct(double[] values, int from, int to) {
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
