package io.fenceline.engine.bars.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.SplittableRandom;

/**
 * The checksums of a {@link PagePool}'s pages in mapped files. They are on the heap, so they also
 * detect a lost write. A checksum is the sum of a hash of each word and its index, so an append
 * need not read the page. Verifications may run concurrently, but not with a change.
 */
final class PageChecksums {
  /** A pseudorandom number for each index in a page. */
  private final long[] salts;

  private int[] checksums = {};
  private volatile boolean isDamaged;

  PageChecksums(int wordsPerPage) {
    salts = new SplittableRandom(0).longs(wordsPerPage).toArray();
  }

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

  private int hashWords(int firstIndex, long[] words, int offset, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += HashCommon.murmurHash3(words[offset + index] + salts[firstIndex + index]);
    }
    return (int) sum;
  }
}
