package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Decides, on the leader, when a generation's tail is packed into pages. Each decision is logged,
 * so this state is not replicated: after a start, it examines every generation once, which also
 * migrates those of earlier releases. Guarded by the group's lock.
 */
final class PackPlanner {
  /** A tail is counted again after this many segments were imported or compacted into it. */
  private static final int MIN_ADDED_COUNT = SegmentFilter.PAGE_SEGMENT_COUNT / 4;

  /** These bound the time for which one command, or one search, holds the group's lock. */
  private static final int MAX_PAGE_COUNT = 16;

  private static final int MAX_EXAMINED_COUNT = 32;

  private final SegmentTable segments;
  private final Map<ContentHash, Integer> addedCounts = new HashMap<>();

  /** By generation, the ordinal below which compaction will seldom replace a segment. */
  private final SequencedMap<ContentHash, Long> settledOrdinals = new LinkedHashMap<>();

  PackPlanner(SegmentTable segments) {
    this.segments = segments;
  }

  void addGeneration(ContentHash datasetId) {
    settledOrdinals.put(datasetId, Long.MAX_VALUE);
  }

  void addSegments(ContentHash datasetId, int segmentCount, long settledOrdinal) {
    if (addedCounts.merge(datasetId, segmentCount, Integer::sum) >= MIN_ADDED_COUNT) {
      addedCounts.remove(datasetId);
      settledOrdinals.merge(datasetId, settledOrdinal, Math::max);
    }
  }

  Optional<CatalogEntry.PackSegments> findCommand() {
    int pageSize = SegmentFilter.PAGE_SEGMENT_COUNT;
    for (int count = 0; count < MAX_EXAMINED_COUNT && !settledOrdinals.isEmpty(); count++) {
      Map.Entry<ContentHash, Long> next = settledOrdinals.pollFirstEntry();
      int pageCount =
          segments.countTailSegments(next.getKey(), next.getValue(), MAX_PAGE_COUNT * pageSize)
              / pageSize;
      if (pageCount > 0) {
        settledOrdinals.put(next.getKey(), next.getValue());
        return Optional.of(new CatalogEntry.PackSegments(next.getKey(), pageCount, pageSize));
      }
    }
    return Optional.empty();
  }
}
