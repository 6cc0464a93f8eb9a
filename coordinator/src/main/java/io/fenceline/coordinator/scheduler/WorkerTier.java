package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.WorkerCapacity;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Available workers, ordered by load and with the sums of their slots, so that no dispatch has to
 * visit all of them. Not thread-safe.
 */
final class WorkerTier {
  /** A worker's state at its last change. */
  record Entry(
      WorkerState worker, double load, int slotCount, int freeSlotCount, int rollUpCount) {}

  private static final Comparator<Entry> LOAD_ORDER =
      Comparator.comparingDouble(Entry::load).thenComparingLong(entry -> entry.worker().sequence);

  private final Map<WorkerState, Entry> entries = new LinkedHashMap<>();
  private final SortedIndex<WorkerState, Entry> withFreeSlot = new SortedIndex<>(LOAD_ORDER);
  private final SortedIndex<WorkerState, Entry> withReservedSlot = new SortedIndex<>(LOAD_ORDER);
  private int slotCount;
  private int freeSlotCount;
  private int rollUpCount;

  /** Adds {@code worker}, or records its change. */
  void putWorker(WorkerState worker) {
    int freeCount = worker.getCapacity().slotCount() - worker.getUsedSlotCount();
    var entry =
        new Entry(
            worker,
            worker.getLoad(),
            worker.getCapacity().slotCount(),
            Math.max(0, freeCount),
            worker.getRollUpCount());
    Entry oldEntry = entries.put(worker, entry);
    if (entry.equals(oldEntry)) {
      return;
    }
    if (oldEntry != null) {
      addSlots(oldEntry, -1);
    }
    addSlots(entry, 1);
    withFreeSlot.setEntry(worker, freeCount > 0 ? entry : null);
    withReservedSlot.setEntry(
        worker, freeCount + WorkerCapacity.RESERVED_SLOT_COUNT > 0 ? entry : null);
  }

  void removeWorker(WorkerState worker) {
    Entry entry = entries.remove(worker);
    if (entry != null) {
      addSlots(entry, -1);
      withFreeSlot.setEntry(worker, null);
      withReservedSlot.setEntry(worker, null);
    }
  }

  /** Returns a view. */
  Collection<WorkerState> listWorkers() {
    return entries.keySet();
  }

  /** Returns the workers that have a slot for a task, least loaded first. */
  Collection<Entry> listCandidates(boolean usesReservedSlot) {
    return (usesReservedSlot ? withReservedSlot : withFreeSlot).listEntries();
  }

  /** Counts the workers that have a free slot, ordinary or reserved. */
  int countUsableWorkers() {
    return withReservedSlot.listEntries().size();
  }

  int getSlotCount() {
    return slotCount;
  }

  int getFreeSlotCount() {
    return freeSlotCount;
  }

  int getRollUpCount() {
    return rollUpCount;
  }

  private void addSlots(Entry entry, int sign) {
    slotCount += sign * entry.slotCount();
    freeSlotCount += sign * entry.freeSlotCount();
    rollUpCount += sign * entry.rollUpCount();
  }
}
