package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Times;
import io.fenceline.core.record.AssignedIds;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.PackedLongs;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.importer.LegacyRowRegistry;
import io.fenceline.ingest.keys.KeySpellingCheck;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the revisions of a feed that would erase a value, or miss their record. Rows with record
 * ids and all the dataset's columns read only segments that are known in the future, and rows after
 * all stored ones read none. Thread-safe.
 */
public final class RevisionChecks {
  private final IngestContext context;
  private final StoredRecordReader reader;
  private final KeySpellingCheck keyCheck;
  private final LegacyRowRegistry legacyRows;
  private final KeptValueCheck keptValues;

  public RevisionChecks(IngestContext context) {
    this.context = context;
    reader = new StoredRecordReader(context::loadRecordIndex);
    keyCheck = new KeySpellingCheck(context);
    legacyRows = new LegacyRowRegistry(context);
    keptValues = new KeptValueCheck(context);
  }

  /** Shares the caches of {@code other}, and waits up to {@code loadTimeout} for each segment. */
  public RevisionChecks(RevisionChecks other, Duration loadTimeout) {
    context = other.context;
    reader = new StoredRecordReader(other.reader, loadTimeout);
    keyCheck = other.keyCheck;
    legacyRows = other.legacyRows;
    keptValues = other.keptValues;
  }

  public KeySpellingCheck getKeyCheck() {
    return keyCheck;
  }

  /**
   * Returns why a row of {@code batch} must be refused. A failure to find out is thrown. If a
   * revision without an id names the only record, whose id is assigned, it sets the batch's ids.
   *
   * @param acceptsOmissions whether the sender has said that an omitted column is a null
   */
  public Optional<String> findError(
      DatasetInfo dataset, String producerId, RecordBatch batch, boolean acceptsOmissions) {
    return findError(dataset, 0, producerId, batch, acceptsOmissions, true)
        .or(() -> findAmbiguousIndex(dataset, batch))
        .or(() -> findLegacyId(dataset, producerId, batch))
        .or(() -> findKeptValue(dataset, producerId, batch))
        .or(() -> findOtherPeriod(dataset, 0, producerId, batch));
  }

  private Optional<String> findKeptValue(
      DatasetInfo dataset, String producerId, RecordBatch batch) {
    return KeptValueCheck.isNeeded(dataset, batch) && canRevise(dataset, producerId, batch)
        ? keptValues.findError(dataset, batch)
        : Optional.empty();
  }

  private Optional<String> findOtherPeriod(
      DatasetInfo dataset, long fromOrdinal, String producerId, RecordBatch batch) {
    if (!PeriodCheck.isNeeded(batch) || !canRevise(dataset, producerId, batch)) {
      return Optional.empty();
    }
    var check = new PeriodCheck(batch);
    return listSegments(dataset, fromOrdinal, batch).stream()
        .flatMap(segment -> check.findError(context.loadSegment(segment).readBatch()).stream())
        .findFirst();
  }

  private boolean canRevise(DatasetInfo dataset, String producerId, RecordBatch batch) {
    return batch.recordIds()[0] != RecordBatch.NO_RECORD_ID
        || context.findRepeats(dataset.name(), producerId) == Repeats.REVISIONS;
  }

  /**
   * Checks an encoded batch again, against the segments that end at or after {@code fromOrdinal}.
   * {@code sentBatch} is {@code batch} without the ids that the first check has set.
   */
  Optional<String> findLaterError(
      DatasetInfo dataset,
      long fromOrdinal,
      String producerId,
      RecordBatch batch,
      RecordBatch sentBatch,
      boolean acceptsOmissions) {
    return findError(dataset, fromOrdinal, producerId, sentBatch, acceptsOmissions, false)
        .or(() -> findKeptValue(dataset, producerId, batch))
        .or(() -> findOtherPeriod(dataset, fromOrdinal, producerId, batch));
  }

  private Optional<String> findError(
      DatasetInfo dataset,
      long fromOrdinal,
      String producerId,
      RecordBatch batch,
      boolean acceptsOmissions,
      boolean isFirstCheck) {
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
    if (checksIds) {
      String idError =
          resolveRecordIds(
              () -> listSegments(dataset, fromOrdinal, batch), batch, isLate, isFirstCheck);
      if (idError != null) {
        return Optional.of(idError);
      }
    }
    return listRows(batch).noneMatch(isLate.and(isPartial))
        ? Optional.empty()
        : Optional.ofNullable(
            reader.findError(
                () -> listSegments(dataset, fromOrdinal, batch),
                batch,
                listRows(batch).filter(isLate.and(isPartial)),
                omissionCheck::findStoredError));
  }

  /**
   * Returns an error unless each late row has at most one stored record, which had no id either.
   */
  private @Nullable String resolveRecordIds(
      Supplier<List<SegmentRef>> segments,
      RecordBatch batch,
      IntPredicate isLate,
      boolean canSetIds) {
    long[] storedIds = new long[batch.rowCount()];
    var matchedRows = new BitSet();
    String error =
        reader.findError(
            segments,
            batch,
            listRows(batch).filter(isLate),
            (row, segment, fromRow, toRow) -> {
              long id = segment.getRecordIds().get(fromRow);
              if (id != segment.getRecordIds().get(toRow - 1)
                  || (matchedRows.get(row) && id != storedIds[row])
                  || (id != 0 && !(canSetIds && AssignedIds.isReserved(id)))) {
                return describeMissingId(batch, row);
              }
              matchedRows.set(row);
              storedIds[row] = id;
              return null;
            });
    if (error == null && Arrays.stream(storedIds).anyMatch(id -> id != 0)) {
      System.arraycopy(storedIds, 0, batch.recordIds(), 0, storedIds.length);
    }
    return error;
  }

