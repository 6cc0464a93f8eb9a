package io.fenceline.flow.kernel;

import java.lang.foreign.MemorySegment;

/**
 * The bits of a part of a row, small enough for the level 1 cache. Two copies and a vectorized loop
 * over them are faster than the scalar loop that the JIT makes of any conversion to bits. Not
 * thread-safe.
 */
final class BitChunk {
  static final int LENGTH = 2048;

  final long[] bits = new long[LENGTH];
  private final MemorySegment segment = MemorySegment.ofArray(bits);

  void loadValues(double[] row, long start, long length) {
    MemorySegment.copy(
        MemorySegment.ofArray(row), start * Long.BYTES, segment, 0, length * Long.BYTES);
  }

  void storeValues(double[] row, long start, long length) {
    MemorySegment.copy(
        segment, 0, MemorySegment.ofArray(row), start * Long.BYTES, length * Long.BYTES);
  }
}
