package io.fenceline.rpc.catalog;

import io.fenceline.core.segment.SegmentStatistics;

/**
 * Totals over all versions in a dataset. Bounds are inclusive, and inverted while it has no rows.
 *
 * @param rowCount the number of versions, which is also the next ordinal
 * @param maxSegmentKeyCount the most keys in one appended segment: a lower bound of the key count
 */
public record DatasetStatistics(
    long rowCount,
    long minEventTime,
    long maxEventTime,
    long minKnownTime,
    long maxKnownTime,
    int maxSegmentKeyCount) {
  public static final DatasetStatistics EMPTY =
      new DatasetStatistics(0, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, 0);

  public DatasetStatistics addSegment(SegmentStatistics segment) {
    return new DatasetStatistics(
        rowCount + segment.rowCount(),
        Math.min(minEventTime, segment.minEventTime()),
        Math.max(maxEventTime, segment.maxEventTime()),
        Math.min(minKnownTime, segment.minKnownTime()),
        Math.max(maxKnownTime, segment.maxKnownTime()),
        Math.max(maxSegmentKeyCount, segment.keyCount()));
  }
}