  /** Finds each row whose id is new, but is the index of a record that an import numbered. */
  private BitSet findIndexRows(DatasetInfo dataset, RecordBatch batch) {
    long[] ids = batch.recordIds();
    IntPredicate isLateIndex =
        row ->
            AssignedIds.canBeIndex(ids[row])
                && ids[row] < dataset.statistics().rowCount()
                && batch.eventTimes()[row] <= dataset.statistics().maxEventTime();
    if (listRows(batch).noneMatch(isLateIndex)) {
      return new BitSet();
    }
    long maxId = context.catalog().call(new CatalogQuery.GetMaxImportedId(dataset.name()));
    IntPredicate needsCheck = isLateIndex.and(row -> AssignedIds.START + ids[row] <= maxId);
    if (listRows(batch).noneMatch(needsCheck)) {
      return new BitSet();
    }

    var indexRows = new BitSet();
    var revisionRows = new BitSet();
    var _ =
        reader.findError(
            () -> listSegments(dataset, 0, batch),
            batch,
            listRows(batch).filter(needsCheck),
            (row, segment, fromRow, toRow) -> {
              if (hasRecordId(segment, fromRow, toRow, AssignedIds.START + ids[row])) {
                indexRows.set(row);
              }
              if (hasRecordId(segment, fromRow, toRow, ids[row])) {
                revisionRows.set(row);
              }
              return null;
            });
    indexRows.andNot(revisionRows);
    return indexRows;
  }

  /** Makes each row whose id is the index of a numbered record a revision of that record. */
  public void resolveIndexes(DatasetInfo dataset, RecordBatch batch) {
    findIndexRows(dataset, batch).stream()
        .forEach(row -> batch.recordIds()[row] += AssignedIds.START);
  }

  private Optional<String> findAmbiguousIndex(DatasetInfo dataset, RecordBatch batch) {
    return findIndexRows(dataset, batch).stream()
        .mapToObj(row ->
            describeRow(batch, row) + AssignedIds.describeAmbiguousIndex(batch.recordIds()[row]))
        .findFirst();
  }

  /** Finds a row that would revise a record whose id a release before 0.5.0 can have assigned. */
  private Optional<String> findLegacyId(DatasetInfo dataset, String producerId, RecordBatch batch) {
    long[] ids = batch.recordIds();
    IntPredicate isLateWithId =
        row -> ids[row] >= 0 && batch.eventTimes()[row] <= dataset.statistics().maxEventTime();
    long legacyRowCount =
        listRows(batch).anyMatch(isLateWithId) ? legacyRows.getRowCount(dataset) : 0;
    IntPredicate needsCheck = isLateWithId.and(row -> ids[row] < legacyRowCount);
    if (listRows(batch).noneMatch(needsCheck)
        || context.findRepeats(dataset.name(), producerId) != Repeats.RECORDS) {
      return Optional.empty();
    }
    return Optional.ofNullable(
        reader.findError(
            () -> listSegments(dataset, 0, batch),
            batch,
            listRows(batch).filter(needsCheck),
            (row, segment, fromRow, toRow) ->
                IntStream.range(fromRow, toRow)
                        .anyMatch(stored ->
                            segment.getRecordIds().get(stored) == ids[row]
                                && segment.getOrdinal(stored) < legacyRowCount)
                    ? describeRow(batch, row) + AssignedIds.describeLegacyId(ids[row])
                    : null));
  }

  private static String describeRow(RecordBatch batch, int row) {
    return "Key '%s' at event_time %s "
        .formatted(batch.getKey(row), Times.format(batch.eventTimes()[row]));
  }

  private static boolean hasRecordId(RecordIndex segment, int fromRow, int toRow, long recordId) {
    PackedLongs ids = segment.getRecordIds();
    int row = BinarySearch.findFirst(fromRow, toRow, each -> ids.get(each) >= recordId);
    return row < toRow && ids.get(row) == recordId;
  }

  private List<SegmentRef> listSegments(DatasetInfo dataset, long fromOrdinal, RecordBatch batch) {
    SegmentFilter filter =
        SegmentFilter.ofEventTimes(LongRange.of(batch.eventTimes(), 0, batch.rowCount()));
    return context
        .catalog()
        .getManifest(dataset.datasetId(), filter.withOrdinals(fromOrdinal, Long.MAX_VALUE))
        .segments();
  }

  private static String describeMissingId(RecordBatch batch, int row) {
    return ("Key '%s' at event_time %s has no record id, but the dataset's records with this key and"
            + " event time do. Name the revised record in a --record-id column; `dataset history` shows the ids")
        .formatted(batch.getKey(row), Times.format(batch.eventTimes()[row]));
  }

  private static IntStream listRows(RecordBatch batch) {
    return IntStream.range(0, batch.rowCount());
  }
}
