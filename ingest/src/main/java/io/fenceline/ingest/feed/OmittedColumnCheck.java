package io.fenceline.ingest.feed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.DatasetInfo;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;

/**
 * Refuses a feed batch that revises a record and omits a column for which the record has had a
 * value. A batch with all the dataset's columns reads no segment. Thread-safe.
 */
public final class OmittedColumnCheck {
  private static final int MAX_CACHED_RECORD_COUNT = 1 << 23;

  private record StoredColumn(SegmentRef segment, String name) {}

  private final IngestContext context;

  /** The hashed identities of the records that have a value, so that a segment is read once. */
  private final Cache<StoredColumn, LongSet> recordsWithValues =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_RECORD_COUNT)
          .weigher((StoredColumn _, LongSet records) -> 64 + records.size())
          .build();

  public OmittedColumnCheck(IngestContext context) {
    this.context = context;
  }

  /** Does nothing if the rows of {@code batch} have no record ids and are separate records. */
  public void checkBatch(DatasetInfo dataset, String producerId, RecordBatch batch) {
    List<String> omittedNames =
        dataset.schema().columns().stream()
            .map(Schema.Column::name)
            .filter(name -> batch.schema().indexOf(name) < 0)
            .toList();
    if (omittedNames.isEmpty()) {
      return;
    }
    RecordBatch rows = batch;
    if (batch.recordIds()[0] == RecordBatch.NO_RECORD_ID) {
      if (context.findRepeats(dataset.name(), producerId) != Repeats.REVISIONS) {
        return;
      }
      rows = batch.withRecordIds(new long[batch.rowCount()]);
    }
    long[] identities = hashIdentities(rows);
    long[] eventTimes = Arrays.stream(rows.eventTimes(), 0, rows.rowCount()).sorted().toArray();
    for (SegmentRef segment : context.catalog().getManifest(dataset.datasetId()).segments()) {
      if (containsAnyTime(segment.statistics(), eventTimes)) {
        for (String name : omittedNames) {
          checkColumn(new StoredColumn(segment, name), rows, identities);
        }
      }
    }
  }

  private void checkColumn(StoredColumn column, RecordBatch rows, long[] identities) {
    LongSet records = recordsWithValues.get(column, this::findRecordsWithValues);
    for (int row = 0; row < identities.length; row++) {
      if (!rows.deleted()[row] && records.contains(identities[row])) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT,
            ("Key '%s' at event_time %s revises a record, but the batch omits its column '%s'. A"
                    + " revision replaces the whole row: send that column, with the value to keep"
                    + " or with a null")
                .formatted(rows.getKey(row), Times.format(rows.eventTimes()[row]), column.name()));
      }
    }
  }

  private LongSet findRecordsWithValues(StoredColumn column) {
    Segment segment = context.loadSegment(column.segment());
    var records = new LongOpenHashSet();
    int columnIndex = segment.getSchema().indexOf(column.name());
    if (columnIndex >= 0) {
      RecordBatch rows = segment.readBatch();
      long[] identities = hashIdentities(rows);
      for (int row = 0; row < identities.length; row++) {
        if (!rows.columns().get(columnIndex).isNull(row)) {
          records.add(identities[row]);
        }
      }
    }
    return records;
  }

  private static boolean containsAnyTime(SegmentStatistics segment, long[] sortedTimes) {
    int index = Arrays.binarySearch(sortedTimes, segment.minEventTime());
    index = index < 0 ? ~index : index;
    return index < sortedTimes.length && sortedTimes[index] <= segment.maxEventTime();
  }

  private static long[] hashIdentities(RecordBatch rows) {
    long[] keyHashes =
        Arrays.stream(rows.keys()).mapToLong(key -> ContentHash.of(key).toLong()).toArray();
    long[] identities = new long[rows.rowCount()];
    Arrays.setAll(
        identities,
        row ->
            HashCommon.murmurHash3(keyHashes[rows.keyCodes()[row]] ^ rows.eventTimes()[row])
                + rows.recordIds()[row]);
    return identities;
  }
}
