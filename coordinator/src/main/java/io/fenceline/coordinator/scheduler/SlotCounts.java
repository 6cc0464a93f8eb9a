package io.fenceline.coordinator.scheduler;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** A number of slots of each {@link SlotClass}. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // The ordinals are not stored.
final class SlotCounts {
  private final int[] counts = new int[SlotClass.values().length];

  private int total;

  int getCount(SlotClass slotClass) {
    return counts[slotClass.ordinal()];
  }

  int getTotal() {
    return total;
  }

  int getMaxCount() {
    return Arrays.stream(counts).max().orElseThrow();
  }

  /** Returns a copy of the counts, by the ordinals of their classes. */
  IntList toList() {
    return IntList.of(counts.clone());
  }

  void addSlots(SlotClass slotClass, int count) {
    counts[slotClass.ordinal()] += count;
    total += count;
  }
}
