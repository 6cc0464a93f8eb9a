package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.StringTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sorted union of sorted key tables. It compares their bytes, and decodes no string.
 *
 * @param slots for each table, the ascending index in {@code keys} of each of its keys
 */
record KeyUnion(StringTable keys, List<int[]> slots) {
  static KeyUnion of(List<StringTable> tables) {
    if (tables.size() <= 1) {
      StringTable table = tables.isEmpty() ? StringTable.encode(new String[0]) : tables.getFirst();
      return new KeyUnion(table, tables.isEmpty() ? List.of() : List.of(listIndexes(table.size())));
    }
    KeyUnion left = of(tables.subList(0, tables.size() / 2));
    KeyUnion right = of(tables.subList(tables.size() / 2, tables.size()));
    List<int[]> slots = new ArrayList<>(left.slots);
    slots.addAll(right.slots);
    if (left.keys.hasSameStrings(right.keys)) {
      return new KeyUnion(left.keys, slots);
    }
    int[] leftSlots = new int[left.keys.size()];
    int[] rightSlots = new int[right.keys.size()];
    StringTable keys = left.keys.mergeSorted(right.keys, leftSlots, rightSlots);
    for (int index = 0; index < slots.size(); index++) {
      int[] mergedSlots = index < left.slots.size() ? leftSlots : rightSlots;
      int[] tableSlots = slots.get(index);
      for (int key = 0; key < tableSlots.length; key++) {
        tableSlots[key] = mergedSlots[tableSlots[key]];
      }
    }
    return new KeyUnion(keys, slots);
  }

  private static int[] listIndexes(int count) {
    int[] indexes = new int[count];
    Arrays.setAll(indexes, index -> index);
    return indexes;
  }
}
