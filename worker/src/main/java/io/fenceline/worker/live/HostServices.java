package io.fenceline.worker.live;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.engine.bars.fold.RecordAggregator;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.HeapReserver;
import io.fenceline.worker.input.InputServices;
import java.lang.foreign.SegmentAllocator;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the partitions on one worker share.
 *
 * @param stepPool folds the steps that are due
 * @param loadPool folds past steps, and so delays no step that is due
 * @param loadPermits bounds the computations of past steps, each of which has buffers on the heap
 */
record HostServices(
    InputServices inputs,
    RecordingCache recordings,
    ViewMemory memory,
    FeedMemory heap,
    LagHistograms lags,
    Executor stepPool,
    Executor loadPool,
    Semaphore loadPermits,
    Function<ContentHash, @Nullable FeedMirror> mirrorsByFeedId) {
  /**
   * Seconds for which records stay in memory for their revisions. At 300 s of 150,000 events a
   * second each host needs 2 GB more: journal/live-partitions.md. Raise it if revisions take too
   * much CPU time.
   */
  private static final long REVISION_RETENTION =
      Times.SECOND
          * Long.getLong(
              "fenceline.live.retentionSeconds",
              AggregatorContext.DEFAULT_REVISION_RETENTION / Times.SECOND);

  AggregatorContext createContext(
      AggregatorKeys keys, SegmentAllocator allocator, Executor pool, HeapReserver revisionHeap) {
    return new AggregatorContext(
        keys,
        inputs.segments(),
        allocator,
        AggregatorContext.createTaskRunner(pool),
        AggregatorContext.MAX_SHARD_COUNT,
        REVISION_RETENTION,
        RecordAggregator.DEFAULT_PART_ROW_COUNT,
        revisionHeap);
  }
}
