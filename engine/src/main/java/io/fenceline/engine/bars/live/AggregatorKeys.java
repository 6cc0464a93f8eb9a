package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.KeyInterner;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns slots to the keys of a partition, in order of first use. Successive aggregators of the
 * partition share it, so that their updates agree. Thread-safe.
 */
public final class AggregatorKeys {
  static final int NO_SLOT = -1;

  private final KeyPartition partition;
  private final StringDictionary allKeys = new StringDictionary();
  private final KeyInterner interner = new KeyInterner(allKeys);
  private final IntArrayList slotsByCode = new IntArrayList();
  private final List<String> keys = new ArrayList<>();
  private String[] snapshot = {};

  public AggregatorKeys(KeyPartition partition) {
    this.partition = partition;
  }

  /** Returns the keys by slot, in an array that is shared and must not be modified. */
  public synchronized String[] listKeys() {
    if (snapshot.length != keys.size()) {
      snapshot = keys.toArray(String[]::new);
    }
    return snapshot;
  }

  /** Returns the slot of {@code key}, or {@link #NO_SLOT} outside the partition. */
  public synchronized int resolveSlot(String key) {
    return getSlot(allKeys.intern(key));
  }

  public synchronized int getSlotCount() {
    return keys.size();
  }

  /** Returns {@link #resolveSlot} for each key of {@code table}. */
  synchronized int[] resolveSlots(StringTable table) {
    int[] slots = new int[table.size()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = getSlot(interner.internKey(table, index));
    }
    return slots;
  }

  /** Assigns slots to {@code includedKeys}, which is null for all keys, and selects them. */
  synchronized KeySelection selectKeys(@Nullable Collection<String> includedKeys) {
    if (includedKeys == null) {
      return KeySelection.ALL;
    }
    var slots = new BitSet();
    includedKeys.stream().mapToInt(this::resolveSlot).filter(slot -> slot >= 0).forEach(slots::set);
    return new KeySelection(slots);
  }

  private int getSlot(int code) {
    if (code == slotsByCode.size()) {
      String key = allKeys.getString(code);
      boolean isIncluded = partition.contains(key);
      slotsByCode.add(isIncluded ? keys.size() : NO_SLOT);
      if (isIncluded) {
        keys.add(key);
      }
    }
    return slotsByCode.getInt(code);
  }
}
