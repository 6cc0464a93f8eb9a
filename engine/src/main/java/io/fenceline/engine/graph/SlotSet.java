package io.fenceline.engine.graph;

import java.util.Arrays;

/**
 * A set of slots whose operations cost its size, not the width of a row. Past {@link
 * Selection#getMaxSparseCount} it becomes the set of all slots. Not thread-safe.
 */
final class SlotSet {
  private final Selection selection;
  private long[] words = {};
  private int[] slots = {};
  private int count;
  private boolean isFull;

  SlotSet(Selection selection) {
    this.selection = selection;
  }

  boolean isFull() {
    return isFull;
  }

  boolean isEmpty() {
    return count == 0 && !isFull;
  }

  int getCount() {
    return isFull ? selection.getWidth() : count;
  }

  /** The slots are in no particular order. */
  int getSlot(int index) {
    return isFull ? index : slots[index];
  }

  /** Copies the slots of a set that is not full. */
  void copySlots(int[] target) {
    System.arraycopy(slots, 0, target, 0, count);
  }

  private boolean hasSlot(int slot) {
    return isFull || (slot >>> 6 < words.length && (words[slot >>> 6] & (1L << slot)) != 0);
  }

  void addAllSlots() {
    isFull = true;
  }

  void addSlot(int slot) {
    if (hasSlot(slot)) {
      return;
    }
    if (count >= selection.getMaxSparseCount()) {
      isFull = true;
      return;
    }
    int wordIndex = slot >>> 6;
    if (wordIndex >= words.length) {
      words = Arrays.copyOf(words, Math.ceilDiv(selection.getWidth(), Long.SIZE));
    }
    words[wordIndex] |= 1L << slot;
    if (count == slots.length) {
      slots = Arrays.copyOf(slots, 2 * count + 4);
    }
    slots[count++] = slot;
  }

  void addSlots(SlotSet other) {
    isFull |= other.isFull;
    for (int index = 0; index < other.count && !isFull; index++) {
      addSlot(other.slots[index]);
    }
  }

  void clear() {
    for (int index = 0; index < count; index++) {
      words[slots[index] >>> 6] = 0;
    }
    count = 0;
    isFull = false;
  }
}
