package io.fenceline.flow.kernel;

/**
 * One row of ranks among all keys, in a quarter of its memory. A rank is an integer over twice the
 * member count, and that integer is its code. Not thread-safe.
 */
public final class RankCodes {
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
      bits[slot] = (char) ((int) (ranks[slot] * factor + 0.5) >>> shift);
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
