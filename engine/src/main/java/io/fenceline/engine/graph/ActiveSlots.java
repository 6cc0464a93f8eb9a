package io.fenceline.engine.graph;

import java.util.Arrays;

/**
 * The slots that a change in an earlier bar still reaches, during a pass over ascending bars. Not
 * thread-safe.
 */
final class ActiveSlots {
  private static final long INACTIVE = Long.MIN_VALUE;

  private long[] lastBarsBySlot = {};
  private int[] slots = {};
  private int count;
  private boolean isGlobal;
  private long lastFullBar;
  private long lastActiveBar;

  /** Starts a pass over rows of {@code width} slots. */
  void clear(int width) {
    for (; count > 0; count--) {
      lastBarsBySlot[slots[count - 1]] = INACTIVE;
    }
    if (slots.length < width) {
      slots = new int[width];
      lastBarsBySlot = new long[width];
      Arrays.fill(lastBarsBySlot, INACTIVE);
    }
    isGlobal = width == 1;
    lastFullBar = INACTIVE;
    lastActiveBar = INACTIVE;
  }

  /** Keeps {@code added} active through {@code lastBar}, which never decreases in a pass. */
  void addSlots(SlotSet added, long lastBar) {
    lastActiveBar = lastBar;
    // Any key's change reaches a global node.
    if (added.isFull() || isGlobal) {
      lastFullBar = lastBar;
      return;
    }
    for (int index = 0; index < added.getCount(); index++) {
      int slot = added.getSlot(index);
      if (lastBarsBySlot[slot] == INACTIVE) {
        slots[count++] = slot;
      }
      lastBarsBySlot[slot] = lastBar;
    }
  }

  boolean reachesBar(long bar) {
    return bar <= lastActiveBar;
  }

  /** Adds the slots that are active at {@code bar} to {@code target}. */
  void copySlots(long bar, SlotSet target) {
    if (bar <= lastFullBar) {
      target.addAllSlots();
      return;
    }
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      if (lastBarsBySlot[slot] >= bar) {
        slots[keptCount++] = slot;
      } else {
        lastBarsBySlot[slot] = INACTIVE;
      }
    }
    count = keptCount;
    target.addSlots(slots, count);
  }
}
