package io.fenceline.engine.bars.live;

import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.engine.bars.fold.RecordAggregator;
import java.lang.foreign.SegmentAllocator;
import java.util.List;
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
 */
public record AggregatorContext(
    AggregatorKeys keys,
    SegmentLoader loader,
    SegmentAllocator allocator,
    Consumer<List<Runnable>> taskRunner,
    int shardCount,
    long revisionRetention,
    int partRowCount) {
  /** Chosen by measurement: journal/live-partitions.md. */
  public static final long DEFAULT_REVISION_RETENTION = 10 * Times.SECOND;

  /** Returns a context for all keys that uses only the calling thread. */
  public static AggregatorContext forCallingThread(
      SegmentLoader loader, SegmentAllocator allocator) {
    return new AggregatorContext(
        new AggregatorKeys(KeyPartition.ALL),
        loader,
        allocator,
        tasks -> tasks.forEach(Runnable::run),
        1,
        DEFAULT_REVISION_RETENTION,
        RecordAggregator.DEFAULT_PART_ROW_COUNT);
  }
}
