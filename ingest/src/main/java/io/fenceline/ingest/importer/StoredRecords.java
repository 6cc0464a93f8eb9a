package io.fenceline.ingest.importer;

import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.sort.ScratchSpace;
import java.util.List;
import java.util.function.Supplier;

/**
 * The rows of a dataset that an import's rows can repeat. Thread-safe.
 *
 * @param frontier the time after which the import's new rows must be known
 * @param deferral moves new rows behind {@code frontier} past it
 * @param createScratchSpace gives space for the rows that do not fit in memory
 */
record StoredRecords(
    Schema schema,
    long frontier,
    List<SegmentRef> segments,
    SegmentLoader loader,
    Deferral deferral,
    LegacyRows legacyRows,
    Supplier<ScratchSpace> createScratchSpace) {

  /** Tells whether a revert has freed ordinals of {@code legacyRows} for the import's rows. */
  boolean reusesLegacyOrdinals() {
    return countRows(segments) < legacyRows.rowCount();
  }

  static long countRows(List<SegmentRef> segments) {
    return segments.stream().mapToLong(segment -> segment.statistics().rowCount()).sum();
  }

  /** Keeps the segments that can have an event time in {@code range}. */
  StoredRecords selectRange(LongRange range) {
    return new StoredRecords(
        schema,
        frontier,
        segments.stream()
            .filter(
                segment -> segment.statistics().overlapsEventTimes(range.min() - 1, range.max()))
            .toList(),
        loader,
        deferral,
        legacyRows,
        createScratchSpace);
  }
}
