package io.fenceline.protocol.catalog;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentStatistics;

/**
 * Selects the segments that can hold a row with an event time in (afterEventTime,
 * throughEventTime], a known time after {@code afterKnownTime}, and an ordinal in [fromOrdinal,
 * endOrdinal).
 *
 * @param sampledPageCount if it is positive, only about this many evenly spaced pages of the
 *     manifest are read, besides its tail
 */
public record SegmentFilter(
    long afterEventTime,
    long throughEventTime,
    long afterKnownTime,
    long fromOrdinal,
    long endOrdinal,
    int sampledPageCount) {
  public static final SegmentFilter ALL = ofEventTimes(Long.MIN_VALUE, Long.MAX_VALUE);
  public static final SegmentFilter NONE =
      ofEventTimes(Long.MAX_VALUE, Long.MAX_VALUE).withOrdinals(Long.MAX_VALUE, Long.MAX_VALUE);

  /** The number of segments that the catalog packs into one page. */
  public static final int PAGE_SEGMENT_COUNT = 128;

  public static SegmentFilter ofEventTimes(long afterTime, long throughTime) {
    return new SegmentFilter(afterTime, throughTime, Long.MIN_VALUE, 0, Long.MAX_VALUE, 0);
  }

  public static SegmentFilter ofEventTimes(LongRange times) {
    return ofEventTimes(Schedule.subtractSaturating(times.min(), 1), times.max());
  }

  public static SegmentFilter ofKnownTimesAfter(long time) {
    return new SegmentFilter(Long.MIN_VALUE, Long.MAX_VALUE, time, 0, Long.MAX_VALUE, 0);
  }

  public SegmentFilter withOrdinals(long from, long end) {
    return new SegmentFilter(
        afterEventTime, throughEventTime, afterKnownTime, from, end, sampledPageCount);
  }

  /** Selects a sample if the filter's pages hold more than {@code segmentCount} segments. */
  public SegmentFilter withSampleSize(int segmentCount) {
    return new SegmentFilter(
        afterEventTime,
        throughEventTime,
        afterKnownTime,
        fromOrdinal,
        endOrdinal,
        Math.ceilDiv(segmentCount, PAGE_SEGMENT_COUNT));
  }

  public boolean includesSegment(SegmentStatistics segment) {
    return overlapsTimes(segment.minEventTime(), segment.maxEventTime(), segment.maxKnownTime())
        && overlapsOrdinals(segment.minOrdinal(), segment.maxOrdinal());
  }

  /** The arguments are inclusive bounds of some rows. A lower bound of the minimum is no bound. */
  public boolean overlapsTimes(long minEventTime, long maxEventTime, long maxKnownTime) {
    return (maxEventTime > afterEventTime || afterEventTime == Long.MIN_VALUE)
        && minEventTime <= throughEventTime
        && (maxKnownTime > afterKnownTime || afterKnownTime == Long.MIN_VALUE);
  }

  public boolean overlapsOrdinals(long minOrdinal, long maxOrdinal) {
    return maxOrdinal >= fromOrdinal && minOrdinal < endOrdinal;
  }
}
