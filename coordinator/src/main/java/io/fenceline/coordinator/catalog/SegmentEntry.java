package io.fenceline.coordinator.catalog;

import io.fenceline.core.segment.SegmentRef;
import java.util.List;

/** {@code isInherited} means that an earlier generation references the blob too. */
record SegmentEntry(SegmentRef segment, boolean isInherited) {
  /** Returns the segment's greatest ordinal, which identifies it in its generation. */
  long getOrdinal() {
    return segment.statistics().maxOrdinal();
  }

  static List<SegmentEntry> listOwnEntries(List<SegmentRef> segments) {
    return segments.stream().map(segment -> new SegmentEntry(segment, false)).toList();
  }

  static long countOwnBytes(List<SegmentEntry> entries) {
    return entries.stream()
        .filter(entry -> !entry.isInherited())
        .mapToLong(entry -> entry.segment().blob().byteCount())
        .sum();
  }
}
