package io.fenceline.flow.kernel.aggregate;

import java.math.BigDecimal;

/**
 * Computes the exact sum rounded once, or that sum divided by the count.
 *
 * <p>An exact sum has no order, so a revision can subtract the old value and add the new one
 * instead of rescanning the bar. The exact sum is {@code high + low}, give or take {@code
 * errorBound}, which is 0 unless the values span more than about 100 bits. If the bound leaves the
 * rounding in doubt, the bar is summed again in arbitrary precision.
 */
public final class SumFold implements AggregateKernel.Fold {
  private final boolean isMean;
  private double high;
  private double low;
  private double errorBound;
  private int count;

  private SumFold(boolean isMean) {
    this.isMean = isMean;
  }

  public static SumFold createSum() {
    return new SumFold(false);
  }

  public static SumFold createMean() {
    return new SumFold(true);
  }

  @Override
  public double fold(double[] values, int from, int to) {
    high = 0;
    low = 0;
    errorBound = 0;
    count = 0;
    for (int index = from; index < to; index++) {
      add(values[index], 1);
    }
    return finish(isRoundingCertain() ? high + low : sumInArbitraryPrecision(values, from, to));
  }

  @Override
  public void replace(double oldValue, double newValue) {
    add(-oldValue, -1);
    add(newValue, 1);
  }

  @Override
  public double refold(double[] values, int from, int to) {
    return isRoundingCertain() ? finish(high + low) : fold(values, from, to);
  }

  private void add(double value, int countChange) {
    if (Double.isNaN(value)) {
      return;
    }
    double newHigh = high + value;
    double carry = getRoundingError(high, value, newHigh);
    double newLow = low + carry;
    errorBound += Math.abs(getRoundingError(low, carry, newLow));
    high = newHigh;
    low = newLow;
    count += countChange;
  }

  /** Returns {@code left + right - roundedSum} exactly (Knuth's TwoSum), or NaN on overflow. */
  private static double getRoundingError(double left, double right, double roundedSum) {
    double rightPart = roundedSum - left;
    return (left - (roundedSum - rightPart)) + (right - rightPart);
  }

  private boolean isRoundingCertain() {
    return errorBound == 0
        || high + Math.nextDown(low - 2 * errorBound) == high + Math.nextUp(low + 2 * errorBound);
  }

  private double finish(double sum) {
    if (count == 0) {
      return Double.NaN;
    }
    return isMean ? sum / count : sum;
  }

  private static double sumInArbitraryPrecision(double[] values, int from, int to) {
    BigDecimal sum = BigDecimal.ZERO;
    for (int index = from; index < to; index++) {
      if (!Double.isNaN(values[index])) {
        sum = sum.add(new BigDecimal(values[index]));
      }
    }
    return sum.doubleValue();
  }
}
