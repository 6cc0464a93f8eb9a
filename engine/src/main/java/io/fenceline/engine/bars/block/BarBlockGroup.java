package io.fenceline.engine.bars.block;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.flow.plan.Node;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The unit of stage 1: the blocks that one scan of some segments yields, one for each aggregate.
 *
 * @param aggregates aggregates of one input
 */
public record BarBlockGroup(List<Node.Aggregate> aggregates, Schedule schedule, Extent extent) {
  /** Fewer keys would leave partitions whose rows are too short to read quickly. */
  private static final int MIN_PARTITIONED_KEY_COUNT = 1024;

  /**
   * The part of a group that a plan does not determine. It can be sent to another worker.
   *
   * @param horizon the number of steps after the last bar whose revisions the blocks hold
   * @param bucket the keys that have cells
   * @param segments by dataset name, every segment that can affect what the planned windows read of
   *     the blocks
   */
  public record Extent(
      long firstBar,
      int barCount,
      int horizon,
      KeyBucket bucket,
      Map<String, List<SegmentRef>> segments) {}

  /**
   * Returns a hash of all that determines the block of {@code aggregate}. It includes the segments,
   * so the id of an old block survives appends that do not reach its bars.
   */
  public ContentHash getBlockId(Node.Aggregate aggregate) {
    MessageDigest digest = ContentHash.createDigest();
    digest.update(aggregate.contentId().toBytes());
    digest.update(schedule.getCalendarVersion().toBytes());
    hashLongs(
        digest,
        BarBlock.FORMAT.version(),
        schedule.getDelay(),
        extent.firstBar,
        extent.barCount,
        extent.horizon,
        extent.bucket.index(),
        extent.bucket.count());
    for (List<SegmentRef> segments : new TreeMap<>(extent.segments).values()) {
      hashLongs(digest, segments.size());
      for (SegmentRef segment : segments) {
        digest.update(segment.blob().contentHash().toBytes());
        hashLongs(digest, segment.statistics().minOrdinal(), segment.statistics().minKnownTime());
      }
    }
    return ContentHash.fromDigest(digest);
  }

  /**
   * Returns a key for rendezvous hashing. It depends only on the dataset and the start time, so
   * flows with different aggregates choose the worker that already has the segments.
   */
  public long getPlacementKey() {
    MessageDigest digest = ContentHash.createDigest();
    digest.update(aggregates.getFirst().input().datasetId().toBytes());
    hashLongs(digest, schedule.getBarStart(extent.firstBar));
    return ContentHash.fromDigest(digest).toLong();
  }

  /** Returns the group for a subset of the aggregates. Their block ids stay the same. */
  public BarBlockGroup withAggregates(List<Node.Aggregate> subset) {
    return new BarBlockGroup(subset, schedule, extent);
  }

  /** Returns the group of the same bars for all keys. */
  public BarBlockGroup withAllKeys() {
    return new BarBlockGroup(
        aggregates,
        schedule,
        new Extent(
            extent.firstBar, extent.barCount, extent.horizon, KeyBucket.ALL, extent.segments));
  }

  /** Tells whether the blocks of all keys are expected to have a partition for each bucket. */
  public boolean hasPartitions() {
    return withAllKeys()
        .isPartitioned(BarBlockPlanner.findMaxKeyCount(extent.segments, aggregates));
  }

  /** Few lookbacks over daily bars need buckets, and reading all partitions is slower. */
  boolean isPartitioned(int keyCount) {
    return extent.bucket.count() == 1
        && schedule.getBarDuration() < Times.DAY
        && keyCount >= MIN_PARTITIONED_KEY_COUNT;
  }

  BarRange createRange() {
    return new BarRange(schedule, extent.firstBar, extent.barCount, extent.horizon);
  }

  private static void hashLongs(MessageDigest digest, long... values) {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
    buffer.asLongBuffer().put(values);
    digest.update(buffer);
  }
}
