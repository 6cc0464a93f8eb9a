package io.fenceline.ingest.keys;

import io.fenceline.core.record.RecordBatch;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;

/** The keys of an import or feed batch that have other spellings, with their files. Thread-safe. */
public final class IncomingKeys {
  /**
   * Only the first and last file of a key are kept, so that memory does not grow with the files.
   */
  private record FileRange(long first, long last) {
    FileRange mergeRange(FileRange other) {
      return new FileRange(Math.min(first, other.first), Math.max(last, other.last));
    }

    boolean hasEndpoint(long fileId) {
      return fileId == first || fileId == last;
    }
  }

  private final Map<String, FileRange> filesByKey = new ConcurrentHashMap<>();

  /** {@code getFileId} identifies the file of a row. */
  public IncomingKeys addBatch(RecordBatch batch, IntToLongFunction getFileId) {
    String[] keys = batch.keys();
    var pendingCodes = new BitSet();
    for (int code = 0; code < keys.length; code++) {
      pendingCodes.set(code, KeySpellings.hasOtherSpellings(keys[code]));
    }
    // The dictionary can have keys that no row uses.
    for (int row = 0; row < batch.rowCount() && !pendingCodes.isEmpty(); row++) {
      int code = batch.keyCodes()[row];
      if (pendingCodes.get(code)) {
        pendingCodes.clear(code);
        long fileId = getFileId.applyAsLong(row);
        filesByKey.merge(keys[code], new FileRange(fileId, fileId), FileRange::mergeRange);
      }
    }
    return this;
  }

  Set<String> getKeys() {
    return filesByKey.keySet();
  }

  /** Tells whether one file is known to have both keys. */
  boolean haveCommonFile(String key, String otherKey) {
    FileRange files = filesByKey.get(key);
    FileRange other = filesByKey.get(otherKey);
    return files != null
        && other != null
        && (files.hasEndpoint(other.first()) || files.hasEndpoint(other.last()));
  }
}
