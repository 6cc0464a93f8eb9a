package io.fenceline.worker.bars;

import io.fenceline.cluster.WaitHistogram;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.ScanReserver;
import io.fenceline.engine.bars.block.SegmentUsage;
import io.fenceline.engine.bars.block.TrimmedScan;
import io.fenceline.worker.input.SegmentCache;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.CorePool;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/** Computes bar blocks. Downloads run ahead of the scans, but not far. */
final class ScanPool implements AutoCloseable {
  /** The buffers of a scan whose keys have ordinary numbers of rows. */
  private static final long BUFFER_BYTE_COUNT = 16 << 20;

  private static final long MIN_CPU_READ_INTERVAL_NANOS = 100 * Times.MILLISECOND;

  private static final Object TRIMMED_SCAN_LOCK = new Object();

  private final SegmentCache segments;
  private final MemoryPool memory;
  private final MemoryPool.Use use;
  private final Supplier<CorePool.Permit> corePermits;
  private final ExecutorService threads;
  private final ScanQueue queue;
  private final List<Thread> startedThreads = new CopyOnWriteArrayList<>();
  private final LongAdder computedBlockCount;
  private final WaitHistogram waits;
  private long lastCpuReadNanos = System.nanoTime();
  private long lastCpuMillis;

  ScanPool(
      SegmentCache segments,
      MemoryPool memory,
      MemoryPool.Use use,
      Supplier<CorePool.Permit> corePermits,
      int threadCount,
      ThreadFactory threadFactory,
      LongAdder computedBlockCount,
      WaitHistogram waits) {
    this.waits = waits;
    this.segments = segments;
    this.memory = memory;
    this.use = use;
    this.corePermits = corePermits;
    this.computedBlockCount = computedBlockCount;
    threads =
        Executors.newFixedThreadPool(
            threadCount,
            task -> {
              Thread thread = threadFactory.newThread(task);
              startedThreads.add(thread);
              return thread;
            });
    queue = new ScanQueue(2 * threadCount);
  }

  BlockJob.Result computeBlocks(ContentHash flowId, BarBlockGroup group) {
    try (var _ = waits.startRecording()) {
      return scanInTurn(flowId, group);
    }
  }

  private BlockJob.Result scanInTurn(ContentHash flowId, BarBlockGroup group) {
    try (var _ = Trace.enterPhase(Phase.QUEUE)) {
      queue.acquirePermit(flowId, group.extent().firstBar()).join();
    }
    try {
      BlockCache.checkNotAbandoned();
      Function<ScanReserver, List<BarBlock>> scan = prepareScan(group);
      BlockJob.Result result = BlockJob.Result.compute(threads, () -> scanSegments(scan));
      computedBlockCount.add(result.blocks().size());
      return result;
    } finally {
      queue.releasePermit();
    }
  }

  /** Returns the CPU time of all scans, which shows progress before a slow one has finished. */
  synchronized long getCpuMillis() {
    // Every waiting task asks, and each thread takes a system call.
    if (System.nanoTime() - lastCpuReadNanos < MIN_CPU_READ_INTERVAL_NANOS) {
      return lastCpuMillis;
    }
    lastCpuReadNanos = System.nanoTime();
    ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    lastCpuMillis =
        startedThreads.stream()
                .mapToLong(thread -> threadBean.getThreadCpuTime(thread.threadId()))
                .sum()
            / Times.MILLISECOND;
    return lastCpuMillis;
  }

  static List<SegmentRef> listSegments(BarBlockGroup group) {
    return group.extent().segments().values().stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** Caches the group's segments if they fit, and returns a scan that takes a reserver. */
  private Function<ScanReserver, List<BarBlock>> prepareScan(BarBlockGroup group) {
    try (var _ = Trace.enterPhase(Phase.INPUTS)) {
      SegmentLoader loader = segments.loadUsedParts(SegmentUsage.listUsages(group));
      return reserver ->
          loader.readVerified(source -> BarBlockComputer.computeBlocks(group, source, reserver));
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
      return reserver -> {
        synchronized (TRIMMED_SCAN_LOCK) {
          return TrimmedScan.computeBlocks(
              group,
              segments.withLoad(segments::downloadSegment),
              MemoryUse.TRIMMED_SCAN.getLimit(),
              reserver);
        }
      };
    }
  }

  private List<BarBlock> scanSegments(Function<ScanReserver, List<BarBlock>> scan) {
    try (CorePool.Permit core = corePermits.get();
        var reserver = new ScanMemory(core)) {
      return scan.apply(reserver);
    }
  }

  /** A scan holds parts of its blocks twice. If only one copy fits the pool, it runs alone. */
  private final class ScanMemory implements ScanReserver, AutoCloseable {
    private final CorePool.Permit core;
    private final MemoryPool.Reservation reservation =
        memory.openReservation(use, "A scan of records");
    private final List<MemoryPool.Reservation> additions = new ArrayList<>();

    ScanMemory(CorePool.Permit core) {
      this.core = core;
    }

    @Override
    public void reserveBytes(long byteCount) {
      reserveWithPeak(byteCount, byteCount);
    }

    @Override
    public void reserveWithPeak(long byteCount, long peakByteCount) {
      // A scan can start again, and must not wait for memory while it holds some.
      core.close();
      close();
      try (var _ = Trace.enterPhase(Phase.MEMORY)) {
        reservation.growTo(
            Math.max(
                peakByteCount, Math.min(2 * byteCount + BUFFER_BYTE_COUNT, memory.getLimit())));
      }
      core.acquireCore();
    }

    @Override
    public boolean tryAddBytes(long byteCount) {
      return reservation.tryReserveMore(2 * byteCount).map(additions::add).orElse(false);
    }

    @Override
    public void close() {
      additions.forEach(MemoryPool.Reservation::close);
      additions.clear();
      reservation.close();
    }
  }
}
