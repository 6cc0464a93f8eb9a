package io.fenceline.worker.bars;

import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.worker.input.ManifestCache;
import io.fenceline.worker.memory.MemoryPool;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes blocks of columns, a bounded number at a time.
 *
 * <p>A computation gives up its permit while it waits for its inputs, unless it scans a bucket's
 * own bars, whose memory the permits bound. Each height of column has its own permits, and waits
 * only for lower ones, so no two workers can wait for each other. Thread-safe.
 */
final class ColumnPool implements AutoCloseable {
  private static final long BYTES_PER_PERMIT = 153 << 20;

  /** Bounds the threads and pinned blocks of the computations that wait for their inputs. */
  private static final int STARTED_COUNT_PER_PERMIT = 4;

  private record QueueKey(int height, BlockPriority priority) {}

  /** The computations that may have started, and those of them that may compute. */
  private record Queues(ScanQueue started, ScanQueue running) {}

  /** One computation's permit of a queue. Used by one thread at a time. */
  private static final class Permit implements AutoCloseable {
    private final ScanQueue queue;
    private final BlockRecipe.ColumnBlock recipe;
    private final long requestNanos = System.nanoTime();
    private boolean isHeld;

    Permit(ScanQueue queue, BlockRecipe.ColumnBlock recipe) {
      this.queue = queue;
      this.recipe = recipe;
    }

    void acquire() {
      if (!isHeld) {
        try (var _ = Trace.enterPhase(Phase.QUEUE)) {
          requestTurn().join();
        }
        isHeld = true;
      }
    }

    /**
     * A sweep's groups share one turn and go in the order of their arrival. If they took turns, all
     * would end late, and their runs would hold their slots until then.
     */
    private CompletableFuture<?> requestTurn() {
      FlowDescriptor flow = recipe.key().flow();
      ColumnChoice choice = recipe.key().getChoice();
      return choice.isJoint()
          ? queue.acquirePermit(
              ContentHash.of(flow.inputKey() + " " + choice.jointWorkNanos()), requestNanos)
          : queue.acquirePermit(flow.flowId(), recipe.range().firstWindow());
    }

    @Override
    public void close() {
      if (isHeld) {
        isHeld = false;
        queue.releasePermit();
      }
    }
  }

  private final BlockService service;
  private final ManifestCache manifests;
  private final int slotCount;
  private final NodeMetrics metrics;
  private final LongAdder computedBlockCount;
  private final LongAdder progressCount = new LongAdder();
  private final Map<QueueKey, Queues> queues = new ConcurrentHashMap<>();
  private final Map<BlockPriority, ExecutorService> threads =
      Stream.of(BlockPriority.values())
          .collect(
              Collectors.toMap(
                  priority -> priority,
                  priority ->
                      Executors.newCachedThreadPool(priority.createThreadFactory("column"))));

  ColumnPool(BlockService service, ManifestCache manifests, int slotCount, NodeMetrics metrics) {
    this.metrics = metrics;
    this.service = service;
    this.manifests = manifests;
    this.slotCount = slotCount;
    computedBlockCount = metrics.getCounter("computed_column_block_count");
  }

  BlockJob.Result computeBlock(
      Column column, BlockRecipe.ColumnBlock recipe, BlockPriority priority) {
    try (var _ = priority.getHistogram(metrics, "column").startRecording()) {
      return computeInTurn(column, recipe, priority);
    }
  }

  private BlockJob.Result computeInTurn(
      Column column, BlockRecipe.ColumnBlock recipe, BlockPriority priority) {
    int permitCount = countPermits(priority);
    Queues own =
        queues.computeIfAbsent(
            new QueueKey(column.fragment().height(), priority),
            _ ->
                new Queues(
                    new ScanQueue(STARTED_COUNT_PER_PERMIT * permitCount),
                    new ScanQueue(permitCount)));
    try (var started = new Permit(own.started, recipe)) {
      started.acquire();
      BlockCache.checkNotAbandoned();
      return BlockJob.Result.compute(
          getThreads(priority),
          () -> {
            try (var running = new Permit(own.running, recipe)) {
              return List.of(evaluateBlock(column, recipe, priority, running));
            }
          });
    } catch (FencelineException e) {
      // Compaction may have retired a segment.
      manifests.invalidateManifests(column.fragment().plan());
      throw e;
    }
  }

  ExecutorService getThreads(BlockPriority priority) {
    return Objects.requireNonNull(threads.get(priority));
  }

  /** Returns a count that grows while any column is evaluated. */
  long getProgressCount() {
    return progressCount.sum();
  }

  @Override
  public void close() {
    threads.values().forEach(ExecutorService::shutdownNow);
  }

  private BarBlock evaluateBlock(
      Column column, BlockRecipe.ColumnBlock recipe, BlockPriority priority, Permit permit) {
    permit.acquire();
    Plan plan = column.fragment().plan();
    long asOfTime = plan.getSchedule().getAsOfTime(recipe.range().lastWindow());
    var fetcher =
        new BlockFetcher(
            service,
            recipe.key(),
            priority,
            MemoryPool.Use.COLUMN,
            Long.MAX_VALUE,
            Futures::await,
            progressCount::add);
    fetcher.setWaitListener(permit::close);
    try {
      BlockBarSource source =
          new FragmentLoader(
                  fetcher, manifests.getSource(asOfTime), manifests.getFrontier(plan, asOfTime))
              .loadColumnSource(column, recipe.range(), recipe.bounds());
      permit.acquire();
      BarBlock block = fetcher.computeColumnBlocks(column, recipe.range(), source).getFirst();
      computedBlockCount.increment();
      return block;
    } catch (RuntimeException | Error e) {
      fetcher.closeAfterFailure();
      throw e;
    } finally {
      fetcher.close();
    }
  }

  /** Long computations pin many blocks, so no more of them start than keep the cores busy. */
  private int countPermits(BlockPriority priority) {
    return Math.clamp(
        MemoryUse.COMPUTATIONS.getLimit() / BYTES_PER_PERMIT,
        1,
        priority.isLong() ? slotCount : Runtime.getRuntime().availableProcessors());
  }
}
