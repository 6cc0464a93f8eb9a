package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Available workers, ordered by load and with the sums of their slots, so that no dispatch has to
 * visit all of them. Not thread-safe.
 */
final class WorkerTier {
  /** A worker's state at its last change. */
  record Entry(
      WorkerState worker, double load, int slotCount, IntList usedSlotCounts, int rollUpCount) {
    @SuppressWarnings("EnumOrdinal") // The ordinals are not stored.
    int countFreeSlots(SlotClass slotClass) {
      return slotCount - usedSlotCounts.getInt(slotClass.ordinal());
    }
  }

  private record Availability(SlotClass slotClass, boolean usesReservedSlot) {
    boolean holdsFor(Entry entry) {
      return entry.countFreeSlots(slotClass)
              + (usesReservedSlot ? slotClass.countReservedSlots(entry.slotCount()) : 0)
          > 0;
    }
  }

  private static final Comparator<Entry> LOAD_ORDER =
      Comparator.comparingDouble(Entry::load).thenComparingLong(entry -> entry.worker().sequence);

  private final Map<WorkerState, Entry> entries = new LinkedHashMap<>();
  private final Map<Availability, SortedIndex<WorkerState, Entry>> indexes = new HashMap<>();
  private final SlotCounts freeSlots = new SlotCounts();
  private int slotCount;
  private int rollUpCount;

  WorkerTier() {
    for (SlotClass slotClass : SlotClass.values()) {
      indexes.put(new Availability(slotClass, false), new SortedIndex<>(LOAD_ORDER));
      indexes.put(new Availability(slotClass, true), new SortedIndex<>(LOAD_ORDER));
    }
  }

  /** Adds {@code worker}, or records its change. */
  void putWorker(WorkerState worker) {

    var entry =
        new Entry(
            worker,
            worker.getLoad(),
            worker.getSlotCount(),
            worker.usedSlots.toList(),
            worker.getRollUpCount());
    Entry oldEntry = entries.put(worker, entry);
    if (entry.equals(oldEntry)) {
      return;
    }
    if (oldEntry != null) {
      addSlots(oldEntry, -1);
    }
    addSlots(entry, 1);
    indexes.forEach((availability, index) ->
        index.setEntry(worker, availability.holdsFor(entry) ? entry : null));
  }

  void removeWorker(WorkerState worker) {
    Entry entry = entries.remove(worker);
    if (entry != null) {
      addSlots(entry, -1);
      indexes.values().forEach(index -> index.setEntry(worker, null));
    }
  }

  /** Returns a view. */
  Collection<WorkerState> listWorkers() {
    return entries.keySet();
  }

  /** Returns the workers that have a slot for a task, least loaded first. */
  Collection<Entry> listCandidates(SlotClass slotClass, boolean usesReservedSlot) {
    return requireNonNull(indexes.get(new Availability(slotClass, usesReservedSlot))).listEntries();
  }

  int getSlotCount() {
    return slotCount;
  }

  int getFreeSlotCount(SlotClass slotClass) {
    return freeSlots.getCount(slotClass);
  }

  int getRollUpCount() {
    return rollUpCount;
  }

  private void addSlots(Entry entry, int sign) {
    slotCount += sign * entry.slotCount();
    for (SlotClass slotClass : SlotClass.values()) {
      freeSlots.addSlots(slotClass, sign * Math.max(0, entry.countFreeSlots(slotClass)));
    }
    rollUpCount += sign * entry.rollUpCount();
  }
}
