package io.fenceline.worker.memory;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.ContentHash;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.segment.DiskSpace;
import io.fenceline.worker.WorkerOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** A worker's budgets of heap, native memory and disk. Thread-safe. */
public final class WorkerMemory implements AutoCloseable {
  public static final Duration CACHE_CHECK_INTERVAL = Duration.ofMillis(500);

  private final MemoryPool pool = new MemoryPool(HeapAccount.PROCESS);
  private final long blockByteLimit;
  private final HostCache hostCache;

  private final DiskCache diskCache;

  public WorkerMemory(NodeContext context, WorkerOptions options) {
    blockByteLimit = options.blockByteCount();
    Path directory = context.getDataDirectory();
    // Another release or cluster can give the same ids to other content.
    ContentHash scope =
        context
            .getCredentials()
            .secret()
            .signMessage("cache " + WorkerMemory.class.getPackage().getImplementationVersion());
    Path hostPath = options.hostCacheDirectory();
    hostCache =
        new HostCache(
            new HostCache.Settings(
                hostPath,
                options.getHostCacheByteCount(),
                context.getNodeInfo().incarnation(),
                () -> HostDirectory.measureSpace(hostPath),
                System::currentTimeMillis,
                options.hasOtherHosts()));

    diskCache =
        new DiskCache(
            directory.resolve("cache"),
            scope,
            options.getDiskLimit(),
            () -> DiskSpace.measure(directory));

    NodeMetrics metrics = context.getMetrics();
    metrics.registerGauge("host_cache_bytes", hostCache::getByteCount);
    metrics.registerGauge("disk_cache_bytes", diskCache::getByteCount);
    metrics.registerGauge("memory_wait_millis", pool::getWaitMillis);
    for (MemoryPool.Use use : MemoryPool.Use.values()) {
      metrics.registerGauge(
          "reserved_%s_bytes".formatted(use.name().toLowerCase(Locale.ROOT)),
          () -> pool.getByteCount(use));
    }
  }

  public MemoryPool getPool() {
    return pool;
  }

  /** Returns the worker's share of the host's memory for blocks. */
  public long getBlockByteLimit() {
    return blockByteLimit;
  }

  public HostCache getHostCache() {
    return hostCache;
  }

  public DiskCache getDiskCache() {
    return diskCache;
  }

  @Override
  public void close() {

    hostCache.close();

    pool.close();
  }
}
