package io.fenceline.ingest.importer;

import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.sort.ScratchSpace;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The rows of a dataset that an import's rows can repeat. Thread-safe.
 *
 * @param rowCount the dataset's at the import's start. Segments can also hold later rows
 * @param lister returns the segments that can have one of some event times
 * @param createScratchSpace gives space for the rows that do not fit in memory
 */
record StoredRecords(
    Schema schema,
    ImportFrontiers frontiers,
    long rowCount,
    Function<LongRange, List<SegmentRef>> lister,
    SegmentLoader loader,
    LegacyRows legacyRows,
    RepeatedCopies repeatedCopies,
    Supplier<ScratchSpace> createScratchSpace) {

  /** Tells whether a revert has freed ordinals of {@code legacyRows} for the import's rows. */
  boolean reusesLegacyOrdinals() {
    return rowCount < legacyRows.rowCount();
  }

  /** Returns the segments of a result of {@link #selectRange}. */
  List<SegmentRef> segments() {
    return lister.apply(new LongRange(Long.MIN_VALUE, Long.MAX_VALUE));
  }

  /** Keeps the segments that can have an event time in {@code range}. */
  StoredRecords selectRange(LongRange range) {
    List<SegmentRef> segments = lister.apply(range);
    return new StoredRecords(
        schema,
        frontiers,
        rowCount,
        _ -> segments,
        loader,
        legacyRows,
        repeatedCopies,
        createScratchSpace);
  }
}
