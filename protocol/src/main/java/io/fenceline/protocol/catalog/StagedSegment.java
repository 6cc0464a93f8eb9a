package io.fenceline.protocol.catalog;

import io.fenceline.core.segment.KeySketch;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.blob.StagedBlob;
import org.jspecify.annotations.Nullable;

/** A segment that is staged but not yet committed. */
public record StagedSegment(
    StagedBlob blob, SegmentStatistics statistics, @Nullable KeySketch keySketch) {
  /** Describes a segment without a sketch of its keys, as releases before 0.4.0 did. */
  public StagedSegment(StagedBlob blob, SegmentStatistics statistics) {
    this(blob, statistics, null);
  }
}
