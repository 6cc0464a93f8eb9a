package io.fenceline.engine.bars.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * The checksums of a {@link PagePool}'s pages in mapped files. They are on the heap, so they also
 * detect a lost write. A checksum is the sum of a hash of each word and its index, so an append
 * need not read the page. Verifications may run concurrently, but not with a change.
 */
final class PageChecksums {
  /** 2^64 divided by the golden ratio, which spreads consecutive indexes over all bits. */
  private static final long INDEX_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private int[] checksums = {};
  private volatile boolean isDamaged;

  void clearPage(int page) {
    checksums = IntArrays.grow(checksums, page + 1);
    checksums[page] = 0;
  }

  /** Adds {@code count} words from {@code offset} on, which the page has at {@code firstIndex}. */
  void addWords(int page, int firstIndex, long[] words, int offset, int count) {
    checksums[page] += hashWords(firstIndex, words, offset, count);
  }

  /** Inverts {@link #addWords} for an offset of 0. */
  void removeWords(int page, int firstIndex, long[] words, int count) {
    checksums[page] -= hashWords(firstIndex, words, 0, count);
  }

  /** Throws a retryable error unless {@code words} is the content of {@code page}. */
  void verifyPage(int page, long[] words) {
    if (hashWords(0, words, 0, words.length) != checksums[page]) {
      isDamaged = true;
    }
    checkUndamaged();
  }

  /** Throws a retryable error if any verification has failed. */
  void checkUndamaged() {
    if (isDamaged) {
      throw new FencelineException(
          ErrorCode.BLOB_UNAVAILABLE,
          "The worker's disk has damaged a temporary file with the records of a lookback");
    }
  }

  private static int hashWords(int firstIndex, long[] words, int offset, int count) {
    long sum = 0;
    long salt = firstIndex * INDEX_MULTIPLIER;
    for (int index = offset; index < offset + count; index++) {
      salt += INDEX_MULTIPLIER;
      sum += HashCommon.murmurHash3(words[index] + salt);
    }
    return (int) sum;
  }
}
