package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Keeps the leader's most recent large pages of segments. Each worker reads a dataset's manifest
 * for its first task, and decoding it for a thousand would hold the group's lock for many seconds.
 * Guarded by that lock.
 */
final class ManifestPages {
  static final int MIN_LARGE_SEGMENT_COUNT = 64;
  private static final int MAX_PAGE_COUNT = 16;

  /** A generation's segments change only with its row count or its compaction count. */
  private record PageKey(
      ContentHash datasetId, long fromOrdinal, long rowCount, long compactionCount) {}

  private final SequencedMap<PageKey, List<SegmentRef>> pages = new LinkedHashMap<>();

  Manifest readManifest(CatalogMachine machine, ReadManifest request) {
    Dataset dataset = machine.getDatasetTable().getGeneration(request.datasetId());
    var key =
        new PageKey(
            request.datasetId(),
            request.fromOrdinal(),
            dataset.getRowCount(),
            dataset.compactionCount());
    List<SegmentRef> segments = pages.remove(key);
    Manifest manifest =
        segments == null
            ? machine.readManifest(request)
            : addSegments(machine, request.datasetId(), segments);
    if (manifest.segments().size() >= MIN_LARGE_SEGMENT_COUNT) {
      pages.put(key, manifest.segments());
      if (pages.size() > MAX_PAGE_COUNT) {
        pages.pollFirstEntry();
      }
    }
    return manifest;
  }

  /** The rest of a manifest, such as the frontier, must be current. */
  private static Manifest addSegments(
      CatalogMachine machine, ContentHash datasetId, List<SegmentRef> segments) {
    Manifest empty =
        machine.readManifest(
            new ReadManifest(datasetId, Long.MAX_VALUE, DatasetInfo.NO_FRONTIER, false, 0));
    return new Manifest(
        empty.dataset(), empty.compactionCount(), segments, empty.silentProducerIds());
  }
}
