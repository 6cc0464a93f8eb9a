package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Options;

/**
 * The standard deviation below which a variable counts as constant, because it varies only by
 * rounding. journal/noise-floor.md explains the bounds.
 */
public final class NoiseFloor {
  /** The option of the calls that apply the floor. */
  public static final String OPTION = "noise_floor";

  /** The rounding of a few operations, as a fraction of the mean. */
  public static final double ROUNDING_RATIO = 1e-14;

  /**
   * A return keeps the absolute error of the ratio from which 1 was subtracted. Such noise is below
   * both this deviation and {@link #CANCELLATION_RATIO} of the mean.
   */
  public static final double CANCELLATION_DEVIATION = 1e-10;

  public static final double CANCELLATION_RATIO = 1e-6;

  private NoiseFloor() {}

  public static boolean isApplied(Options options) {
    return options.contains(OPTION);
  }

  /** Tells whether a mean squared deviation of {@code variance} is below the floor. */
  public static boolean isNoise(double variance, double mean) {
    double rounding = mean * ROUNDING_RATIO;
    double cancellation = mean * CANCELLATION_RATIO;
    return variance < rounding * rounding
        || (variance < CANCELLATION_DEVIATION * CANCELLATION_DEVIATION
            && variance < cancellation * cancellation);
  }
}
