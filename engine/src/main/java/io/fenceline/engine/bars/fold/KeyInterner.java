package io.fenceline.engine.bars.fold;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Interns stored keys, a short one without creating its string again. Not thread-safe. */
public final class KeyInterner {
  private final StringDictionary dictionary;
  private final Long2IntOpenHashMap codesByPackedKey = new Long2IntOpenHashMap();

  public KeyInterner(StringDictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** Returns the dictionary's code for a table's key. */
  public int internKey(StringTable table, int index) {
    long packedKey = table.packString(index);
    int code = codesByPackedKey.getOrDefault(packedKey, -1);
    if (code < 0) {
      code = dictionary.intern(table.getString(index));
      if (packedKey != StringTable.TOO_LONG_TO_PACK) {
        codesByPackedKey.put(packedKey, code);
      }
    }
    return code;
  }
}
