package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.Segment;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.keys.KeySpellingCheck;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the revisions of a feed that would erase a value, or miss their record. Rows with record
 * ids and all the dataset's columns read no segment, nor do rows after all stored ones.
 * Thread-safe.
 */
public final class RevisionChecks {
  private final IngestContext context;
  private final StoredRecordReader reader;
  private final KeySpellingCheck keyCheck;

  public RevisionChecks(IngestContext context) {
    this.context = context;
    reader = new StoredRecordReader(context::loadSegment);
    keyCheck = new KeySpellingCheck(context);
  }

  public KeySpellingCheck getKeyCheck() {
    return keyCheck;
  }

  /**
   * Returns why a row of {@code batch} must be refused. A failure to find out is thrown.
   *
   * @param acceptsOmissions whether the sender has said that an omitted column is a null
   */
  public Optional<String> findError(
      DatasetInfo dataset, String producerId, RecordBatch batch, boolean acceptsOmissions) {
    return findError(dataset, 0, producerId, batch, acceptsOmissions);
  }

  /** Skips the segments that end before {@code fromOrdinal}. */
  Optional<String> findError(
      DatasetInfo dataset,
      long fromOrdinal,
      String producerId,
      RecordBatch batch,
      boolean acceptsOmissions) {
    var omissionCheck = new OmittedColumnCheck(batch, dataset.schema());
    IntPredicate isPartial = row -> !acceptsOmissions && omissionCheck.isPartialRow(row);
    IntPredicate isLate = row -> batch.eventTimes()[row] <= dataset.statistics().maxEventTime();
    boolean lacksRecordIds = batch.recordIds()[0] == RecordBatch.NO_RECORD_ID;
    boolean hasLateRowsWithoutIds = lacksRecordIds && listRows(batch).anyMatch(isLate);
    if ((!hasLateRowsWithoutIds && listRows(batch).noneMatch(isPartial))
        || (lacksRecordIds
            && context.findRepeats(dataset.name(), producerId) != Repeats.REVISIONS)) {
      return Optional.empty();
    }

    String batchError = acceptsOmissions ? null : omissionCheck.findBatchError();
    boolean checksIds =
        hasLateRowsWithoutIds
            && context.catalog().call(new CatalogQuery.HasRecordIds(dataset.name()));
    IntPredicate needsCheck = checksIds ? isLate : isLate.and(isPartial);
    if (batchError != null || listRows(batch).noneMatch(needsCheck)) {
      return Optional.ofNullable(batchError);
    }
    return Optional.ofNullable(
        reader.findError(
            () ->
                context
                    .catalog()
                    .tailManifest(
                        dataset.datasetId(),
                        fromOrdinal,
                        DatasetInfo.NO_FRONTIER,
                        false,
                        Duration.ZERO)
                    .segments(),
            batch,
            listRows(batch).filter(needsCheck),
            (row, segment, fromRow, toRow) -> {
              String idError =
                  lacksRecordIds ? findIdError(batch, row, segment, fromRow, toRow) : null;
              return idError != null || acceptsOmissions
                  ? idError
                  : omissionCheck.findStoredError(row, segment, fromRow, toRow);
            }));
  }

  private static @Nullable String findIdError(
      RecordBatch batch, int row, Segment segment, int fromRow, int toRow) {
    return segment.getRecordIds().get(fromRow) == 0 && segment.getRecordIds().get(toRow - 1) == 0
        ? null
        : ("Key '%s' at event_time %s has no record id, but the dataset's records with this key and"
                + " event time do. Name the revised record in a --record-id column; `dataset history` shows the ids")
            .formatted(batch.getKey(row), Times.format(batch.eventTimes()[row]));
  }

  private static IntStream listRows(RecordBatch batch) {
    return IntStream.range(0, batch.rowCount());
  }
}
