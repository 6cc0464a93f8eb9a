package io.fenceline.core.segment;

import io.fenceline.core.BlobRef;

/** A committed segment: imported, compacted or a feed batch. */
public record SegmentRef(BlobRef blob, SegmentStatistics statistics) {
  /** Selects {@link SegmentView#COMPLETE}. */
  public SegmentRef toCompleteView() {
    return new SegmentRef(blob, statistics.toCompleteView());
  }
}
