package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.RunSpec;

/**
 * A range of the CPU time that runs need. A worker has its number of slots once for each class, so
 * a task never waits for the slot of a much larger run. The worker gives its cores to the smallest.
 */
enum SlotClass {
  SHORT,
  MEDIUM,
  LONG;

  /**
   * Returns a worker's further slots, for retries and hedges. Short tasks often hold their slots
   * without computing, so these also give each new short run its share at once.
   */
  int countReservedSlots(int slotCount) {
    return this == SHORT ? slotCount : 1;
  }

  static SlotClass ofWork(double workNanos) {
    if (workNanos <= RunSpec.MAX_SHORT_RUN_NANOS) {
      return SHORT;
    }
    return workNanos <= RunSpec.MAX_MEDIUM_RUN_NANOS ? MEDIUM : LONG;
  }
}
