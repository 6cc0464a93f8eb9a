package io.fenceline.engine.bars.block;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Maps the keys of a block to the slots of a source, which may omit some. Immutable. */
final class SlotMap {
  static final int NO_SLOT = -1;
  private static final int MIN_MEAN_RUN_LENGTH = 16;

  private static final SlotMap GLOBAL = new SlotMap(new int[] {0});

  /** The slot of each key, or {@link #NO_SLOT}. */
  final int[] slotsByKey;

  /** The keys that have a slot, ascending. */
  final int[] keys;

  /** The slots of {@link #keys}, ascending. */
  final int[] slots;

  /** A bit for each of {@link #keys}. */
  final long[] keyWords;

  /**
   * The indexes in {@link #keys} that start a run of consecutive keys with consecutive slots, and
   * then their count. It is complete only if the map {@link #hasLongRuns}.
   */
  final int[] runStarts;

  SlotMap(int[] slotsByKey) {
    this.slotsByKey = slotsByKey;
    keyWords = new long[Math.ceilDiv(slotsByKey.length, Long.SIZE)];
    int[] mappedKeys = new int[slotsByKey.length];
    int count = 0;
    for (int key = 0; key < slotsByKey.length; key++) {
      int bit = ~slotsByKey[key] >>> 31;
      keyWords[key >>> 6] |= (long) bit << key;
      mappedKeys[count] = key;
      count += bit;
    }
    keys = Arrays.copyOf(mappedKeys, count);
    slots = new int[count];
    for (int index = 0; index < count; index++) {
      slots[index] = slotsByKey[keys[index]];
    }
    var starts = new IntArrayList();
    for (int index = 0; index <= count && starts.size() <= getMaxRunCount() + 1; index++) {
      if (startsRun(index)) {
        starts.add(index);
      }
    }
    runStarts = starts.toIntArray();
  }

  /**
   * Maps a global column's key to the one element of a row. That is its only key, unless the block
   * is of a joint column.
   */
  static SlotMap mapGlobalColumn(StringTable keys, ContentHash nodeHash) {
    if (keys.size() == 1) {
      return GLOBAL;
    }
    int[] slotsByKey = new int[keys.size()];
    Arrays.fill(slotsByKey, NO_SLOT);
    slotsByKey[keys.findIndex(nodeHash.toString())] = 0;
    return new SlotMap(slotsByKey);
  }

  /** Tells whether copying each run is faster than gathering the cells. */
  boolean hasLongRuns() {
    return runStarts.length - 1 <= getMaxRunCount();
  }

  private int getMaxRunCount() {
    return keys.length / MIN_MEAN_RUN_LENGTH;
  }

  private boolean startsRun(int index) {
    return index == 0
        || index == keys.length
        || keys[index] != keys[index - 1] + 1
        || slots[index] != slots[index - 1] + 1;
  }
}
