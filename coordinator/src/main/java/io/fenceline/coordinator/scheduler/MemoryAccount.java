package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.FlowDescriptor;

/** The memory that the estimates of one worker's tasks, streams and standbys take. */
final class MemoryAccount {
  long capacityBytes;

  private long usedBytes;
  private long standbyBytes;
  private long slotBytes;
  private long mediumBytes;
  private long longBytes;

  /** {@code count} is 1 to add {@code placement}, and -1 to remove it. */
  void addPlacement(Placement placement, int count) {
    long bytes = count * placement.getMemoryBytes();
    usedBytes += bytes;
    if (placement.usesSlot()) {
      slotBytes += bytes;
      mediumBytes += placement.slotClass == SlotClass.MEDIUM ? bytes : 0;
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

  /**
   * Returns the memory that a worker's pool grants short tasks even if longer ones hold the rest.
   */
  long getShortPartBytes() {
    return Math.min(getIdleBytes() / 2, capacityBytes / 4);
  }

  boolean fitsShortPart(FlowDescriptor flow) {
    return slotBytes - mediumBytes - longBytes + flow.cost().memoryBytes() <= getShortPartBytes();
  }

  /**
   * Returns whether a further task would leave a quarter of the tasks' memory to short tasks, and
   * another to medium ones while there are any. The first task of a class may take it all.
   */
  boolean leavesShorterTasksMemory(FlowDescriptor flow, SlotClass slotClass) {
    long bytes = flow.cost().memoryBytes();
    long quarterBytes = getMaxTaskBytes() / 4;
    boolean leavesShortPart = mediumBytes + longBytes + bytes <= 3 * quarterBytes;
    boolean leavesMediumPart = mediumBytes == 0 || longBytes + bytes <= 2 * quarterBytes;
    return switch (slotClass) {
      case SHORT -> true;
      case MEDIUM -> mediumBytes == 0 || leavesShortPart;
      case LONG -> longBytes == 0 || (leavesShortPart && leavesMediumPart);
    };
  }
}
