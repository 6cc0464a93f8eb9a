package io.fenceline.engine.bars.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An append-only list of (position, value) pairs, in chunks that are never copied. */
final class CellLog {
  private static final int MIN_CHUNK_LENGTH = 64;
  private static final int MAX_CHUNK_LENGTH = 2048;

  private final List<long[]> fullChunks = new ArrayList<>();
  private long[] chunk = new long[MIN_CHUNK_LENGTH];
  private int length;

  void add(long position, double value) {
    if (length == chunk.length) {
      fullChunks.add(chunk);
      chunk = new long[Math.min(2 * length, MAX_CHUNK_LENGTH)];
      length = 0;
    }
    chunk[length] = position;
    chunk[length + 1] = Double.doubleToRawLongBits(value);
    length += 2;
  }

  /** Empties the log. In the returned arrays, each position is followed by its value's bits. */
  List<long[]> removeChunks() {
    List<long[]> chunks = new ArrayList<>(fullChunks);
    chunks.add(Arrays.copyOf(chunk, length));
    fullChunks.clear();
    length = 0;
    return chunks;
  }
}
