package io.fenceline.engine.graph;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.engine.bars.BarSource;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The order of a source's keys, and the width of the evaluator's rows.
 *
 * <p>Invariant: the width exceeds the key count. The spare slots are evaluated as keys without
 * records, so a key that appears later finds its history in its slot. Not thread-safe.
 */
final class KeySlots {
  private final BarSource source;
  private int[] sortedSlots = {};
  private int width;

  KeySlots(BarSource source) {
    this.source = source;
  }

  /** Takes over the keys that the source has added. */
  void updateKeys() {
    int keyCount = source.getKeyCount();
    if (keyCount >= width) {
      width = keyCount + 1 + width / 8;
    }
    if (keyCount > sortedSlots.length) {
      int oldCount = sortedSlots.length;
      sortedSlots = Arrays.copyOf(sortedSlots, keyCount);
      for (int slot = oldCount; slot < keyCount; slot++) {
        sortedSlots[slot] = slot;
      }
      // The sort is linear in the part that is already in order.
      IntArrays.mergeSort(sortedSlots, this::compareSlots);
    }
  }

  int compareSlots(int left, int right) {
    return KeyOrder.compare(source.getKey(left), source.getKey(right));
  }

  int getWidth() {
    return width;
  }

  /** Returns the slots of all keys, in key order. */
  int[] getSortedSlots() {
    return sortedSlots;
  }
}
