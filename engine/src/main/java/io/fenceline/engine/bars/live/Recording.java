package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.SegmentRef;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A dataset's segments at one moment.
 *
 * @param archivedTime versions that are known by this time are read from {@code segments} on
 *     demand, so those must all be listed. Later versions are kept in memory
 * @param expiryTime segments without a later event time may be missing
 */
public record Recording(
    List<SegmentRef> segments, long archivedTime, KeyTails tails, long expiryTime) {
  public static final Recording EMPTY = new Recording(List.of(), Long.MIN_VALUE, KeyTails.NONE);

  /** Compaction leaves a segment of this size alone. */
  private static final int LARGE_ROW_COUNT = 3 << 17;

  private static final int LARGE_BYTE_COUNT = 8 << 20;
  private static final long MAX_UNARCHIVED_ROW_COUNT = 2 << 20;
  private static final long MAX_UNARCHIVED_BYTE_COUNT = 32 << 20;

  public Recording(List<SegmentRef> segments, long archivedTime, KeyTails tails) {
    this(segments, archivedTime, tails, Long.MIN_VALUE);
  }

  /**
   * Archives all but the newest small segments, which are slow to search and which compaction soon
   * retires. {@code segments} hold all after {@code expiryTime} that is known by {@code frontier}.
   */
  public static Recording of(List<SegmentRef> segments, long frontier, long expiryTime) {
    List<SegmentRef> newestFirst = new ArrayList<>(segments);
    newestFirst.sort(
        Comparator.comparingLong((SegmentRef each) -> each.statistics().maxKnownTime()).reversed());
    long rowCount = 0;
    long byteCount = 0;
    for (SegmentRef segment : newestFirst) {
      rowCount += segment.statistics().rowCount();
      byteCount += segment.blob().byteCount();
      if (segment.statistics().rowCount() >= LARGE_ROW_COUNT
          || segment.blob().byteCount() >= LARGE_BYTE_COUNT
          || rowCount > MAX_UNARCHIVED_ROW_COUNT
          || byteCount > MAX_UNARCHIVED_BYTE_COUNT) {
        long archivedTime = Math.min(frontier, segment.statistics().maxKnownTime());
        return new Recording(segments, archivedTime, KeyTails.NONE, expiryTime);
      }
    }
    return new Recording(segments, Long.MIN_VALUE, KeyTails.NONE, expiryTime);
  }

  public Recording withTails(KeyTails newTails) {
    return new Recording(segments, archivedTime, newTails, expiryTime);
  }

  /** Returns the archived segments that have an event time after {@code afterTime}. */
  public List<SegmentRef> listArchivedSegments(long afterTime) {
    return segments.stream()
        .filter(segment -> segment.statistics().minKnownTime() <= archivedTime)
        .filter(segment -> segment.statistics().maxEventTime() > afterTime)
        .toList();
  }

  /** Estimates the versions with an event time in (afterTime, throughTime]. */
  public static double estimateRowCount(
      List<SegmentRef> segments, long afterTime, long throughTime) {
    double rowCount = 0;
    for (SegmentRef segment : segments) {
      double first = (double) segment.statistics().minEventTime() - 1;
      double last = (double) segment.statistics().maxEventTime();
      double overlap = Math.min(last, (double) throughTime) - Math.max(first, (double) afterTime);
      double fraction = last > first ? Math.max(0, overlap) / (last - first) : overlap >= 0 ? 1 : 0;
      rowCount += segment.statistics().rowCount() * fraction;
    }
    return rowCount;
  }

  /** Returns a number that identifies a segment's content and stamps within its dataset. */
  static long identifySegment(SegmentRef segment) {
    long stamps =
        HashCommon.murmurHash3(segment.statistics().minOrdinal())
            + segment.statistics().minKnownTime();
    return segment.blob().contentHash().toLong() ^ HashCommon.murmurHash3(stamps);
  }
}
