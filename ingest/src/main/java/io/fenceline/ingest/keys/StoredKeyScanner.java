package io.fenceline.ingest.keys;

import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.core.segment.SegmentIndex;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.StringTable;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Reads the key tables of a generation's segments. Thread-safe. */
record StoredKeyScanner(IngestContext context, ContentHash datasetId)
    implements KeyIndex.KeyScanner {
  private static final int MAX_MANIFEST_COUNT = 10;
  private static final long LISTED_ROW_COUNT = 1L << 31;
  private static final int MAX_CONCURRENT_READ_COUNT = 4;

  @Override
  public boolean matchAnyKey(long fromOrdinal, Predicate<String> predicate) {
    long rowCount =
        context
            .catalog()
            .getManifest(datasetId, SegmentFilter.NONE)
            .dataset()
            .statistics()
            .rowCount();
    for (long end = rowCount; end > fromOrdinal; end -= LISTED_ROW_COUNT) {
      if (matchAnyKey(
          SegmentFilter.ALL.withOrdinals(Math.max(fromOrdinal, end - LISTED_ROW_COUNT), end),
          predicate)) {
        return true;
      }
    }
    return false;
  }

  /** Starts again if a compaction retires a segment. */
  private boolean matchAnyKey(SegmentFilter filter, Predicate<String> predicate) {
    for (int manifestCount = 1; ; manifestCount++) {
      List<SegmentRef> segments = context.catalog().getManifest(datasetId, filter).segments();
      try {
        return segments.reversed().stream()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READ_COUNT, this::loadKeys))
            .anyMatch(keys ->
                IntStream.range(0, keys.size()).mapToObj(keys::getString).anyMatch(predicate));
      } catch (FencelineException e) {
        if (!e.getErrorCode().isMissingBlob() || manifestCount == MAX_MANIFEST_COUNT) {
          throw e;
        }
      }
    }
  }

  private StringTable loadKeys(SegmentRef segment) {
    return context
        .blobs()
        .findRecordIndex(segment)
        .map(RecordIndex::getKeys)
        .orElseGet(() -> readKeyPart(segment));
  }

  private StringTable readKeyPart(SegmentRef segment) {
    if (segment.statistics().index() == null) {
      return context.loadSegment(segment).getKeys();
    }
    SegmentIndex.Part part = context.blobs().readSegmentIndex(segment).getKeyPart();
    return new StringTable(
        MemorySegment.ofArray(
            context.blobs().readRanges(segment.blob(), part.ranges(), part::hasContent)));
  }
}
