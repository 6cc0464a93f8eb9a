package io.fenceline.protocol.catalog;

import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Totals over all versions in a dataset. Bounds are inclusive, and inverted while it has no rows.
 *
 * @param rowCount the number of versions, which is also the next ordinal
 * @param maxSegmentKeyCount the most keys in one appended segment: a lower bound of the key count
 * @param sketchedKeyCount the estimate of a {@code KeySketch} of the keys appended since release
 *     0.4.0
 * @param statedTimes the bounds of the known times that sources stated; the other known times are
 *     visible times. Null if every version is visible at its stated time
 */
public record DatasetStatistics(
    long rowCount,
    long minEventTime,
    long maxEventTime,
    long minKnownTime,
    long maxKnownTime,
    int maxSegmentKeyCount,
    int sketchedKeyCount,
    @Nullable LongRange statedTimes) {
  /** Three standard errors of the sketch. */
  private static final double SKETCH_TOLERANCE = 1.27;

  public static final DatasetStatistics EMPTY =
      new DatasetStatistics(
          0, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, 0, 0);

  /** Describes versions that are all visible at their stated times. */
  public DatasetStatistics(
      long rowCount,
      long minEventTime,
      long maxEventTime,
      long minKnownTime,
      long maxKnownTime,
      int maxSegmentKeyCount,
      int sketchedKeyCount) {
    this(
        rowCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        maxSegmentKeyCount,
        sketchedKeyCount,
        null);
  }

  public LongRange getStatedTimes() {
    return statedTimes == null ? new LongRange(minKnownTime, maxKnownTime) : statedTimes;
  }

  /** Tells whether a version can be visible only after its stated time. */
  public boolean hasLateVersions() {
    return statedTimes != null;
  }

  /** Tells whether release 0.5.0 can have deferred rows, whose stated times have no lower bound. */
  public boolean hasDeferredRows() {
    return statedTimes != null && statedTimes.min() == Long.MIN_VALUE;
  }

  /** Returns statistics for which {@link #hasDeferredRows} holds, unless there are no rows. */
  public DatasetStatistics withDeferredRows() {
    return rowCount == 0
        ? this
        : new DatasetStatistics(
            rowCount,
            minEventTime,
            maxEventTime,
            minKnownTime,
            maxKnownTime,
            maxSegmentKeyCount,
            sketchedKeyCount,
            new LongRange(Long.MIN_VALUE, maxKnownTime));
  }

  /** With deferred rows, the least known time of the result is an estimate. */
  DatasetStatistics toStatedView() {
    return new DatasetStatistics(
        rowCount,
        minEventTime,
        maxEventTime,
        hasDeferredRows() ? Math.min(minEventTime, minKnownTime) : getStatedTimes().min(),
        getStatedTimes().max(),
        maxSegmentKeyCount,
        sketchedKeyCount);
  }

  public DatasetStatistics addSegment(SegmentStatistics segment) {
    return addStatistics(
        new DatasetStatistics(
            segment.rowCount(),
            segment.minEventTime(),
            segment.maxEventTime(),
            segment.minKnownTime(),
            segment.maxKnownTime(),
            segment.keyCount(),
            0,
            segment.stated() != null && segment.stated().hasLateVersions()
                ? segment.getStatedTimes()
                : null));
  }

  public DatasetStatistics addStatistics(DatasetStatistics other) {
    return new DatasetStatistics(
        rowCount + other.rowCount,
        Math.min(minEventTime, other.minEventTime),
        Math.max(maxEventTime, other.maxEventTime),
        Math.min(minKnownTime, other.minKnownTime),
        Math.max(maxKnownTime, other.maxKnownTime),
        Math.max(maxSegmentKeyCount, other.maxSegmentKeyCount),
        Math.max(sketchedKeyCount, other.sketchedKeyCount),
        hasLateVersions() || other.hasLateVersions()
            ? getStatedTimes().span(other.getStatedTimes())
            : null);
  }

  public DatasetStatistics withSketchedKeyCount(int keyCount) {
    return new DatasetStatistics(
        rowCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        maxSegmentKeyCount,
        Math.max(sketchedKeyCount, keyCount),
        statedTimes);
  }

  /** Estimates the distinct keys of all time. It is exact if one segment has them all. */
  public int estimateKeyCount() {
    return sketchedKeyCount > SKETCH_TOLERANCE * maxSegmentKeyCount
        ? sketchedKeyCount
        : maxSegmentKeyCount;
  }
}
