package io.fenceline.coordinator.scheduler;

/** A number of slots of each {@link SlotClass}. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // The ordinals are not stored.
final class SlotCounts {
  private final int[] counts = new int[SlotClass.values().length];

  int getCount(SlotClass slotClass) {
    return counts[slotClass.ordinal()];
  }

  int getTotal() {
    return getCount(SlotClass.SHORT) + getCount(SlotClass.LONG);
  }

  void addSlots(SlotClass slotClass, int count) {
    counts[slotClass.ordinal()] += count;
  }
}
