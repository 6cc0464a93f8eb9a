package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The exact sum of a multiset of finite numbers, as a fixed-point number of as many digits as they
 * span. It depends on no order, and a number can be removed again. Not thread-safe.
 */
public final class ExactSum {
  private static final int DIGIT_BIT_COUNT = 32;
  private static final long DIGIT_MASK = (1L << DIGIT_BIT_COUNT) - 1;
  private static final int FRACTION_BIT_COUNT = 52;

  /** A double is its integer significand times 2 to the power of its exponent field minus this. */
  private static final int EXPONENT_BIAS = Double.MAX_EXPONENT + FRACTION_BIT_COUNT;

  /** A significand has bits in at most this many digits. */
  private static final int SPANNED_DIGIT_COUNT = 3;

  /** Fewer numbers are added faster one by one. */
  private static final int MIN_VECTORIZED_COUNT = 16;

  /** The signed digits from {@link #firstDigit} on, with carries that are not yet propagated. */
  private long[] digits = {};

  private int firstDigit;
  private int count;

  public int getCount() {
    return count;
  }

  /**
   * Makes it the sum of the first {@code valueCount} of the padded {@code values}, and overwrites
   * those.
   */
  public void setValues(double[] values, int valueCount) {
    Arrays.fill(digits, 0);
    count = valueCount;
    if (valueCount >= MIN_VECTORIZED_COUNT) {
      int length = Lanes.padLength(valueCount);
      Arrays.fill(values, valueCount, length, 0);
      int countBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(length + 2);
      double max = findMaxMagnitude(values, length);
      while (max >= Double.MIN_NORMAL
          && Math.getExponent(max) + countBitCount < Double.MAX_EXPONENT) {
        max =
            extractHighBits(values, length, Math.scalb(2.0, Math.getExponent(max) + countBitCount));
      }
      if (max == 0) {
        return;
      }
    }
    for (int index = 0; index < valueCount; index++) {
      addNumber(values[index]);
    }
  }

  private static double findMaxMagnitude(double[] values, int length) {
    LongVector maxBits = DoubleVector.zero(SPECIES).reinterpretAsLongs();
    for (int index = 0; index < length; index += SPECIES.length()) {
      maxBits =
          maxBits.max(DoubleVector.fromArray(SPECIES, values, index).abs().reinterpretAsLongs());
    }
    return Double.longBitsToDouble(maxBits.reduceLanes(VectorOperators.MAX));
  }

