package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentRef;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Turns an import's partitions into the rows to store. Thread-safe.
 *
 * <p>Stored ordinals have no gaps, and a row's ordinal depends on the skipped rows of all
 * partitions. So an import that skips rows takes a second pass, and discards its first.
 */
final class RepeatResolver {
  private final RepeatRules rules;
  private final StoredRecords storedRecords;
  private final SkippedRows skippedRows = new SkippedRows();
  private final Set<String> keys = ConcurrentHashMap.newKeySet();
  private final Set<LongRange> eventTimeRanges = ConcurrentHashMap.newKeySet();
  private volatile boolean isSecondPass;
  private volatile boolean hasNewRows;

  RepeatResolver(
      RepeatPolicy policy,
      ImportRequest request,
      ImportSources sources,
      StoredRecords storedRecords) {
    Schema imported = sources.getSchema();
    Stream<Schema.Column> omitted =
        storedRecords.schema().columns().stream()
            .filter(column -> imported.indexOf(column.name()) < 0);
    var schema = new Schema(Stream.concat(imported.columns().stream(), omitted).toList());
    rules = new RepeatRules(policy, request, sources, schema, storedRecords.deferral());
    this.storedRecords = storedRecords;
  }

  /** Tells whether the rows of one event time may be resolved in separate partitions. */
  boolean canSplitEventTime() {
    return rules.sources().hasUniformColumns()
        && (rules.policy() == RepeatPolicy.REVISE_BY_RECORD_ID
            || (rules.policy() == RepeatPolicy.REVISE && rules.request().ties() != null));
  }

  /** Returns the rows to store, or nothing if there are none or this pass will be discarded. */
  Optional<RecordBatch> resolveRepeats(RecordBatch partition) {
    keys.addAll(Arrays.asList(partition.keys()));
    eventTimeRanges.add(LongRange.of(partition.eventTimes(), 0, partition.rowCount()));
    RecordBatch rows =
        new PartitionResolver(rules, partition, skippedRows).resolveRows(storedRecords);
    if (isSecondPass) {
      skippedRows.renumberRows(rows);
    }
    if (rows.rowCount() == 0) {
      return Optional.empty();
    }
    hasNewRows = true;
    rules.deferral().deferRows(rows);
    return needsSecondPass() ? Optional.empty() : Optional.of(rows);
  }

  boolean hasNewRows() {
    return hasNewRows;
  }

  boolean acceptsRevisions() {
    return rules.policy().acceptsRevisions();
  }

  boolean needsSecondPass() {
    return !isSecondPass && getSkippedRowCount() > 0;
  }

  /** Tells whether a segment can hold a row with the key and event time of an imported one. */
  boolean overlapsSegment(SegmentRef segment) {
    return eventTimeRanges.stream()
            .anyMatch(
                range -> segment.statistics().overlapsEventTimes(range.min() - 1, range.max()))
        && Arrays.stream(storedRecords.loader().load(segment).getKeys().toArray())
            .anyMatch(keys::contains);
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
  }
}
