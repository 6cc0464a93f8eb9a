package io.fenceline.engine.bars.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.flow.kernel.StringCoder;

/**
 * Assigns an aggregator's codes to the values of string columns, and never frees one. Thread-safe.
 */
final class AggregatorStrings {
  /** The headers of a string, and its entries in the dictionary and in {@link #snapshot}. */
  private static final int OVERHEAD_BYTES_PER_STRING = 72;

  private final StringDictionary strings = new StringDictionary();
  private final long maxByteCount;
  private String[] snapshot = {};
  private long byteCount;

  AggregatorStrings(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  synchronized int internString(String string) {
    int code = strings.findCode(string);
    if (code >= 0) {
      return code;
    }
    byteCount += OVERHEAD_BYTES_PER_STRING + string.length();
    if (byteCount > maxByteCount) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          ("The %d distinct values of the string columns exceed the worker's limit of %d MiB. A live"
                  + " or replay run keeps all of them: read no column of unique strings")
              .formatted(strings.size(), maxByteCount >> 20));
    }
    return strings.intern(string);
  }

  StringCoder getCoder() {
    return new StringCoder(this::internString, this::getString);
  }

  private synchronized String getString(int code) {
    return strings.getString(code);
  }

  /** Returns the strings by code, in an array that is shared and must not be modified. */
  synchronized String[] listStrings() {
    if (snapshot.length != strings.size()) {
      snapshot = strings.toArray();
    }
    return snapshot;
  }
}
