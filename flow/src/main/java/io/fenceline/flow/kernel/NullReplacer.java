package io.fenceline.flow.kernel;

/** Replaces the nulls of a row in vectorized loops over its bits. Not thread-safe. */
public final class NullReplacer {
  private static final int MIN_COPIED_COUNT = 128;
  private static final long ONE_BITS = Double.doubleToRawLongBits(1);

  private final BitChunk valueChunk = new BitChunk();
  private final BitChunk secondChunk = new BitChunk();

  /** Also maps -0 in {@code x} to 0. {@code result} may be {@code x}. */
  public void replaceNulls(double[] x, double replacement, double[] result, int count) {
    if (count < MIN_COPIED_COUNT) {
      for (int index = 0; index < count; index++) {
        result[index] = Nulls.replaceIfNull(x[index] + 0.0, replacement);
      }
      return;
    }
    for (int start = 0; start < count; start += BitChunk.LENGTH) {
      int length = Math.min(BitChunk.LENGTH, count - start);
      valueChunk.loadValues(x, start, length);
      replaceNullBits(valueChunk.bits, Double.doubleToRawLongBits(replacement), length);
      valueChunk.storeValues(result, start, length);
    }
  }

  /** Also writes {@link Nulls#countValue} of each element to {@code counts}. */
  public void replaceNullsAndCountValues(
      double[] x, double replacement, double[] result, double[] counts, int count) {
    if (count < MIN_COPIED_COUNT) {
      for (int index = 0; index < count; index++) {
        counts[index] = Nulls.countValueAsInt(x[index]);
        result[index] = Nulls.replaceIfNull(x[index], replacement);
      }
      return;
    }
    for (int start = 0; start < count; start += BitChunk.LENGTH) {
      int length = Math.min(BitChunk.LENGTH, count - start);
      valueChunk.loadValues(x, start, length);
      countValueBits(valueChunk.bits, secondChunk.bits, length);
      secondChunk.storeValues(counts, start, length);
      replaceNullBits(valueChunk.bits, Double.doubleToRawLongBits(replacement), length);
      valueChunk.storeValues(result, start, length);
    }
  }

  /** Takes each element from the first of {@code rows} in which it is not null. */
  public void coalesceRows(double[][] rows, double[] result, int count) {
    for (int start = 0; start < count; start += BitChunk.LENGTH) {
      int length = Math.min(BitChunk.LENGTH, count - start);
      valueChunk.loadValues(rows[0], start, length);
      for (int row = 1; row < rows.length; row++) {
        secondChunk.loadValues(rows[row], start, length);
        coalesceBits(valueChunk.bits, secondChunk.bits, length);
      }
      valueChunk.storeValues(result, start, length);
    }
  }

  private static void coalesceBits(long[] bits, long[] replacementBits, int count) {
    for (int index = 0; index < count; index++) {
      bits[index] = Nulls.replaceNullBits(bits[index], replacementBits[index]);
    }
  }

  private static void countValueBits(long[] bits, long[] countBits, int count) {
    for (int index = 0; index < count; index++) {
      countBits[index] = Nulls.getPresenceMask(bits[index]) & ONE_BITS;
    }
  }

  private static void replaceNullBits(long[] bits, long replacementBits, int count) {
    for (int index = 0; index < count; index++) {
      long nonZeroMask = -(bits[index] & Long.MAX_VALUE) >> (Long.SIZE - 1);
      bits[index] = Nulls.replaceNullBits(bits[index] & nonZeroMask, replacementBits);
    }
  }
}
