package io.fenceline.flow.kernel;

import java.lang.foreign.MemorySegment;

/**
 * Replaces the nulls of a row in a {@code long[]} copy. Two copies and a vectorized loop are faster
 * than the scalar loop that the JIT makes of any conversion to bits. Not thread-safe.
 */
public final class NullReplacer {
  private static final int MIN_COPIED_COUNT = 128;

  /** A part of a row, which stays in the level 1 cache. */
  private final long[] bits = new long[1024];

  /** {@code result} may be {@code x}. */
  public void replaceNulls(double[] x, double replacement, double[] result, int count) {
    if (count < MIN_COPIED_COUNT) {
      for (int index = 0; index < count; index++) {
        result[index] = Nulls.replaceIfNull(x[index], replacement);
      }
      return;
    }
    MemorySegment buffer = MemorySegment.ofArray(bits);
    for (long start = 0; start < count; start += bits.length) {
      long length = Math.min(bits.length, count - start);
      MemorySegment.copy(
          MemorySegment.ofArray(x), start * Long.BYTES, buffer, 0, length * Long.BYTES);
      replaceNullBits(bits, Double.doubleToRawLongBits(replacement), (int) length);
      MemorySegment.copy(
          buffer, 0, MemorySegment.ofArray(result), start * Long.BYTES, length * Long.BYTES);
    }
  }

  private static void replaceNullBits(long[] bits, long replacementBits, int count) {
    for (int index = 0; index < count; index++) {
      bits[index] = Nulls.replaceNullBits(bits[index], replacementBits);
    }
  }
}
