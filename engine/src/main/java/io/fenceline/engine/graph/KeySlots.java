package io.fenceline.engine.graph;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.kernel.Lanes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The order of a source's keys, and the width of the evaluator's rows.
 *
 * <p>Invariant: the width exceeds the key count, and is padded. The spare slots are evaluated as
 * keys without records, so a key that appears later finds its history in its slot. Not thread-safe.
 */
final class KeySlots {
  private final BarSource source;
  private int[] sortedSlots = {};

  /** The inverse of {@link #sortedSlots}. */
  private int[] positions = {};

  private int width;
  private boolean isInSlotOrder = true;

  KeySlots(BarSource source) {
    this.source = source;
  }

  /** Takes over the keys that the source has added. */
  void updateKeys() {
    int keyCount = source.getKeyCount();
    if (keyCount >= width) {
      width = roundWidth(keyCount + 1 + width / 8);
    }
    if (keyCount > sortedSlots.length) {
      int oldCount = sortedSlots.length;
      sortedSlots = Arrays.copyOf(sortedSlots, keyCount);
      for (int slot = oldCount; slot < keyCount; slot++) {
        sortedSlots[slot] = slot;
      }
      // The sort is linear in the part that is already in order.
      IntArrays.mergeSort(
          sortedSlots,
          (left, right) -> KeyOrder.compare(source.getKey(left), source.getKey(right)));
      positions = new int[keyCount];
      for (int position = 0; position < keyCount; position++) {
        positions[sortedSlots[position]] = position;
        isInSlotOrder &= sortedSlots[position] == position;
      }
    }
  }

  /** Rounds up by at most 1/8, so that evaluators with similar key counts share pooled rows. */
  private static int roundWidth(int minWidth) {
    int unit = Math.max(1, Integer.highestOneBit(minWidth) / 8);
    return Lanes.padLength(Math.ceilDiv(minWidth - unit / 2, unit) * unit + unit / 2);
  }

  /** Compares two slots by their keys. Spare slots come last. */
  int compareSlots(int left, int right) {
    return Integer.compare(getPosition(left), getPosition(right));
  }

  private int getPosition(int slot) {
    return slot < positions.length ? positions[slot] : slot;
  }

  /** Returns whether the keys ascend with their slots, as in a batch source. */
  boolean isInSlotOrder() {
    return isInSlotOrder;
  }

  int getKeyCount() {
    return sortedSlots.length;
  }

  int getWidth() {
    return width;
  }

  /** Returns the slots of all keys, in key order. */
  int[] getSortedSlots() {
    return sortedSlots;
  }
}
