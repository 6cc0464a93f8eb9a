package io.fenceline.engine.bars.block;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Words that are all added and then all removed, in chunks that are never copied and are freed as
 * they are read. Not thread-safe.
 */
final class WordQueue {
  private static final int MIN_CHUNK_LENGTH = 64;
  private static final int MAX_CHUNK_LENGTH = 2048;

  private final Queue<long[]> unreadChunks = new ArrayDeque<>();
  private long[] writeChunk = {};
  private int writeIndex;
  private long[] readChunk = {};
  private int readIndex;

  void addWord(long word) {
    if (writeIndex == writeChunk.length) {
      addChunk();
    }
    writeChunk[writeIndex++] = word;
  }

  long removeWord() {
    if (readIndex == readChunk.length) {
      readChunk = unreadChunks.remove();
      readIndex = 0;
    }
    return readChunk[readIndex++];
  }

  private void addChunk() {
    writeChunk = new long[Math.clamp(2L * writeIndex, MIN_CHUNK_LENGTH, MAX_CHUNK_LENGTH)];
    writeIndex = 0;
    unreadChunks.add(writeChunk);
  }
}
