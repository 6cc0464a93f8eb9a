package io.fenceline.rpc.catalog;

import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.rpc.blob.StagedBlob;

/** A segment that is staged but not yet committed. */
public record StagedSegment(StagedBlob blob, SegmentStatistics statistics) {}
