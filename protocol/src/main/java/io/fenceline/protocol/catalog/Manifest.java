package io.fenceline.protocol.catalog;

import io.fenceline.core.segment.SegmentRef;
import java.util.List;

/**
 * The segments that hold a dataset's versions from a requested ordinal up to its row count, ordered
 * by their greatest ordinal. A compacted segment can also hold versions below the requested
 * ordinal.
 *
 * @param compactionCount changes whenever segments are replaced
 * @param silentProducerIds the open producers that have sent nothing for 5 seconds
 */
public record Manifest(
    DatasetInfo dataset,
    long compactionCount,
    List<SegmentRef> segments,
    List<String> silentProducerIds) {}
