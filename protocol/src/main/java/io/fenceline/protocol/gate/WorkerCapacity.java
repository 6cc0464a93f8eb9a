package io.fenceline.protocol.gate;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a worker offers to the scheduler.
 *
 * @param slotCount the number of range and roll-up tasks that it runs at once
 * @param memoryBytes the limit of the sum of its tasks' memory estimates, and of its streams'
 * @param host null if it shares its cores with no other worker
 * @param isHostSlow whether a hypervisor takes much of that host's CPU time
 * @param exclusiveBytes the amount by which the two sums together may exceed {@code memoryBytes}
 */
public record WorkerCapacity(
    int slotCount,
    long memoryBytes,
    Set<Integer> kernelVersions,
    @Nullable Host host,
    boolean isHostSlow,
    long exclusiveBytes) {
  /**
   * The cores that a worker shares with the others that report the same {@code name}.
   *
   * @param maxSlotCount the most slots that this worker takes while those others are unavailable
   * @param maxWorkerCount the most workers whose heaps fit the host's memory
   */
  public record Host(String name, int coreCount, int maxSlotCount, int maxWorkerCount) {
    /** A hedge or a retry needs a second worker that has compiled its code, on any host. */
    public static int getMinActiveWorkerCount(int hostCount) {
      return hostCount > 1 ? 1 : 2;
    }
  }

  public WorkerCapacity(int slotCount, long memoryBytes, Set<Integer> kernelVersions) {
    this(slotCount, memoryBytes, kernelVersions, null, false, 0);
  }
}
