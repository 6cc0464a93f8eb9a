package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Assigns a folder's slots to keys in order of first use. Not thread-safe. */
final class KeySlots {
  private final StringDictionary keys = new StringDictionary();

  /** Resolves a short key without creating a string or following a pointer. */
  private final Long2IntOpenHashMap slotsByPackedKey = new Long2IntOpenHashMap();

  int getSlotCount() {
    return keys.size();
  }

  String[] listKeys() {
    return keys.toArray();
  }

  int resolveSlot(StringTable table, int index) {
    long packedKey = table.packString(index);
    int slot = slotsByPackedKey.getOrDefault(packedKey, -1);
    if (slot < 0) {
      slot = keys.intern(table.getString(index));
      if (packedKey != StringTable.TOO_LONG_TO_PACK) {
        slotsByPackedKey.put(packedKey, slot);
      }
    }
    return slot;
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
