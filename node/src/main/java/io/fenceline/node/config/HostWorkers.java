package io.fenceline.node.config;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.WorkerCapacity;

/**
 * The workers of one host. Only the active ones divide its cores and memory, so a host with many
 * workers computes like one with few large ones. An idle JVM does not use its heap.
 *
 * @param activeCount as many as the scheduler needs to cover the host's cores
 * @param maxCount the most that may have work at once
 */
public record HostWorkers(int count, int activeCount, int maxCount) {
  /** The cores of a worker that has spares. Fewer and larger workers compile less code. */
  private static final int CORES_PER_ACTIVE_WORKER = 8;

  /** Describes the host of {@code worker}, which has {@code coreCount} cores. */
  public static HostWorkers of(Topology topology, NodeSpec worker, int coreCount) {
    int count = topology.countHostPeers(worker);
    long hostCount =
        topology.listNodes(NodeRole.WORKER).stream()
            .map(node -> node.address().host())
            .distinct()
            .count();
    boolean hasFixedHeap = topology.workerHeapMegabytes() != null;
    int defaultSlotCount =
        hasFixedHeap || count * WorkerSize.MIN_DEFAULT_SLOT_COUNT <= coreCount
            ? WorkerSize.MIN_DEFAULT_SLOT_COUNT
            : CORES_PER_ACTIVE_WORKER;
    int activeCount =
        Math.min(
            count,
            Math.max(
                WorkerCapacity.Host.getMinActiveWorkerCount((int) hostCount),
                Math.ceilDiv(
                    coreCount, requireNonNullElse(topology.slotCount(), defaultSlotCount))));
    return new HostWorkers(
        count,
        activeCount,
        hasFixedHeap || activeCount == count ? Integer.MAX_VALUE : activeCount + 1);
  }

  public boolean hasSpares() {
    return activeCount < count;
  }
}
