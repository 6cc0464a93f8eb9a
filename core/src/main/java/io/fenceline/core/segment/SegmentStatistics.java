package io.fenceline.core.segment;

import org.jspecify.annotations.Nullable;

/**
 * What the catalog records about a segment. All bounds are inclusive and attained by a row.
 *
 * <p>A segment is written before its commit decides its position in the append order and, for a
 * feed batch, its known time. The commit stamps them here, and {@link Segment#open} applies them.
 *
 * @param recordIdOffset added to every record id that the segment holds
 * @param index null if the segment can only be read whole
 * @param delays null for a feed batch, and for a segment that a release before 0.6.0 wrote
 * @param lateLevel 0, unless a compaction has set these rows apart as late: then {@link #LATE_ROWS}
 *     or {@link #LATE_BUCKET}
 */
public record SegmentStatistics(
    int rowCount,
    int keyCount,
    long minEventTime,
    long maxEventTime,
    long minKnownTime,
    long maxKnownTime,
    long minOrdinal,
    long maxOrdinal,
    long recordIdOffset,
    SegmentIndex.@Nullable Reference index,
    @Nullable DelayHistogram delays,
    int lateLevel) {

  /** The {@code lateLevel} of late rows that will be merged with those of later compactions. */
  public static final int LATE_ROWS = 1;

  /** The {@code lateLevel} of the late rows of many compactions in one range of event time. */
  public static final int LATE_BUCKET = 2;

  /** The {@code recordIdOffset} of a feed batch whose commit must choose it. */
  public static final long UNSTAMPED = -1;

  /** Describes a segment that holds its final record ids. */
  public SegmentStatistics(
      int rowCount,
      int keyCount,
      long minEventTime,
      long maxEventTime,
      long minKnownTime,
      long maxKnownTime,
      long minOrdinal,
      long maxOrdinal) {
    this(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        minOrdinal,
        maxOrdinal,
        0,
        null,
        null,
        0);
  }

  public SegmentStatistics withRecordIdOffset(long offset) {
    return new SegmentStatistics(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        minOrdinal,
        maxOrdinal,
        offset,
        index,
        delays,
        lateLevel);
  }

  /** Adds {@code offset}, the dataset's row count before the commit, to every ordinal. */
  public SegmentStatistics shiftOrdinals(long offset) {
    return new SegmentStatistics(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        minOrdinal + offset,
        maxOrdinal + offset,
        recordIdOffset,
        index,
        delays,
        lateLevel);
  }

  /** Stamps every row of a feed batch with {@code knownTime}. */
  public SegmentStatistics withKnownTime(long knownTime) {
    return new SegmentStatistics(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        knownTime,
        knownTime,
        minOrdinal,
        maxOrdinal,
        recordIdOffset,
        index,
        delays,
        lateLevel);
  }

  SegmentStatistics withDelays(DelayHistogram histogram) {
    return new SegmentStatistics(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        minOrdinal,
        maxOrdinal,
        recordIdOffset,
        index,
        histogram,
        lateLevel);
  }

  public SegmentStatistics withLateLevel(int level) {
    return new SegmentStatistics(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        minOrdinal,
        maxOrdinal,
        recordIdOffset,
        index,
        delays,
        level);
  }

  /** Tells whether a compaction has set its rows apart, because they arrived long after others. */
  public boolean isLate() {
    return lateLevel > 0;
  }

  /** Tells whether a row can have an event time in (afterTime, throughTime]. */
  public boolean overlapsEventTimes(long afterTime, long throughTime) {
    return maxEventTime > afterTime && minEventTime <= throughTime;
  }
}
