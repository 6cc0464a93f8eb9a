package io.fenceline.engine.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * A set of slots whose operations cost its size, not the width of a row. Past {@link
 * Selection#getMaxSparseCount} it becomes the set of all slots. Not thread-safe.
 */
final class SlotSet {
  /** A set of at most this size is searched, which saves the cache misses of its bits. */
  private static final int MAX_UNINDEXED_COUNT = 8;

  private final Selection selection;
  private long[] words = {};
  private int[] slots = {};
  private int count;
  private boolean isFull;

  /** Whether {@link #words} has a bit for each slot. Otherwise it has none. */
  private boolean isIndexed;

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
      ensureCapacity(1);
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
    if (!isFull && count == 0 && !isIndexed) {
      // Most sets are only copied on, and never need their bits.
      slots = IntArrays.grow(slots, addedCount + 1, 0);
      System.arraycopy(added, 0, slots, 0, addedCount);
      count = addedCount;
    } else if (!isFull && addedCount > 0) {
      ensureCapacity(addedCount);
      int end = count;
      for (int index = 0; index < addedCount; index++) {
        end += insertSlot(added[index], end);
      }
      count = end;
      isFull = count > selection.getMaxSparseCount();
    }
  }

  /** Equals {@link #addSlots}, and is faster if the set has none of them. */
  void addDisjointSlots(int[] added, int addedCount) {
    isFull |= count + addedCount > selection.getMaxSparseCount();
    addSlots(added, addedCount);
  }

  private void ensureCapacity(int addedCount) {
    if (count + addedCount > slots.length) {
      slots = Arrays.copyOf(slots, 2 * count + addedCount + 3);
    }
    if (isIndexed || count + addedCount > MAX_UNINDEXED_COUNT) {
      indexSlots();
    }
  }

  private void indexSlots() {
    if (words.length * Long.SIZE < selection.getWidth()) {
      words = Arrays.copyOf(words, Math.ceilDiv(selection.getWidth(), Long.SIZE));
    }
    for (int index = 0; !isIndexed && index < count; index++) {
      words[slots[index] >>> 6] |= 1L << slots[index];
    }
    isIndexed = true;
  }

  /** Writes {@code slot} at {@code end} of the list, and returns 1 if it is new and otherwise 0. */
  private int insertSlot(int slot, int end) {
    slots[end] = slot;
    if (!isIndexed) {
      int index = 0;
      while (slots[index] != slot) {
        index++;
      }
      return index == end ? 1 : 0;
    }
    long word = words[slot >>> 6];
    words[slot >>> 6] = word | (1L << slot);
    return (int) (~word >>> slot) & 1;
  }

  void clear() {
    if (isIndexed && count > words.length / 8) {
      Arrays.fill(words, 0);
    } else if (isIndexed) {
      for (int index = 0; index < count; index++) {
        words[slots[index] >>> 6] = 0;
      }
    }
    count = 0;
    isFull = false;
    isIndexed = false;
  }
}
