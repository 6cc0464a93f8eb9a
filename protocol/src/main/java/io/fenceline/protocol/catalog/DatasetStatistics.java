package io.fenceline.protocol.catalog;

import io.fenceline.core.segment.SegmentStatistics;

/**
 * Totals over all versions in a dataset. Bounds are inclusive, and inverted while it has no rows.
 *
 * @param rowCount the number of versions, which is also the next ordinal
 * @param maxSegmentKeyCount the most keys in one appended segment: a lower bound of the key count
 * @param sketchedKeyCount the estimate of a {@code KeySketch} of the keys appended since release
 *     0.4.0
 */
public record DatasetStatistics(
    long rowCount,
    long minEventTime,
    long maxEventTime,
    long minKnownTime,
    long maxKnownTime,
    int maxSegmentKeyCount,
    int sketchedKeyCount) {
  /** Three standard errors of the sketch. */
  private static final double SKETCH_TOLERANCE = 1.27;

  public static final DatasetStatistics EMPTY =
      new DatasetStatistics(
          0, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, 0, 0);

  public DatasetStatistics addSegment(SegmentStatistics segment) {
    return addStatistics(
        new DatasetStatistics(
            segment.rowCount(),
            segment.minEventTime(),
            segment.maxEventTime(),
            segment.minKnownTime(),
            segment.maxKnownTime(),
            segment.keyCount(),
            0));
  }

  public DatasetStatistics addStatistics(DatasetStatistics other) {
    return new DatasetStatistics(
        rowCount + other.rowCount,
        Math.min(minEventTime, other.minEventTime),
        Math.max(maxEventTime, other.maxEventTime),
        Math.min(minKnownTime, other.minKnownTime),
        Math.max(maxKnownTime, other.maxKnownTime),
        Math.max(maxSegmentKeyCount, other.maxSegmentKeyCount),
        Math.max(sketchedKeyCount, other.sketchedKeyCount));
  }

  public DatasetStatistics withSketchedKeyCount(int keyCount) {
    return new DatasetStatistics(
        rowCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        maxSegmentKeyCount,
        Math.max(sketchedKeyCount, keyCount));
  }

  /** Estimates the distinct keys of all time. It is exact if one segment has them all. */
  public int estimateKeyCount() {
    return sketchedKeyCount > SKETCH_TOLERANCE * maxSegmentKeyCount
        ? sketchedKeyCount
        : maxSegmentKeyCount;
  }
}
