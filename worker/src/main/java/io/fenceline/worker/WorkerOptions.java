package io.fenceline.worker;

import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.worker.memory.DiskCache;
import java.nio.file.Path;

/**
 * A worker's settings.
 *
 * @param slotCount the number of batch and replay tasks that it runs at once
 * @param host the cores that it shares with its host's other workers
 * @param blockByteCount its share of the host's memory for blocks and segments
 * @param diskByteCount the most disk space that its cached segments take
 * @param hostWorkerCount the workers on its host that are active at once
 * @param hasSpares whether its host has further workers
 * @param hostCacheDirectory the directory of the cache that those workers share
 * @param hasOtherHosts whether the cluster has several hosts
 */
public record WorkerOptions(
    int slotCount,
    WorkerCapacity.Host host,
    long blockByteCount,
    long diskByteCount,
    int hostWorkerCount,
    boolean hasSpares,
    Path hostCacheDirectory,
    boolean hasOtherHosts) {
  public static final long DEFAULT_DISK_BYTE_COUNT = 16L << 30;

  public long getHostCacheByteCount() {
    return blockByteCount * hostWorkerCount;
  }

  /** Shares a third of the disk among few workers, and leaves the rest to stores and gateways. */
  public DiskCache.Limit getDiskLimit() {
    return new DiskCache.Limit(diskByteCount, Math.min(8, 3 * hostWorkerCount));
  }
}
