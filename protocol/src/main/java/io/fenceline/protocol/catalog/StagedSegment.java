package io.fenceline.protocol.catalog;

import io.fenceline.core.segment.KeySketch;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.blob.StagedBlob;
import org.jspecify.annotations.Nullable;

/**
 * A segment that is staged but not yet committed.
 *
 * @param hasRecordIds whether a row has a record id other than 0; false before release 0.5.0
 * @param maxRecordId that of the encoded segment; 0 before release 0.5.0
 */
public record StagedSegment(
    StagedBlob blob,
    SegmentStatistics statistics,
    @Nullable KeySketch keySketch,
    boolean hasRecordIds,
    long maxRecordId) {
  public StagedSegment(
      StagedBlob blob, SegmentStatistics statistics, @Nullable KeySketch keySketch) {
    this(blob, statistics, keySketch, false, 0);
  }

  /** Describes a segment without a sketch of its keys, as releases before 0.4.0 did. */
  public StagedSegment(StagedBlob blob, SegmentStatistics statistics) {
    this(blob, statistics, null);
  }
}
