package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Assigns a shard's slots to keys in order of first use. Not thread-safe. */
final class ShardKeys {
  private final StringDictionary keys = new StringDictionary();

  /** Resolves a short key without creating a string or following a pointer. */
  private final Long2IntOpenHashMap slotsByPackedKey = new Long2IntOpenHashMap();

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
    if (packedKey == StringTable.TOO_LONG_TO_PACK) {
      String key = table.getString(index);
      return isOwned(key.hashCode()) ? keys.intern(key) : -1;
    }
    if (!isOwned(packedKey)) {
      return -1;
    }
    int slot = slotsByPackedKey.getOrDefault(packedKey, -1);
    if (slot < 0) {
      slot = keys.intern(table.getString(index));
      slotsByPackedKey.put(packedKey, slot);
    }
    return slot;
  }

  private boolean isOwned(long keyBits) {
    return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(keyBits), shardCount) == shardIndex;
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
