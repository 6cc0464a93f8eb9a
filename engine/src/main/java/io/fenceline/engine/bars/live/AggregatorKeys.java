package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.KeyInterner;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Assigns an aggregator's slots to keys in order of first use. Thread-safe. */
final class AggregatorKeys {
  private final StringDictionary keys = new StringDictionary();
  private final KeyInterner interner = new KeyInterner(keys);
  private String[] snapshot = {};

  synchronized int getSlotCount() {
    return keys.size();
  }

  /** Returns the keys by slot, in an array that is shared and must not be modified. */
  synchronized String[] listKeys() {
    if (snapshot.length != keys.size()) {
      snapshot = keys.toArray();
    }
    return snapshot;
  }

  /** Returns the slot of each key of {@code table}. */
  synchronized int[] resolveSlots(StringTable table) {
    int[] slots = new int[table.size()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = interner.internKey(table, index);
    }
    return slots;
  }

  /** Assigns slots to {@code includedKeys}, which is null for all keys, and selects them. */
  synchronized KeySelection selectKeys(@Nullable Collection<String> includedKeys) {
    if (includedKeys == null) {
      return KeySelection.ALL;
    }
    var slots = new BitSet();
    includedKeys.forEach(key -> slots.set(keys.intern(key)));
    return new KeySelection(slots);
  }
}
