package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.KeyInterner;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Assigns a shard's slots to keys in order of first use. Not thread-safe. */
final class ShardKeys {
  private final StringDictionary keys = new StringDictionary();
  private final KeyInterner interner = new KeyInterner(keys);
  private final int shardIndex;
  private final int shardCount;

  ShardKeys(int shardIndex, int shardCount) {
    this.shardIndex = shardIndex;
    this.shardCount = shardCount;
  }

  int getSlotCount() {
    return keys.size();
  }

  String[] listKeys() {
    return keys.toArray();
  }

  /** Returns the slot of a table's key, or -1 if the key belongs to another shard. */
  int resolveSlot(StringTable table, int index) {
    long packedKey = table.packString(index);
    long keyBits =
        packedKey == StringTable.TOO_LONG_TO_PACK ? table.getString(index).hashCode() : packedKey;
    long owner = Math.unsignedMultiplyHigh(HashCommon.murmurHash3(keyBits), shardCount);
    return owner == shardIndex ? interner.internKey(table, index) : -1;
  }

  /** Returns a test for the slots of {@code includedKeys}, which is null for all keys. */
  IntPredicate createFilter(@Nullable Collection<String> includedKeys) {
    if (includedKeys == null) {
      return _ -> true;
    }
    var slots = new BitSet();
    includedKeys.forEach(key -> slots.set(keys.intern(key)));
    return slots::get;
  }
}
