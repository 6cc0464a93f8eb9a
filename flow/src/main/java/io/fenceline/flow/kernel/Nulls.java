package io.fenceline.flow.kernel;

/**
 * Tests and conversions of null, which is NaN. They use only arithmetic and casts, because the JIT
 * vectorizes neither a conditional expression nor a conversion to raw bits.
 */
public final class Nulls {
  private Nulls() {}

  /** Maps an infinity to null, and -0 to 0. */
  public static double toFiniteOrNull(double value) {
    return value + (value * 0.0 + 0.0);
  }

  /** Returns 0 for null and 1 for a finite number. */
  public static double countValue(double value) {
    return (int) (value * 0.0 + 1);
  }

  /** Returns {@code value} if {@code tested} is positive, and null otherwise. */
  public static double keepIfPositive(double tested, double value) {
    return value + 0.0 / Math.max(tested, 0);
  }
}
