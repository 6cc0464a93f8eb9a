package io.fenceline.core.result;

/**
 * Finds a denominator with which values are exact quotients of integers, as ranks, flags, counts
 * and prices in cents are.
 */
final class Fractions {
  private static final int MAX_DENOMINATOR = 1 << 20;

  private Fractions() {}

  /**
   * Returns a denominator for the first {@code count} values and stores their numerators, or
   * returns 0 if it finds none. Dividing a numerator by it gives the value's exact bits.
   */
  static int findNumerators(double[] values, int count, int[] numerators) {
    long denominator = 1;
    int index = 0;
    while (index < count) {
      int numerator = (int) Math.rint(values[index] * denominator);
      if (Double.doubleToRawLongBits(numerator / (double) denominator)
          == Double.doubleToRawLongBits(values[index])) {
        numerators[index++] = numerator;
        continue;
      }
      int own = findDenominator(Math.abs(values[index]));
      if (own == 0 || denominator % own == 0) {
        return 0;
      }
      denominator *= own / computeCommonDivisor(own, (int) denominator);
      if (denominator > MAX_DENOMINATOR) {
        return 0;
      }
      index = 0;
    }
    return (int) denominator;
  }

  /** Tries the convergents of the value's continued fraction. Returns 0 if none equals it. */
  private static int findDenominator(double value) {
    double remainder = value - Math.floor(value);
    double previous = 0;
    for (double denominator = 1; denominator <= MAX_DENOMINATOR; ) {
      if (Math.rint(value * denominator) / denominator == value) {
        return (int) denominator;
      }
      double inverse = 1 / remainder;
      double term = Math.floor(inverse);
      remainder = inverse - term;
      double next = term * denominator + previous;
      previous = denominator;
      denominator = next;
    }
    return 0;
  }

  private static int computeCommonDivisor(int left, int right) {
    return right == 0 ? left : computeCommonDivisor(right, left % right);
  }
}
