package io.fenceline.engine.bars.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.StringTable;
import java.lang.foreign.MemorySegment;

/** A block's keys, with the hash of their table, so that equal tables need no comparison. */
record BlockKeys(StringTable table, ContentHash hash) {
  static BlockKeys of(StringTable table) {
    if (table.size() > BarBlock.MAX_KEY_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "keyCount=%d exceeds the limit of %d".formatted(table.size(), BarBlock.MAX_KEY_COUNT));
    }
    return new BlockKeys(table, ContentHash.of(table.memory().toArray(JAVA_BYTE)));
  }

  /** Returns a verified copy on the heap, because another process can change a mapped block. */
  StringTable copyTable() {
    byte[] bytes = table.memory().toArray(JAVA_BYTE);
    if (!ContentHash.of(bytes).equals(hash)) {
      throw new FencelineException(
          ErrorCode.BLOB_UNAVAILABLE, "The keys of a cached block differ from their hash " + hash);
    }
    return new StringTable(MemorySegment.ofArray(bytes));
  }
}
