package io.fenceline.ingest.importer;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;

/**
 * The rows of a dataset that an import's rows can repeat. Thread-safe.
 *
 * @param frontier the time after which the import's new rows must be known
 * @param deferral moves new rows behind {@code frontier} past it
 */
record StoredRecords(
    Schema schema,
    long frontier,
    List<SegmentRef> segments,
    SegmentLoader loader,
    Deferral deferral) {

  StoredRecords(Schema schema, long frontier, List<SegmentRef> segments, SegmentLoader loader) {
    this(schema, frontier, segments, loader, Deferral.NONE);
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
        deferral);
  }

  /**
   * Returns the rows at the given event times, with the columns of {@code outputSchema}. It holds
   * one segment at a time, because a few imported rows can span the whole dataset.
   */
  RecordBatch findRows(Map<String, LongSet> eventTimesByKey, Schema outputSchema) {
    var rows = new RecordBatchBuilder(outputSchema);
    for (SegmentRef reference : segments) {
      Segment segment = loader.load(reference);
      for (int keyIndex = 0; keyIndex < segment.getKeys().size(); keyIndex++) {
        LongSet eventTimes = eventTimesByKey.get(segment.getKeys().getString(keyIndex));
        if (eventTimes != null) {
          collectRows(segment, keyIndex, eventTimes, rows);
        }
      }
    }
    return rows.build();
  }

  private static void collectRows(
      Segment segment, int keyIndex, LongSet eventTimes, RecordBatchBuilder rows) {
    int fromRow = segment.getKeyStart(keyIndex);
    int endRow = segment.getKeyStart(keyIndex + 1);
    for (int row = fromRow; row <= endRow; row++) {
      if (row == endRow || !eventTimes.contains(segment.getEventTimes().get(row))) {
        if (row > fromRow) {
          rows.addBatch(segment.readBatch(fromRow, row));
        }
        fromRow = row + 1;
      }
    }
  }
}
