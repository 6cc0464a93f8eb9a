package io.fenceline.core.segment;

/**
 * Divides the multiples of an unsigned, non-zero number with one multiplication.
 *
 * @param inverse the inverse of the odd part of {@code value}, modulo 2^64
 * @param shift the number of trailing zero bits of {@code value}
 * @param maxQuotient the quotient of the greatest 64-bit multiple
 */
record ExactDivisor(long value, long inverse, int shift, long maxQuotient) {

  static ExactDivisor of(long value) {
    int shift = Long.numberOfTrailingZeros(value);
    long oddPart = value >>> shift;
    // Newton's method: every step doubles the number of correct low bits.
    long inverse = oddPart;
    while (oddPart * inverse != 1) {
      inverse *= 2 - oddPart * inverse;
    }
    return new ExactDivisor(value, inverse, shift, Long.divideUnsigned(-1L, value));
  }

  /** Returns a multiple's quotient, and for any other number more than {@code maxQuotient}. */
  long divideExactly(long dividend) {
    return Long.rotateRight(dividend * inverse, shift);
  }

  boolean isFactorOf(long dividend) {
    return Long.compareUnsigned(divideExactly(dividend), maxQuotient) <= 0;
  }

  /** Returns the greatest common divisor of this and the unsigned {@code other}. */
  ExactDivisor findCommonDivisor(long other) {
    long dividend = other;
    long divisor = value;
    while (divisor != 0) {
      long remainder = Long.remainderUnsigned(dividend, divisor);
      dividend = divisor;
      divisor = remainder;
    }
    return of(dividend);
  }
}
