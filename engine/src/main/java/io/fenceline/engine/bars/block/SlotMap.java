package io.fenceline.engine.bars.block;

import java.util.Arrays;

/** Maps the keys of a block to the slots of a source, which may omit some. Immutable. */
final class SlotMap {
  static final int NO_SLOT = -1;

  /** The map of a global column, whose one key is the one element of a row. */
  static final SlotMap GLOBAL = new SlotMap(new int[] {0});

  /** The slot of each key, or {@link #NO_SLOT}. */
  final int[] slotsByKey;

  /** The keys that have a slot, ascending. */
  final int[] keys;

  /** The slots of {@link #keys}, ascending. */
  final int[] slots;

  /** A bit for each of {@link #keys}. */
  final long[] keyWords;

  SlotMap(int[] slotsByKey) {
    this.slotsByKey = slotsByKey;
    keyWords = new long[Math.ceilDiv(slotsByKey.length, Long.SIZE)];
    int[] mappedKeys = new int[slotsByKey.length];
    int count = 0;
    for (int key = 0; key < slotsByKey.length; key++) {
      if (slotsByKey[key] != NO_SLOT) {
        keyWords[key >>> 6] |= 1L << key;
        mappedKeys[count++] = key;
      }
    }
    keys = Arrays.copyOf(mappedKeys, count);
    slots = new int[count];
    Arrays.setAll(slots, index -> slotsByKey[keys[index]]);
  }

  /** Tells whether consecutive keys have consecutive slots. */
  boolean isContiguous() {
    int last = keys.length - 1;
    return last >= 0 && keys[last] - keys[0] == last && slots[last] - slots[0] == last;
  }
}
