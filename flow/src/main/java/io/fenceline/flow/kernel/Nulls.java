package io.fenceline.flow.kernel;

/**
 * Tests and conversions of null, which is NaN. None has a branch, because nulls are unpredictable.
 * The JIT vectorizes those that do not convert between a double and its bits.
 */
public final class Nulls {
  private static final long INFINITY_BITS = 0x7ff0_0000_0000_0000L;

  private Nulls() {}

  /** Maps an infinity to null, and -0 to 0. */
  public static double toFiniteOrNull(double value) {
    return value + (value * 0.0 + 0.0);
  }

  /** Returns 0 for null and 1 for a finite number. */
  public static double countValue(double value) {
    return (int) (value * 0.0 + 1);
  }

  /**
   * Returns {@link #toFiniteOrNull} of {@code value}, or null if the integer {@code tested} is
   * negative.
   */
  public static double keepUnlessNegative(double tested, double value) {
    return toFiniteOrNull(value + (Math.abs(tested) - tested) * Double.MAX_VALUE);
  }

  /** Equals {@link #countValue}, and is faster in a loop that is not vectorized. */
  public static int countValueAsInt(double value) {
    return (int) -getPresenceMask(Double.doubleToRawLongBits(value));
  }

  /** Returns {@code value} if it is finite, and otherwise {@code replacement}. */
  public static double replaceIfNull(double value, double replacement) {
    return Double.longBitsToDouble(
        replaceNullBits(
            Double.doubleToRawLongBits(value), Double.doubleToRawLongBits(replacement)));
  }

  /** Equals {@link #replaceIfNull} on the bits of its arguments. */
  public static long replaceNullBits(long bits, long replacementBits) {
    return ((bits ^ replacementBits) & getPresenceMask(bits)) ^ replacementBits;
  }

  /** Returns -1 for the bits of a finite number, and otherwise 0. */
  public static long getPresenceMask(long bits) {
    return ((bits & Long.MAX_VALUE) - INFINITY_BITS) >> 63;
  }
}
