package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.MemoryShares;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.SchedulerRequest.LiveMemory;
import io.fenceline.protocol.gate.WorkerCapacity;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the estimates of one worker's tasks, streams and standbys take. Its limits are
 * those of the worker's pool, so that a task neither waits there nor is held back without need.
 */
final class MemoryAccount {
  /** The limit of the tasks, and that of the streams and standbys. */
  private long capacityBytes;

  /** The limit of all together. */
  private long poolBytes;

  private long streamBytes;

  /** What the live feed has reserved, and the part of that which a stream can evict. */
  private long feedBytes;

  private long cacheBytes;
  private final Map<RunId, Long> standbyBytesByRunId = new LinkedHashMap<>();
  private long standbyBytes;
  private long slotBytes;
  private long mediumBytes;
  private long longBytes;

  /** Without {@code live}, the capacity already lacks the live feed's memory. */
  void setCapacity(WorkerCapacity capacity, @Nullable LiveMemory live) {
    capacityBytes = live == null ? capacity.memoryBytes() : live.limitBytes();
    poolBytes = capacityBytes + capacity.exclusiveBytes();
    feedBytes = live == null ? 0 : live.feedBytes();
    cacheBytes = live == null ? 0 : live.cacheBytes();
  }

  /** Returns the most that one task or stream can have. */
  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the memory that the live feed leaves to streams and standbys. */
  long getStreamCapacityBytes() {
    return capacityBytes - feedBytes;
  }

  /** {@code count} is 1 to add {@code placement}, and -1 to remove it. */
  void addPlacement(Placement placement, int count) {
    long bytes = count * placement.getMemoryBytes();
    if (placement.usesSlot()) {
      slotBytes += bytes;
      mediumBytes += placement.slotClass == SlotClass.MEDIUM ? bytes : 0;
      longBytes += placement.slotClass == SlotClass.LONG ? bytes : 0;
    } else {
      streamBytes += bytes;
    }
  }

  /** Adds, resizes or with {@code bytes} 0 removes a standby. */
  void setStandbyBytes(RunId runId, long bytes) {
    standbyBytes += bytes - standbyBytesByRunId.getOrDefault(runId, 0L);
    standbyBytesByRunId.compute(runId, (_, _) -> bytes == 0 ? null : bytes);
  }

  /** Returns the standby that needs the most memory. There must be one. */
  RunId findLargestStandby() {
    return Collections.max(standbyBytesByRunId.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  boolean hasStandbys() {
    return standbyBytes > 0;
  }

  /** Returns the memory that is free for a stream or standby. */
  long getFreeStreamBytes() {
    return getUsableBytes(true) - cacheBytes - standbyBytes;
  }

  /** Returns the memory that is free for them once the tasks in slots have ended. */
  long getIdleStreamBytes() {
    return getStreamCapacityBytes() - streamBytes - standbyBytes;
  }

  /** Returns the memory that streams leave to a further stream. */
  long getMaxStreamBytes() {
    return getStreamCapacityBytes() + cacheBytes - streamBytes;
  }

  /** Returns the memory that streams leave to tasks. */
  long getMaxTaskBytes() {
    return computeLimitBeside(feedBytes + streamBytes);
  }

  /** Returns the memory that streams and standbys leave to tasks. */
  long getIdleTaskBytes() {
    return computeLimitBeside(feedBytes + streamBytes + standbyBytes);
  }

  long getFreeTaskBytes() {
    return getIdleTaskBytes() - slotBytes;
  }

  /** Returns the memory that is free for a stream, or for a task, once the standbys are evicted. */
  long getUsableBytes(boolean isStream) {
    return isStream
        ? computeLimitBeside(slotBytes) - (feedBytes - cacheBytes) - streamBytes
        : getMaxTaskBytes() - slotBytes;
  }

  /** The memory of standbys counts only for a task that would never fit beside them. */
  boolean fitsTask(FlowDescriptor flow) {
    long bytes = flow.cost().memoryBytes();
    return bytes <= (bytes > getIdleTaskBytes() ? getUsableBytes(false) : getFreeTaskBytes());
  }

  /**
   * Returns the memory that a worker's pool grants short tasks even if longer ones hold the rest.
   */
  long getShortPartBytes() {
    return MemoryShares.computeShortPart(getIdleTaskBytes(), poolBytes);
  }

  boolean fitsShortPart(FlowDescriptor flow) {
    return slotBytes - mediumBytes - longBytes + flow.cost().memoryBytes() <= getShortPartBytes();
  }

  /**
   * Returns whether a further task would stay within the share of its class. The first task of a
   * class may take all the memory.
   */
  boolean leavesShorterTasksMemory(FlowDescriptor flow, SlotClass slotClass) {
    long bytes = flow.cost().memoryBytes();
    long researchBytes = getIdleTaskBytes();
    return switch (slotClass) {
      case SHORT -> true;
      case MEDIUM ->
          mediumBytes == 0
              || mediumBytes + longBytes + bytes
                  <= MemoryShares.computeMediumLimit(researchBytes, poolBytes);
      case LONG ->
          longBytes == 0
              || mediumBytes + longBytes + bytes
                  <= MemoryShares.computeLongLimit(researchBytes, poolBytes);
    };
  }

  private long computeLimitBeside(long otherBytes) {
    return Math.min(capacityBytes, poolBytes - otherBytes);
  }
}
