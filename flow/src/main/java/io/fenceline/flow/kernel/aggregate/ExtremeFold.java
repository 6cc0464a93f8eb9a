package io.fenceline.flow.kernel.aggregate;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/** Finds the minimum or maximum. It rescans a bar only when a revision removes the extreme. */
public final class ExtremeFold extends IncrementalFold {
  /** The number of NaN bit patterns with one sign. */
  private static final long NAN_COUNT = (1L << 52) - 1;

  private static final int MIN_STRIP_LENGTH = 48;
  private static final int MAX_STRIP_LENGTH = 512;

  private final double sign;
  private long[] strip = {};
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
    long signBit = Double.doubleToRawLongBits(sign) & Long.MIN_VALUE;
    // Prices often reach a new extreme, so a comparison with a branch would be mispredicted.
    long maxRank = computeRank(Double.doubleToRawLongBits(Double.NEGATIVE_INFINITY));
    int index = from;
    while (to - index >= MIN_STRIP_LENGTH) {
      int length = Math.min(MAX_STRIP_LENGTH, to - index);
      if (strip.length == 0) {
        strip = new long[MAX_STRIP_LENGTH];
      }
      MemorySegment.copy(MemorySegment.ofArray(values), JAVA_LONG, 8L * index, strip, 0, length);
      maxRank = Math.max(maxRank, findMaxRank(strip, length, signBit));
      index += length;
    }
    for (; index < to; index++) {
      maxRank = Math.max(maxRank, computeRank(Double.doubleToRawLongBits(values[index]) ^ signBit));
    }
    signedMaximum = Double.longBitsToDouble(reverseNegatives(maxRank - NAN_COUNT));
    isExtremeRemoved = false;
    return getResult();
  }

  /** The compiler vectorizes this loop, but not one that converts doubles to their bits. */
  private static long findMaxRank(long[] bits, int length, long signBit) {
    long maxRank = Long.MIN_VALUE;
    for (int index = 0; index < length; index++) {
      maxRank = Math.max(maxRank, computeRank(bits[index] ^ signBit));
    }
    return maxRank;
  }

  /** Maps the bits of numbers to integers in the same order, and every NaN to below them. */
  private static long computeRank(long bits) {
    return reverseNegatives(bits) + NAN_COUNT;
  }

  private static long reverseNegatives(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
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
