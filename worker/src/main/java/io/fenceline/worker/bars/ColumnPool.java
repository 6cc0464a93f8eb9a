package io.fenceline.worker.bars;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.input.ManifestCache;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.BatchThreads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/**
 * Computes blocks of columns, a bounded number at a time.
 *
 * <p>A computation keeps its permit while it waits for its inputs. Each height of column has its
 * own permits, and waits only for lower ones, so no two workers can wait for each other.
 * Thread-safe.
 */
final class ColumnPool implements AutoCloseable {
  private static final long HEAP_BYTES_PER_PERMIT = 256 << 20;

  private record QueueKey(int height, boolean isUrgent) {}

  private final BlockService service;
  private final ManifestCache manifests;
  private final LongAdder computedBlockCount;
  private final LongAdder progressCount = new LongAdder();
  private final Map<QueueKey, ScanQueue> queues = new ConcurrentHashMap<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(BatchThreads.createFactory("column-"));
  private final ExecutorService bucketThreads =
      Executors.newCachedThreadPool(BatchThreads.createLongRunFactory("bucket-"));

  ColumnPool(BlockService service, ManifestCache manifests, LongAdder computedBlockCount) {
    this.service = service;
    this.manifests = manifests;
    this.computedBlockCount = computedBlockCount;
  }

  BlockJob.Result computeBlock(Column column, BlockRecipe.ColumnBlock recipe, boolean isUrgent) {
    ScanQueue queue =
        queues.computeIfAbsent(
            new QueueKey(column.fragment().height(), isUrgent), _ -> new ScanQueue(countPermits()));
    queue.acquirePermit(recipe.key().flow().flowId(), recipe.range().firstWindow()).join();
    try {
      return Futures.await(
          (column.bucketCount() == 1 || isUrgent ? threads : bucketThreads)
              .submit(() ->
                  BlockJob.Result.measure(() -> List.of(evaluateBlock(column, recipe, isUrgent)))));
    } catch (FencelineException e) {
      // Compaction may have retired a segment.
      manifests.invalidateManifests(column.fragment().plan());
      throw e;
    } finally {
      queue.releasePermit();
    }
  }

  /** Returns a count that grows while any column is evaluated. */
  long getProgressCount() {
    return progressCount.sum();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    bucketThreads.shutdownNow();
  }

  private BarBlock evaluateBlock(Column column, BlockRecipe.ColumnBlock recipe, boolean isUrgent) {
    Plan plan = column.fragment().plan();
    long asOfTime = plan.getSchedule().getAsOfTime(recipe.range().lastWindow());
    try (var fetcher =
        new BlockFetcher(
            service,
            recipe.key(),
            isUrgent ? BlockService.Priority.URGENT : BlockService.Priority.BATCH,
            MemoryPool.Use.COLUMN,
            Long.MAX_VALUE,
            Futures::await,
            progressCount::add)) {
      BarSource source =
          new FragmentLoader(
                  fetcher,
                  manifests.getSegments(plan, asOfTime),
                  manifests.getFrontier(plan, asOfTime))
              .loadColumnSource(column, recipe.range(), recipe.bounds());
      BarBlock block = fetcher.computeColumnBlock(column, recipe.range(), source);
      computedBlockCount.increment();
      return block;
    }
  }

  private static int countPermits() {
    Runtime runtime = Runtime.getRuntime();
    return Math.clamp(
        runtime.maxMemory() / HEAP_BYTES_PER_PERMIT, 1, runtime.availableProcessors());
  }
}
