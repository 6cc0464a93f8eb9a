package io.fenceline.engine.bars.block;

import io.fenceline.flow.kernel.Nulls;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Records, for each span of a column's steps, the keys that have a value in a row or a revision,
 * and those that have one other than 0. A reader then evaluates only the keys that its own range
 * needs. Not thread-safe.
 */
final class KeyUsage {
  static final int SPAN_STEP_COUNT = 16;

  /** For each key, the union of the bits of the span's values, with the sign bit set by any. */
  private final long[] valueBits;

  /**
   * For each finished span, a bitmap of the keys with a value, and one of those with a true value.
   */
  private final LongArrayList words = new LongArrayList();

  KeyUsage(int keyCount) {
    valueBits = new long[keyCount];
  }

  /**
   * Returns the keys that {@code section} records for the steps [firstStep, lastStep] of its block.
   */
  static BitSet findKeys(
      BlockSection section, int keyCount, long firstStep, long lastStep, boolean isTrue) {
    long[] union = new long[Math.ceilDiv(keyCount, Long.SIZE)];
    for (int span = (int) (firstStep / SPAN_STEP_COUNT);
        span <= lastStep / SPAN_STEP_COUNT && firstStep <= lastStep;
        span++) {
      for (int index = 0; index < union.length; index++) {
        union[index] |= section.getLong((2 * span + (isTrue ? 1 : 0)) * union.length + index);
      }
    }
    return BitSet.valueOf(union);
  }

  void addValue(int key, double value) {
    long bits = Double.doubleToRawLongBits(value);
    valueBits[key] |= (bits | Long.MIN_VALUE) & Nulls.getPresenceMask(bits);
  }

  void addRow(double[] row) {
    for (int key = 0; key < valueBits.length; key++) {
      addValue(key, row[key]);
    }
  }

  void finishSpan() {
    long[] valueWords = new long[Math.ceilDiv(valueBits.length, Long.SIZE)];
    long[] trueWords = new long[valueWords.length];
    for (int key = 0; key < valueBits.length; key++) {
      valueWords[key >>> 6] |= (valueBits[key] >>> 63) << key;
      trueWords[key >>> 6] |= (valueBits[key] << 1 == 0 ? 0L : 1L) << key;
    }
    words.addElements(words.size(), valueWords);
    words.addElements(words.size(), trueWords);
    Arrays.fill(valueBits, 0);
  }

  long[] toWords() {
    return words.toLongArray();
  }
}
