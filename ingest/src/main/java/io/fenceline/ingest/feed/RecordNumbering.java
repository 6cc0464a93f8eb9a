package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.ingest.SourceMetadata;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives record ids to the rows of a feed that have none. */
public final class RecordNumbering {
  private record KeyTime(String key, long eventTime) {}

  private RecordNumbering() {}

  /** Refuses rows without record ids, unless {@code repeats} says what their repeats are. */
  public static Repeats requireRepeats(@Nullable Repeats repeats, String dataset) {
    if (repeats == null) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          ("The rows have no record ids, and dataset '%s' does not say what a second row with one"
                  + " key and event time is. Open the producer with --repeats records if it is a"
                  + " separate record, or with --repeats revisions if it replaces the first, or"
                  + " name a --record-id column")
              .formatted(dataset));
    }
    return repeats;
  }

  /**
   * Encodes a feed batch. Separate records are numbered from 0 within it, and the commit then
   * stamps an offset that separates them from those of earlier batches.
   *
   * @param findRepeats called only if the rows lack record ids
   */
  static EncodedSegment encodeBatch(
      RecordBatch batch, String dataset, Supplier<@Nullable Repeats> findRepeats) {
    long missingCount =
        Arrays.stream(batch.recordIds(), 0, batch.rowCount())
            .filter(recordId -> recordId == RecordBatch.NO_RECORD_ID)
            .count();
    if (missingCount == 0) {
      return SegmentWriter.writeFeedBatch(SourceMetadata.removeUnusedNames(batch));
    }
    if (missingCount < batch.rowCount()) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "%d of the batch's %d rows have no record id; give one to all rows or to none"
              .formatted(missingCount, batch.rowCount()));
    }
    if (requireRepeats(findRepeats.get(), dataset) == Repeats.REVISIONS) {
      return SegmentWriter.writeFeedBatch(
          SourceMetadata.removeUnusedNames(batch).withRecordIds(new long[batch.rowCount()]));
    }
    // Such a row revises nothing, so a field that it omits is a null.
    RecordBatch rows = batch.withColumn(SourceMetadata.COLUMN_NAMES, null);
    EncodedSegment segment = SegmentWriter.writeFeedBatch(rows.withRecordIds(numberRows(batch)));
    return segment.withStatistics(
        segment.statistics().withRecordIdOffset(SegmentStatistics.UNSTAMPED));
  }

  /** Numbers the rows of each key and event time from 0, and refuses a deletion. */
  public static long[] numberRows(RecordBatch batch) {
    var counts = new Object2LongOpenHashMap<KeyTime>(batch.rowCount());
    long[] recordIds = new long[batch.rowCount()];
    for (int row = 0; row < recordIds.length; row++) {
      if (batch.deleted()[row]) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT,
            ("A row of key '%s' is a deletion, but with --repeats records no record id says which"
                    + " record it cancels")
                .formatted(batch.getKey(row)));
      }
      recordIds[row] = counts.addTo(new KeyTime(batch.getKey(row), batch.eventTimes()[row]), 1);
    }
    return recordIds;
  }
}
