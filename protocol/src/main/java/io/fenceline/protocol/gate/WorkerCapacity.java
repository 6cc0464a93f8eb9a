package io.fenceline.protocol.gate;

import java.util.Set;

/**
 * What a worker offers to the scheduler.
 *
 * @param slotCount the number of range and roll-up tasks that it runs at once
 * @param memoryBytes the limit of the sum of its tasks' and streams' memory estimates
 */
public record WorkerCapacity(int slotCount, long memoryBytes, Set<Integer> kernelVersions) {
  /** The further slots of each worker, for retries, hedges and short runs that have no slot. */
  public static final int RESERVED_SLOT_COUNT = 1;
}
