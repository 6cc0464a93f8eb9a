package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.StringTable;
import io.fenceline.flow.plan.Input;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the keys that a scan's blocks list: those of its bucket and its input. It compares
 * hashes, so it can also select a few others. Immutable.
 */
final class KeyFilter {
  private final KeyBucket bucket;
  private final @Nullable IntSet hashes;

  KeyFilter(Input input, KeyBucket bucket) {
    this.bucket = bucket;
    if (input.keys() == null) {
      hashes = null;
    } else {
      StringTable keys = StringTable.encode(input.keys().toArray(String[]::new));
      hashes = new IntOpenHashSet(keys.size());
      for (int key = 0; key < keys.size(); key++) {
        hashes.add(keys.hashString(key));
      }
    }
  }

  /** Returns the union of the selected keys. The others have {@link SlotMap#NO_SLOT}. */
  KeyUnion computeUnion(List<StringTable> tables) {
    if (hashes == null && bucket.count() == 1) {
      return KeyUnion.of(tables);
    }
    List<int[]> selections = new ArrayList<>();
    List<StringTable> selectedTables = new ArrayList<>();
    for (int index = 0; index < tables.size(); index++) {
      StringTable table = tables.get(index);
      boolean isRepeated = index > 0 && table.hasSameStrings(tables.get(index - 1));
      selections.add(isRepeated ? selections.getLast() : selectKeys(table));
      selectedTables.add(
          isRepeated ? selectedTables.getLast() : table.selectStrings(selections.getLast()));
    }
    KeyUnion union = KeyUnion.of(selectedTables);
    List<int[]> slots = new ArrayList<>();
    for (int index = 0; index < tables.size(); index++) {
      int[] tableSlots = new int[tables.get(index).size()];
      Arrays.fill(tableSlots, SlotMap.NO_SLOT);
      int[] selection = selections.get(index);
      int[] selectedSlots = union.slots().get(index);
      for (int position = 0; position < selection.length; position++) {
        tableSlots[selection[position]] = selectedSlots[position];
      }
      slots.add(tableSlots);
    }
    return new KeyUnion(union.keys(), slots);
  }

  private int[] selectKeys(StringTable table) {
    var indexes = new IntArrayList();
    for (int key = 0, count = table.size(); key < count; key++) {
      int hash = table.hashString(key);
      if (bucket.containsHash(hash) && (hashes == null || hashes.contains(hash))) {
        indexes.add(key);
      }
    }
    return indexes.toIntArray();
  }
}
