package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns an import's partitions into the rows to store. Thread-safe.
 *
 * <p>Stored ordinals have no gaps, and a row's ordinal depends on the skipped rows of all
 * partitions. So an import that skips rows takes a second pass, and discards its first.
 */
final class RepeatResolver {

  private final RepeatRules rules;
  private final StoredRecords storedRecords;
  private final SkippedRows skippedRows;
  private final Set<String> keys = ConcurrentHashMap.newKeySet();
  private final Set<LongRange> eventTimeRanges = ConcurrentHashMap.newKeySet();
  private final Set<String> notes = new ConcurrentSkipListSet<>();
  private final AtomicLong restatedRowCount = new AtomicLong();
  private final AtomicLong maxHiddenOrdinal = new AtomicLong(-1);

  /** Only for a live dataset, whose feeds keep appending rows of the import's keys. */
  private final @Nullable RecordFilter records;

  private volatile boolean isSecondPass;
  private volatile boolean hasNewRows;

  RepeatResolver(
      RepeatPolicy policy,
      ImportRequest request,
      ImportSources sources,
      StoredRecords storedRecords,
      boolean isLive) {
    records = isLive ? new RecordFilter() : null;
    skippedRows = sources.getSkippedRows();
    Schema imported = sources.getSchema();
    Stream<Schema.Column> omitted =
        storedRecords.schema().columns().stream()
            .filter(column -> imported.indexOf(column.name()) < 0);
    var schema = new Schema(Stream.concat(imported.columns().stream(), omitted).toList());
    rules =
        new RepeatRules(
            policy,
            request,
            sources,
            schema,
            storedRecords.frontiers(),
            storedRecords.legacyRows(),
            storedRecords.repeatedCopies());
    this.storedRecords = storedRecords;
  }

  /** Tells whether the rows of one event time may be resolved in separate partitions. */
  boolean canSplitEventTime() {
    return rules.sources().hasUniformColumns()
        && !rules.frontiers().canTieVersions()
        && !(keepsValues() && storedRecords.rowCount() > 0)
        && (rules.policy() == RepeatPolicy.REVISE_BY_RECORD_ID
            || (rules.policy() == RepeatPolicy.REVISE && rules.request().ties() != null));
  }

  /** Limits a partition whose rows can gain the values of all the dataset's columns. */
  int limitPartitionRowCount(int maxRowCount) {
    return keepsValues() ? Math.min(maxRowCount, rules.getMaxFilledRowCount()) : maxRowCount;
  }

  private boolean keepsValues() {
    return acceptsRevisions() && rules.request().missingColumns() == MissingColumns.KEEP;
  }

  /** Tells whether every imported row has every column of the dataset. */
  boolean hasCompleteRows() {
    return rules.sources().hasUniformColumns()
        && rules.schema().equals(rules.sources().getSchema());
  }

  RepeatedCopies getRepeatedCopies() {
    return rules.repeatedCopies();
  }

  Set<String> getNotes() {
    return notes;
  }

  /** Returns the rows to store, or nothing if there are none or this pass will be discarded. */
  Optional<RecordBatch> resolveRepeats(RecordBatch partition) {
    keys.addAll(Arrays.asList(partition.keys()));
    if (records != null) {
      records.addRows(partition);
    }
    eventTimeRanges.add(LongRange.of(partition.eventTimes(), 0, partition.rowCount()));
    var resolver =
        new PartitionResolver(
            rules,
            partition,
            skippedRows,
            notes,
            () -> rules.sources().getRowCount() + restatedRowCount.getAndIncrement());
    RecordBatch rows = resolver.resolveRows(storedRecords);
    maxHiddenOrdinal.accumulateAndGet(resolver.getMaxHiddenOrdinal(), Math::max);
    if (isSecondPass || (skippedRows.getHolidayCount() > 0 && !needsSecondPass())) {
      skippedRows.renumberRows(rows);
    }
    if (rows.rowCount() == 0) {
      return Optional.empty();
    }
    hasNewRows = true;

    return needsSecondPass() ? Optional.empty() : Optional.of(rows);
  }

  /** Tells whether a stored row from {@code minOrdinal} on would be hidden at every as-of time. */
  boolean hidesRowFrom(long minOrdinal) {
    return maxHiddenOrdinal.get() >= minOrdinal;
  }

  boolean hasNewRows() {
    return hasNewRows;
  }

  boolean acceptsRevisions() {
    return rules.policy().acceptsRevisions();
  }

  boolean hasRecordIds() {
    return rules.sources().hasRecordIds();
  }

  boolean needsSecondPass() {
    return !isSecondPass && getSkippedRowCount() > 0;
  }

  /**
   * Tells whether a row from {@code minOrdinal} on can have the key and event time of an imported
   * one.
   */
  boolean overlapsSegment(SegmentRef reference, long minOrdinal) {
    if (eventTimeRanges.stream()
        .noneMatch(
            range -> reference.statistics().overlapsEventTimes(range.min() - 1, range.max()))) {
      return false;
    }
    Segment segment = storedRecords.loader().load(reference);
    for (int keyIndex = 0; keyIndex < segment.getKeys().size(); keyIndex++) {
      String key = segment.getKeys().getString(keyIndex);
      if (keys.contains(key)
          && IntStream.range(segment.getKeyStart(keyIndex), segment.getKeyStart(keyIndex + 1))
              .anyMatch(row ->
                  segment.getOrdinal(row) >= minOrdinal
                      && (records == null
                          || records.mayContain(key, segment.getEventTimes().get(row))))) {
        return true;
      }
    }
    return false;
  }

  long getSkippedRowCount() {
    return skippedRows.getCount();
  }

  /**
   * Ends a first pass that skipped rows, or refuses the overlap if they can be separate records.
   */
  void startSecondPass() {
    if (rules.policy() == RepeatPolicy.NUMBER_AS_RECORD && rules.request().overlap() == null) {
      LongRange range = skippedRows.getEventTimes();
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          ("%d rows with event_time from %s to %s equal rows of the dataset or of an earlier file."
                  + " Under --repeats records, equal rows can be separate records: pass --overlap"
                  + " skip if the files overlap, or --overlap keep to store them again")
              .formatted(
                  getSkippedRowCount(), Times.format(range.min()), Times.format(range.max())));
    }
    isSecondPass = true;
    restatedRowCount.set(0);
  }
}
