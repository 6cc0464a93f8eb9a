package io.fenceline.flow.kernel.aggregate;

/** Finds the minimum or maximum. It rescans a bar only when a revision removes the extreme. */
public final class ExtremeFold extends IncrementalFold {
  private final double sign;
  private double signedMaximum;
  private boolean isExtremeRemoved;

  private ExtremeFold(double sign) {
    this.sign = sign;
  }

  public static ExtremeFold createMinimum() {
    return new ExtremeFold(-1);
  }

  public static ExtremeFold createMaximum() {
    return new ExtremeFold(1);
  }

  @Override
  public double fold(double[] values, int from, int to) {
    double maximum = Double.NEGATIVE_INFINITY;
    for (int index = from; index < to; index++) {
      if (sign * values[index] > maximum) {
        maximum = sign * values[index];
      }
    }
    signedMaximum = maximum;
    isExtremeRemoved = false;
    return sign * maximum;
  }

  @Override
  public void replace(double oldValue, double newValue) {
    isExtremeRemoved |= sign * oldValue == signedMaximum;
    if (sign * newValue > signedMaximum) {
      signedMaximum = sign * newValue;
    }
  }

  @Override
  public boolean isValid() {
    return !isExtremeRemoved;
  }

  @Override
  public double getResult() {
    return sign * signedMaximum;
  }

  @Override
  public FoldSummary summarize(double result) {
    var copy = new ExtremeFold(sign);
    copy.signedMaximum = signedMaximum;
    return copy;
  }
}
