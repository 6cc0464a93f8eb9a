package io.fenceline.flow.kernel;

/**
 * One row of ranks among all keys, in a quarter of its memory. A rank is an integer over twice the
 * member count, and that integer is its code. Not thread-safe.
 */
public final class RankCodes {
  /**
   * A sum with it has the nearest integer in its low 32 bits, which are 0 in a null. A cast of a
   * null to an integer is much slower.
   */
  private static final double ROUNDING_ADDEND = 0x1.8p52;

  // Null is 0. The high bits are empty if no code has any.
  private char[] lowBits = {};
  private char[] highBits = {};
  private double divisor;

  public void encodeRanks(double[] ranks, int memberCount) {
    divisor = 2.0 * memberCount;
    lowBits = encodeBits(ranks, ranks.length, 0, lowBits);
    highBits =
        encodeBits(
            ranks, divisor > Character.MAX_VALUE ? ranks.length : 0, Character.SIZE, highBits);
  }

  private char[] encodeBits(double[] ranks, int length, int shift, char[] oldBits) {
    char[] bits = oldBits.length == length ? oldBits : new char[length];
    double factor = divisor;
    for (int slot = 0; slot < length; slot++) {
      bits[slot] =
          (char)
              ((int) Double.doubleToRawLongBits(ranks[slot] * factor + ROUNDING_ADDEND) >>> shift);
    }
    return bits;
  }

  /** Returns the bits that {@link RankKernel} gave, or null beyond the row. */
  public double decodeRank(int slot) {
    int code =
        (slot < lowBits.length ? lowBits[slot] : 0)
            | (slot < highBits.length ? highBits[slot] << Character.SIZE : 0);
    return code == 0 ? Double.NaN : code / divisor;
  }
}
