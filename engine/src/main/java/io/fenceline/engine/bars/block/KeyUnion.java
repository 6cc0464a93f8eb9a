package io.fenceline.engine.bars.block;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.KeyInterner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sorted union of sorted key tables.
 *
 * @param slots for each table, the ascending index in {@code keys} of each of its keys
 */
record KeyUnion(StringTable keys, List<int[]> slots) {

  static KeyUnion of(List<StringTable> tables) {
    // Consecutive tables are usually equal, and then no string is decoded.
    List<StringTable> distinctTables = new ArrayList<>();
    int[] distinctIndexes = new int[tables.size()];
    for (int index = 0; index < tables.size(); index++) {
      if (index == 0 || !tables.get(index).hasSameStrings(distinctTables.getLast())) {
        distinctTables.add(tables.get(index));
      }
      distinctIndexes[index] = distinctTables.size() - 1;
    }
    KeyUnion union = mergeTables(distinctTables);
    return new KeyUnion(
        union.keys, Arrays.stream(distinctIndexes).mapToObj(union.slots::get).toList());
  }

  private static KeyUnion mergeTables(List<StringTable> tables) {
    if (tables.size() == 1) {
      StringTable table = tables.getFirst();
      return new KeyUnion(table, List.of(IntStream.range(0, table.size()).toArray()));
    }
    var dictionary = new StringDictionary();
    var interner = new KeyInterner(dictionary);
    List<int[]> slots = new ArrayList<>();
    for (StringTable table : tables) {
      int[] codes = new int[table.size()];
      Arrays.setAll(codes, index -> interner.internKey(table, index));
      slots.add(codes);
    }
    String[] keys = dictionary.toArray();
    Arrays.sort(keys, KeyOrder::compare);
    int[] slotOfCode = new int[keys.length];
    for (int slot = 0; slot < keys.length; slot++) {
      slotOfCode[dictionary.findCode(keys[slot])] = slot;
    }
    slots.forEach(codes -> Arrays.setAll(codes, index -> slotOfCode[codes[index]]));
    return new KeyUnion(StringTable.encode(keys), slots);
  }
}
