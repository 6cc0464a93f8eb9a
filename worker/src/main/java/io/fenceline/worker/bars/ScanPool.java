package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.worker.input.SegmentCache;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;

/** Computes bar blocks. Downloads run ahead of the scans, but not far. */
final class ScanPool implements AutoCloseable {
  private final SegmentCache segments;
  private final ExecutorService threads;
  private final ScanQueue queue;
  private final List<Thread> startedThreads = new CopyOnWriteArrayList<>();
  private final LongAdder computedBlockCount;

  ScanPool(
      SegmentCache segments,
      int threadCount,
      ThreadFactory threadFactory,
      LongAdder computedBlockCount) {
    this.segments = segments;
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

  List<BarBlock> computeBlocks(ContentHash flowId, BarBlockGroup group) {
    queue.acquirePermit(flowId, group.extent().firstBar()).join();
    try {
      SegmentLoader loader = segments.loadAll(listSegments(group));
      List<BarBlock> blocks =
          Futures.await(
              threads.submit(() ->
                  loader.readVerified(source -> BarBlockComputer.computeBlocks(group, source))));
      computedBlockCount.add(blocks.size());
      return blocks;
    } finally {
      queue.releasePermit();
    }
  }

  /** Returns the CPU time of all scans, which shows progress before a slow one has finished. */
  long getCpuMillis() {
    ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    return startedThreads.stream()
            .mapToLong(thread -> threadBean.getThreadCpuTime(thread.threadId()))
            .sum()
        / Times.MILLISECOND;
  }

  static List<SegmentRef> listSegments(BarBlockGroup group) {
    return group.extent().segments().values().stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
