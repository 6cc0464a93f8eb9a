package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.KeyInterner;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns a folder's slots to keys in order of first use. Not thread-safe. */
final class FolderKeys {
  private final StringDictionary keys = new StringDictionary();
  private final KeyInterner interner = new KeyInterner(keys);
  private int[] allSlots = {};

  int getSlotCount() {
    return keys.size();
  }

  String[] listKeys() {
    return keys.toArray();
  }

  /** Returns the slot of each key of {@code table}. */
  int[] resolveSlots(StringTable table) {
    int[] slots = new int[table.size()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = interner.internKey(table, index);
    }
    return slots;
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

  /** Returns a supplier of the current slots of {@code includedKeys}, which is null for all. */
  Supplier<int[]> createSlotList(@Nullable Collection<String> includedKeys) {
    if (includedKeys == null) {
      return this::listAllSlots;
    }
    int[] slots = includedKeys.stream().mapToInt(keys::intern).toArray();
    return () -> slots;
  }

  private int[] listAllSlots() {
    if (allSlots.length != keys.size()) {
      allSlots = IntStream.range(0, keys.size()).toArray();
    }
    return allSlots;
  }
}
