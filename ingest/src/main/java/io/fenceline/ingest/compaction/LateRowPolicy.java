package io.fenceline.ingest.compaction;

import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the segments of late rows to merge into buckets of event time. Each compaction of a feed
 * leaves one that spans hours, so a reader of an old bar would otherwise scan thousands.
 */
final class LateRowPolicy {
  private static final int GROUP_SEGMENT_COUNT = 64;

  /** A compaction holds its group's segments on the heap. */
  private static final long GROUP_ROW_COUNT = 1 << 20;

  private static final long GROUP_BYTE_COUNT = 32 << 20;

  /**
   * @param segments those to merge now, in append order
   * @param nextOrdinal where the next search starts if there are none
   */
  record Selection(List<SegmentRef> segments, long nextOrdinal) {}

  private LateRowPolicy() {}

  /**
   * Selects the first full group of {@code manifest}. If that is incomplete, and so as long as a
   * group may span, or if {@code isEager}, it selects any two or more segments.
   */
  static Selection selectSegments(Manifest manifest, boolean isEager) {
    List<SegmentRef> group = new ArrayList<>();
    long rowCount = 0;
    long byteCount = 0;
    boolean isFull = false;
    for (SegmentRef segment : manifest.segments()) {
      if (!isFull && segment.statistics().lateLevel() == SegmentStatistics.LATE_ROWS) {
        group.add(segment);
        rowCount += segment.statistics().rowCount();
        byteCount += segment.blob().byteCount();
        isFull =
            group.size() == GROUP_SEGMENT_COUNT
                || rowCount >= GROUP_ROW_COUNT
                || byteCount >= GROUP_BYTE_COUNT;
      }
    }
    if (group.size() > 1 && (isFull || isEager || !manifest.isComplete())) {
      group.sort(Comparator.comparingLong(segment -> segment.statistics().minOrdinal()));
      return new Selection(group, manifest.startOrdinal());
    }
    if (isFull) {
      return new Selection(List.of(), group.getFirst().statistics().maxOrdinal() + 1);
    }
    return new Selection(
        List.of(),
        group.isEmpty() || !manifest.isComplete()
            ? manifest.endOrdinal()
            : group.getFirst().statistics().maxOrdinal());
  }
}
