package io.fenceline.worker.bars;

import io.fenceline.core.Futures;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.worker.input.SegmentCache;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;

/** Computes bar blocks in arrival order. Downloads run ahead of the scans, but not far. */
final class ScanPool implements AutoCloseable {
  private final SegmentCache segments;
  private final ExecutorService threads;
  private final Semaphore permits;
  private final LongAdder computedBlockCount;

  ScanPool(
      SegmentCache segments,
      int threadCount,
      ThreadFactory threadFactory,
      LongAdder computedBlockCount) {
    this.segments = segments;
    this.computedBlockCount = computedBlockCount;
    threads = Executors.newFixedThreadPool(threadCount, threadFactory);
    permits = new Semaphore(2 * threadCount, true);
  }

  List<BarBlock> computeBlocks(BarBlockGroup group) {
    permits.acquireUninterruptibly();
    try {
      SegmentLoader loader = segments.loadAll(listSegments(group));
      List<BarBlock> blocks =
          Futures.await(
              threads.submit(() ->
                  loader.readVerified(source -> BarBlockComputer.computeBlocks(group, source))));
      computedBlockCount.add(blocks.size());
      return blocks;
    } finally {
      permits.release();
    }
  }

  static List<SegmentRef> listSegments(BarBlockGroup group) {
    return group.extent().segments().values().stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