  /**
   * Moves to the digits what remains of each value when it is added to {@code bound}, a power of 2
   * above the sum of their magnitudes. Those parts are multiples of one unit, so their sum is exact
   * in any order. Returns the greatest remaining magnitude.
   */
  private double extractHighBits(double[] values, int length, double bound) {
    DoubleVector sums = DoubleVector.zero(SPECIES);
    LongVector maxBits = sums.reinterpretAsLongs();
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, index);
      DoubleVector high = x.add(bound).sub(bound);
      DoubleVector low = x.sub(high);
      sums = sums.add(high);
      maxBits = maxBits.max(low.abs().reinterpretAsLongs());
      low.intoArray(values, index);
    }
    addNumber(sums.reduceLanes(VectorOperators.ADD));
    return Double.longBitsToDouble(maxBits.reduceLanes(VectorOperators.MAX));
  }

  /** Either value can be null, which is no member. {@code removed} must otherwise be one. */
  public void replaceValue(double removed, double added) {
    if (!Double.isNaN(removed)) {
      addNumber(-removed);
      count--;
    }
    if (!Double.isNaN(added)) {
      addNumber(added);
      count++;
    }
  }

  private void addNumber(double value) {
    if (value == 0) {
      return;
    }
    long bits = Double.doubleToRawLongBits(value);
    int field = (int) (bits << 1 >>> (FRACTION_BIT_COUNT + 1));
    long significand =
        (bits & ((1L << FRACTION_BIT_COUNT) - 1)) | (field == 0 ? 0 : 1L << FRACTION_BIT_COUNT);
    int exponent = Math.max(field, 1);
    int index = reserveDigits(exponent / DIGIT_BIT_COUNT);
    int shift = exponent % DIGIT_BIT_COUNT;
    long sign = bits >> (Long.SIZE - 1) | 1;
    long high = significand >>> (DIGIT_BIT_COUNT - shift);
    digits[index] += sign * ((significand << shift) & DIGIT_MASK);
    digits[index + 1] += sign * (high & DIGIT_MASK);
    digits[index + 2] += sign * (high >>> DIGIT_BIT_COUNT);
  }

  /** Makes room for a significand from {@code digit} on, and returns that digit's index. */
  private int reserveDigits(int digit) {
    if (digits.length == 0) {
      firstDigit = digit;
    }
    int first = Math.min(firstDigit, digit);
    int end = Math.max(firstDigit + digits.length, digit + SPANNED_DIGIT_COUNT);
    if (end - first > digits.length) {
      long[] wider = new long[end - first];
      System.arraycopy(digits, 0, wider, firstDigit - first, digits.length);
      digits = wider;
      firstDigit = first;
    }
    return digit - firstDigit;
  }

  /**
   * Returns the sum over the positive {@code divisor}, rounded to the nearest double. It is
   * infinite if that overflows. Without {@code hasExactSubnormals}, a subnormal is first rounded to
   * 53 bits.
   */
  public double computeQuotient(int divisor, boolean hasExactSubnormals) {
    if (!propagateCarries()) {
      return 0;
    }
    int index = digits.length - 1;
    long quotient = Math.floorDiv(digits[index], divisor);
    long remainder = digits[index] - quotient * divisor;
    int shift = DIGIT_BIT_COUNT;
    long droppedBits = 0;
    // The long division ends when the quotient has 62 bits and its sign.
    while (shift == DIGIT_BIT_COUNT) {
      index--;
      long dividend = remainder << DIGIT_BIT_COUNT | (index < 0 ? 0 : digits[index]);
      long digit = dividend / divisor;
      remainder = dividend - digit * divisor;
      shift = Math.min(DIGIT_BIT_COUNT, Long.numberOfLeadingZeros(quotient ^ (quotient >> 63)) - 2);
      quotient = quotient << shift | digit >>> (DIGIT_BIT_COUNT - shift);
      droppedBits = (digit << shift) & DIGIT_MASK;
    }
    for (int lower = 0; lower < index; lower++) {
      droppedBits |= digits[lower];
    }
    // With its last bit set if any dropped one is, the quotient rounds like the exact one.
    quotient |= (droppedBits | remainder) == 0 ? 0 : 1;
    int exponent = (firstDigit + index + 1) * DIGIT_BIT_COUNT - shift - EXPONENT_BIAS;
    double value = Math.scalb((double) quotient, exponent);
    return hasExactSubnormals && Math.abs(value) <= Double.MIN_NORMAL
        ? roundToSubnormal(quotient, exponent)
        : value;
  }

  /** Rounds {@code significand} times 2^{@code exponent} to a multiple of the least double. */
  private static double roundToSubnormal(long significand, int exponent) {
    int droppedBitCount = 1 - EXPONENT_BIAS - exponent;
    long magnitude = Math.abs(significand);
    long multiple = 0;
    if (droppedBitCount < Long.SIZE) {
      long isOdd = magnitude >>> droppedBitCount & 1;
      multiple = (magnitude + (1L << (droppedBitCount - 1)) - 1 + isOdd) >>> droppedBitCount;
    }
    return Math.copySign(Double.longBitsToDouble(multiple), (double) significand);
  }

  /** Leaves a sign only in the highest digit, and returns false if the sum is 0. */
  private boolean propagateCarries() {
    long carry = 0;
    long allBits = 0;
    for (int index = 0; index < digits.length; index++) {
      long total = digits[index] + carry;
      digits[index] = index == digits.length - 1 ? total : total & DIGIT_MASK;
      carry = total >> DIGIT_BIT_COUNT;
      allBits |= digits[index];
    }
    return allBits != 0;
  }
}
