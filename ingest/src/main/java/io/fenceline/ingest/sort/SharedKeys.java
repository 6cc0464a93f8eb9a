package io.fenceline.ingest.sort;

import io.fenceline.core.record.StringDictionary;
import org.jspecify.annotations.Nullable;

/**
 * The key dictionary that the runs of one sort share, so that a partition copies their key codes
 * without translating them. Its memory is bounded: once it is full, a run with a new key carries
 * its own dictionary. Thread-safe.
 */
final class SharedKeys {
  private static final long MAX_BYTE_COUNT = 8 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final StringDictionary dictionary = new StringDictionary();
  private long byteCount;

  /** Returns the code of each of {@code keys}, or null if they do not fit. */
  synchronized int @Nullable [] internKeys(String[] keys) {
    int[] codes = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      codes[index] = dictionary.findCode(keys[index]);
      if (codes[index] < 0) {
        if (byteCount >= MAX_BYTE_COUNT) {
          return null;
        }
        byteCount += ENTRY_OVERHEAD_BYTES + keys[index].length();
        codes[index] = dictionary.intern(keys[index]);
      }
    }
    return codes;
  }

  synchronized StringDictionary copyDictionary() {
    return new StringDictionary(dictionary);
  }
}
