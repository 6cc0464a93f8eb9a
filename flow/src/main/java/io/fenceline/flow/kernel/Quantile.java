package io.fenceline.flow.kernel;

/** The quantile {@code q} of a sample, with linear interpolation. */
public record Quantile(double q) {
  /** Returns the ascending position of the value at or below the quantile. */
  public int getLowPosition(int count) {
    return (int) (q * (count - 1));
  }

  public int getHighPosition(int count) {
    return Math.min(getLowPosition(count) + 1, count - 1);
  }

  /** Returns the quantile, given the values at the low and the high position. */
  public double interpolateValues(double low, double high, int count) {
    double fraction = q * (count - 1) - getLowPosition(count);
    return fraction == 0 ? low : Nulls.toFiniteOrNull(low + (high - low) * fraction);
  }
}
