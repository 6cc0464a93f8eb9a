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
  void copySlots(int[] target, int offset) {
    System.arraycopy(slots, 0, target, offset, count);
  }

  void addAllSlots() {
    isFull = true;
  }

  void addSlot(int slot) {
    if (!isFull) {
      if (count == slots.length || slot >>> 6 >= words.length) {
        ensureCapacity(1);
      }
      count += insertSlot(slot, count);
      isFull = count > selection.getMaxSparseCount();
    }
  }

  void addSlots(SlotSet other) {
    isFull |= other.isFull;
    addSlots(other.slots, other.count);
  }

  /** Adds the first {@code addedCount} elements of {@code added}, which are distinct. */
  void addSlots(int[] added, int addedCount) {
    isFull |= addedCount > selection.getMaxSparseCount();
    if (!isFull) {
      ensureCapacity(addedCount);
      int end = count;
      for (int index = 0; index < addedCount; index++) {
        end += insertSlot(added[index], end);
      }
      count = end;
      isFull = count > selection.getMaxSparseCount();
    }
  }

  private void ensureCapacity(int addedCount) {
    if (count + addedCount > slots.length) {
      slots = Arrays.copyOf(slots, 2 * count + addedCount + 3);
    }
    if (words.length * Long.SIZE < selection.getWidth()) {
      words = Arrays.copyOf(words, Math.ceilDiv(selection.getWidth(), Long.SIZE));
    }
  }

  /** Writes {@code slot} at {@code end} of the list, and returns 1 if it is new and otherwise 0. */
  private int insertSlot(int slot, int end) {
    long word = words[slot >>> 6];
    words[slot >>> 6] = word | (1L << slot);
    slots[end] = slot;
    return (int) (~word >>> slot) & 1;
  }

  void clear() {
    if (count > words.length / 8) {
      Arrays.fill(words, 0);
    } else {
      for (int index = 0; index < count; index++) {
        words[slots[index] >>> 6] = 0;
      }
    }
    count = 0;
    isFull = false;
  }
}
