package io.fenceline.core.segment;

/**
 * What the catalog records about a segment. All bounds are inclusive and attained by a row.
 *
 * <p>A segment is written before its commit decides its position in the append order and, for a
 * feed batch, its known time. The commit stamps them here, and {@link Segment#open} applies them.
 */
public record SegmentStatistics(
    int rowCount,
    int keyCount,
    long minEventTime,
    long maxEventTime,
    long minKnownTime,
    long maxKnownTime,
    long minOrdinal,
    long maxOrdinal) {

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
        maxOrdinal + offset);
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
        maxOrdinal);
  }

  /** Tells whether a row can have an event time in (afterTime, throughTime]. */
  public boolean overlapsEventTimes(long afterTime, long throughTime) {
    return maxEventTime > afterTime && minEventTime <= throughTime;
  }
}
