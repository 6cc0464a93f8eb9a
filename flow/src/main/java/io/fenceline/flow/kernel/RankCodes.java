package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.LONG_SPECIES;
import static io.fenceline.flow.kernel.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * One row of ranks among all keys, in a quarter or half of its memory. A rank is an integer over
 * twice the member count, and that integer is its code. Null is 0. Not thread-safe.
 */
public final class RankCodes {
  /** A sum with it has the nearest integer in its low 32 bits, which are 0 in a null. */
  private static final double ROUNDING_ADDEND = 0x1.8p52;

  private static final long ROUNDING_ADDEND_BITS = Double.doubleToRawLongBits(ROUNDING_ADDEND);

  /** The code of a slot is the field {@code slot / length} of the word {@code slot % length}. */
  private long[] words = {};

  private int width;
  private int fieldBitCount;
  private double divisor;

  /** {@code ranks} is a padded row. */
  public void encodeRanks(double[] ranks, int memberCount) {
    width = ranks.length;
    divisor = 2.0 * memberCount;
    fieldBitCount = divisor > Character.MAX_VALUE ? Integer.SIZE : Character.SIZE;
    int length = Lanes.padLength(Math.ceilDiv(width, Long.SIZE / fieldBitCount));
    if (words.length == length) {
      Arrays.fill(words, 0);
    } else {
      words = new long[length];
    }
    for (int start = 0, shift = 0; start < width; start += length, shift += fieldBitCount) {
      encodeField(ranks, start, Math.min(length, width - start), shift);
    }
  }

  private void encodeField(double[] ranks, int start, int count, int shift) {
    long mask = getFieldMask();
    for (int index = 0; index < count; index += SPECIES.length()) {
      DoubleVector.fromArray(SPECIES, ranks, start + index)
          .mul(divisor)
          .add(ROUNDING_ADDEND)
          .reinterpretAsLongs()
          .and(mask)
          .lanewise(VectorOperators.LSHL, shift)
          .add(LongVector.fromArray(LONG_SPECIES, words, index))
          .intoArray(words, index);
    }
  }

  private long getFieldMask() {
    return (1L << fieldBitCount) - 1;
  }

  /** Returns the bits that {@link RankKernel} gave, or null beyond the row. */
  public double decodeRank(int slot) {
    long code =
        slot < width
            ? (words[slot % words.length] >>> (slot / words.length * fieldBitCount))
                & getFieldMask()
            : 0;
    return code == 0 ? Double.NaN : code / divisor;
  }

  /** Writes {@link #decodeRank} of each slot to {@code ranks}, which can be a wider row. */
  public void decodeRanks(double[] ranks) {
    for (int start = 0, shift = 0; start < width; start += words.length, shift += fieldBitCount) {
      decodeField(ranks, start, Math.min(words.length, width - start), shift);
    }
    Rows.fillValues(ranks, width, ranks.length, Double.NaN);
  }

  private void decodeField(double[] ranks, int start, int count, int shift) {
    long mask = getFieldMask();
    for (int index = 0; index < count; index += SPECIES.length()) {
      DoubleVector code =
          LongVector.fromArray(LONG_SPECIES, words, index)
              .lanewise(VectorOperators.LSHR, shift)
              .and(mask)
              .add(ROUNDING_ADDEND_BITS)
              .reinterpretAsDoubles()
              .sub(ROUNDING_ADDEND);
      code.div(divisor).blend(Double.NaN, code.eq(0.0)).intoArray(ranks, start + index);
    }
  }
}
