package io.fenceline.flow.kernel;

import java.lang.foreign.MemorySegment;

/**
 * Replaces the nulls of a row in a {@code long[]} copy. Two copies and a vectorized loop are faster
 * than the scalar loop that the JIT makes of any conversion to bits. Not thread-safe.
 */
public final class NullReplacer {
  private static final int MIN_COPIED_COUNT = 128;
  private static final long ONE_BITS = Double.doubleToRawLongBits(1);

  /** The chunks of a row stay in the level 1 cache. */
  private static final int CHUNK_LENGTH = 2048;

  private final long[] bits = new long[CHUNK_LENGTH];
  private final long[] countBits = new long[CHUNK_LENGTH];
  private final MemorySegment bitsSegment = MemorySegment.ofArray(bits);
  private final MemorySegment countBitsSegment = MemorySegment.ofArray(countBits);

  /** {@code result} may be {@code x}. */
  public void replaceNulls(double[] x, double replacement, double[] result, int count) {
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - start);
      loadChunk(x, start, length);
      replaceNullBits(bits, Double.doubleToRawLongBits(replacement), length);
      storeChunk(bitsSegment, result, start, length);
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
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - start);
      loadChunk(x, start, length);
      countValueBits(bits, countBits, length);
      storeChunk(countBitsSegment, counts, start, length);
      replaceNullBits(bits, Double.doubleToRawLongBits(replacement), length);
      storeChunk(bitsSegment, result, start, length);
    }
  }

  private void loadChunk(double[] row, long start, long length) {
    MemorySegment.copy(
        MemorySegment.ofArray(row), start * Long.BYTES, bitsSegment, 0, length * Long.BYTES);
  }

  private static void storeChunk(MemorySegment chunk, double[] row, long start, long length) {
    MemorySegment.copy(
        chunk, 0, MemorySegment.ofArray(row), start * Long.BYTES, length * Long.BYTES);
  }

  private static void countValueBits(long[] bits, long[] countBits, int count) {
    for (int index = 0; index < count; index++) {
      countBits[index] = Nulls.getPresenceMask(bits[index]) & ONE_BITS;
    }
  }

  private static void replaceNullBits(long[] bits, long replacementBits, int count) {
    for (int index = 0; index < count; index++) {
      bits[index] = Nulls.replaceNullBits(bits[index], replacementBits);
    }
  }
}
