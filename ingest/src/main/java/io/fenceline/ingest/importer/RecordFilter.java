package io.fenceline.ingest.importer;

import io.fenceline.core.record.RecordBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter of keys with event times, in 8 MiB. Thread-safe. */
final class RecordFilter {
  private static final int WORD_COUNT = 1 << 20;

  private final AtomicLongArray words = new AtomicLongArray(WORD_COUNT);

  void addRows(RecordBatch rows) {
    for (int row = 0; row < rows.rowCount(); row++) {
      long hash = hashRecord(rows.getKey(row), rows.eventTimes()[row]);
      words.accumulateAndGet(getWordIndex(hash), getMask(hash), (word, mask) -> word | mask);
    }
  }

  boolean mayContain(String key, long eventTime) {
    long hash = hashRecord(key, eventTime);
    return (getMask(hash) & ~words.get(getWordIndex(hash))) == 0;
  }

  static long hashRecord(String key, long eventTime) {
    return HashCommon.murmurHash3(HashCommon.mix(eventTime) + key.hashCode());
  }

  private static int getWordIndex(long hash) {
    return (int) (hash >>> 32) & (WORD_COUNT - 1);
  }

  /** Sets 4 bits, since a shift uses the low 6 bits of its distance. */
  private static long getMask(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }
}
