package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.FlowDescriptor;

/** The memory that the estimates of one worker's tasks, streams and standbys take. */
final class MemoryAccount {
  long capacityBytes;

  private long usedBytes;
  private long standbyBytes;
  private long slotBytes;
  private long longBytes;

  /** {@code count} is 1 to add {@code placement}, and -1 to remove it. */
  void addPlacement(Placement placement, int count) {
    long bytes = count * placement.getMemoryBytes();
    usedBytes += bytes;
    if (placement.usesSlot()) {
      slotBytes += bytes;
      longBytes += placement.slotClass == SlotClass.LONG ? bytes : 0;
    }
  }

  void addStandby(FlowDescriptor flow, int count) {
    usedBytes += count * flow.cost().getStandbyMemoryBytes();
    standbyBytes += count * flow.cost().getStandbyMemoryBytes();
  }

  boolean hasStandbys() {
    return standbyBytes > 0;
  }

  long getFreeBytes() {
    return capacityBytes - usedBytes;
  }

  /** Returns the memory that is free once the standbys are evicted. */
  long getUsableBytes() {
    return getFreeBytes() + standbyBytes;
  }

  /** Returns the memory that is free once the tasks in slots have ended. */
  long getIdleBytes() {
    return getFreeBytes() + slotBytes;
  }

  /** Returns the memory that streams leave. */
  long getMaxTaskBytes() {
    return getUsableBytes() + slotBytes;
  }

  /** Returns whether a further long task would leave short ones a quarter of the tasks' memory. */
  boolean admitsLongTask(FlowDescriptor flow) {
    return longBytes == 0 || longBytes + flow.cost().memoryBytes() <= getMaxTaskBytes() / 4 * 3;
  }
}
