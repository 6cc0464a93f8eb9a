package io.fenceline.flow.kernel;

/** Branch-free tests and conversions of null, which is NaN. The JIT vectorizes loops over them. */
public final class Nulls {
  private static final long INFINITY_BITS = 0x7ff0_0000_0000_0000L;

  private Nulls() {}

  /** Maps an infinity to null, and -0 to 0. */
  public static double toFiniteOrNull(double value) {
    return value + (value * 0.0 + 0.0);
  }

  /** Returns {@code value}, or {@code replacement} if {@code tested} is null. */
  public static double replaceIfNull(double tested, double value, double replacement) {
    long presentMask =
        ((Double.doubleToRawLongBits(tested) & Long.MAX_VALUE) - INFINITY_BITS) >> 63;
    return Double.longBitsToDouble(
        (Double.doubleToRawLongBits(value) & presentMask)
            | (Double.doubleToRawLongBits(replacement) & ~presentMask));
  }

  /** Returns 0 for null and 1 for a number. */
  public static double countValue(double value) {
    return replaceIfNull(value, 1, 0);
  }
}
