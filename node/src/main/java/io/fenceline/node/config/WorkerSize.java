package io.fenceline.node.config;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import io.fenceline.protocol.cluster.NodeRole;
import java.lang.management.ManagementFactory;

/**
 * A worker's share of its host, unless the topology sets it. journal/worker-memory.md has the
 * measurements.
 *
 * @param blockMegabytes the native memory for cached blocks
 */
public record WorkerSize(int slotCount, int heapMegabytes, int blockMegabytes) {
  public static final int MIN_DEFAULT_SLOT_COUNT = 4;
  public static final int MIN_DEFAULT_HEAP_MEGABYTES = 950;

  /** A larger heap would only hold more garbage. */
  private static final int MAX_HEAP_MEGABYTES_PER_SLOT = 1024;

  /** The rest is for the page cache, which holds the segments, and for live lookbacks. */
  private static final int NODE_MEMORY_PERCENT = 75;

  /** Blocks exceed their limit while they are pinned, and until evicted ones are freed. */
  private static final int MAX_BLOCK_RESERVE_MEGABYTES = 1024;

  /** The resident size of a worker that has had no task. */
  private static final int SPARE_MEGABYTES = 160;

  /** Sizes {@code worker}, which runs on this machine and has {@code coreCount} of its cores. */
  public static WorkerSize compute(
      Topology topology, NodeSpec worker, HostWorkers host, int coreCount) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return compute(topology, worker, host, coreCount, system.getTotalMemorySize() >> 20);
  }

  static WorkerSize compute(
      Topology topology, NodeSpec worker, HostWorkers host, int coreCount, long hostMegabytes) {
    int slotCount =
        requireNonNullElse(topology.slotCount(), Math.max(MIN_DEFAULT_SLOT_COUNT, coreCount));
    long otherMegabytes =
        topology.nodes().stream()
                .filter(node -> node.address().host().equals(worker.address().host()))
                .mapToLong(node -> getTypicalMegabytes(node.role()))
                .sum()
            - (host.count() - host.activeCount())
                * (getTypicalMegabytes(NodeRole.WORKER) - SPARE_MEGABYTES);
    // A paused worker keeps its heap, which is half of a share, while a spare replaces it.
    long halfShareCount = 2L * host.activeCount() + (host.hasSpares() ? 1 : 0);
    long share = 2 * (hostMegabytes * NODE_MEMORY_PERCENT / 100 - otherMegabytes) / halfShareCount;
    int heap =
        requireNonNullElse(
            topology.workerHeapMegabytes(),
            Math.clamp(
                share / 2,
                MIN_DEFAULT_HEAP_MEGABYTES,
                MAX_HEAP_MEGABYTES_PER_SLOT * Math.max(slotCount, MIN_DEFAULT_SLOT_COUNT)));
    long blocks = share - heap - Math.min((share - heap) / 3, MAX_BLOCK_RESERVE_MEGABYTES);
    int maxBlocks = 2 * heap * host.count() / host.activeCount();
    return new WorkerSize(slotCount, heap, Math.clamp(blocks, heap / 2, maxBlocks));
  }

  /** Returns a node's resident size under load, without a worker's heap and blocks. */
  private static long getTypicalMegabytes(NodeRole role) {
    return switch (role) {
      case COORDINATOR -> 450;
      case STORE, WORKER -> 250;
      case GATEWAY -> 1_500;
    };
  }
}
