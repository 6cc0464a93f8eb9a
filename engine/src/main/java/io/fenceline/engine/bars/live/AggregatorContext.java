package io.fenceline.engine.bars.live;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.engine.bars.fold.RecordAggregator;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What an aggregator computes with.
 *
 * @param loader is called from the threads of {@code taskRunner} too
 * @param allocator provides the memory of records, a few megabytes at a time
 * @param taskRunner runs independent tasks, possibly in parallel, and returns when all have ended
 * @param shardCount the tasks among which a scan of all keys divides them
 * @param revisionRetention how long records stay in memory after their bar's as-of time, in
 *     nanoseconds. A later revision is folded from segments
 * @param partRowCount the fewest rows of a part of a large cell
 * @param revisionHeap reserves the revised cells of the steps that are being computed
 */
public record AggregatorContext(
    AggregatorKeys keys,
    SegmentLoader loader,
    SegmentAllocator allocator,
    Consumer<List<Runnable>> taskRunner,
    int shardCount,
    long revisionRetention,
    int partRowCount,
    HeapReserver revisionHeap) {
  /** Chosen by measurement: journal/live-partitions.md. */
  public static final long DEFAULT_REVISION_RETENTION = 10 * Times.SECOND;

  /** The shards of a scan of many keys. */
  public static final int MAX_SHARD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  /** Returns a context for all keys that uses only the calling thread. */
  public static AggregatorContext forCallingThread(
      SegmentLoader loader, SegmentAllocator allocator) {
    return forAllKeys(loader, allocator, Runnable::run, 1, HeapReserver.UNLIMITED);
  }

  /** Returns a context for all keys that runs its scans and its lookback on {@code executor}. */
  public static AggregatorContext forAllKeys(
      SegmentLoader loader,
      SegmentAllocator allocator,
      Executor executor,
      int shardCount,
      HeapReserver revisionHeap) {
    return new AggregatorContext(
        new AggregatorKeys(KeyPartition.ALL),
        loader,
        allocator,
        createTaskRunner(executor),
        shardCount,
        DEFAULT_REVISION_RETENTION,
        RecordAggregator.DEFAULT_PART_ROW_COUNT,
        revisionHeap);
  }

  /** The first task runs on the calling thread. Even after a failure the runner waits for all. */
  public static Consumer<List<Runnable>> createTaskRunner(Executor executor) {
    return tasks -> {
      List<CompletableFuture<?>> futures = new ArrayList<>();
      for (Runnable task : tasks.reversed()) {
        boolean isFirst = futures.size() == tasks.size() - 1;
        futures.add(CompletableFuture.runAsync(task, isFirst ? Runnable::run : executor));
      }
      var completion = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
      try {
        Futures.await(completion);
      } catch (FencelineException e) {
        // The caller catches a loader's exceptions by their types.
        throw completion.isCompletedExceptionally()
                && completion.exceptionNow() instanceof RuntimeException cause
            ? cause
            : e;
      }
    };
  }
}
