package io.fenceline.ingest.feed;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.core.segment.PackedLongs;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.ingest.SourceMetadata;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a row of one feed batch that revises a record and omits a column for which the record has
 * had a value. Not thread-safe.
 */
final class OmittedColumnCheck {
  private final RecordBatch batch;

  /** The batch's value columns, followed by the dataset's others. */
  private final Schema schema;

  private final IntFunction<BitSet> omissions;

  OmittedColumnCheck(RecordBatch batch, Schema datasetSchema) {
    this.batch = batch;
    schema =
        SourceMetadata.appendColumns(
            SourceMetadata.getValueSchema(batch.schema()),
            datasetSchema.columns().stream()
                .filter(column -> batch.schema().indexOf(column.name()) < 0)
                .toArray(Schema.Column[]::new));
    omissions = SourceMetadata.createOmissionReader(batch, schema);
  }

  boolean isPartialRow(int row) {
    return !batch.deleted()[row] && !omissions.apply(row).isEmpty();
  }

  /** Compares each row with the earlier rows of the batch. */
  @Nullable String findBatchError() {
    if (!SourceMetadata.hasPartialRows(batch)) {
      return null;
    }
    int columnCount = SourceMetadata.getValueSchema(batch.schema()).columns().size();
    Map<RecordKey, BitSet> valuedColumnsByRecord = new HashMap<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      var record = RecordKey.of(batch, row);
      BitSet valuedColumns = valuedColumnsByRecord.computeIfAbsent(record, _ -> new BitSet());
      if (isPartialRow(row) && valuedColumns.intersects(omissions.apply(row))) {
        valuedColumns.and(omissions.apply(row));
        return describeOmission(row, valuedColumns.nextSetBit(0));
      }
      for (int index = 0; index < columnCount; index++) {
        if (!batch.columns().get(index).isNull(row)) {
          valuedColumns.set(index);
        }
      }
    }
    return null;
  }

  /** As {@link StoredRecordReader.RowCheck#findError}. */
  @Nullable String findStoredError(int row, RecordIndex segment, int fromRow, int toRow) {
    if (!isPartialRow(row)) {
      return null;
    }
    PackedLongs ids = segment.getRecordIds();
    long recordId = getRecordId(row);
    int firstRow = BinarySearch.findFirst(fromRow, toRow, each -> ids.get(each) >= recordId);
    int[] versions =
        IntStream.range(firstRow, toRow).takeWhile(each -> ids.get(each) == recordId).toArray();
    return omissions.apply(row).stream()
        .filter(index ->
            Arrays.stream(versions)
                .anyMatch(version -> segment.hasValue(schema.columns().get(index).name(), version)))
        .mapToObj(index -> describeOmission(row, index))
        .findFirst()
        .orElse(null);
  }

  private long getRecordId(int row) {
    return batch.recordIds()[row] == RecordBatch.NO_RECORD_ID ? 0 : batch.recordIds()[row];
  }

  private String describeOmission(int row, int columnIndex) {
    return ("Key '%s' at event_time %s revises a record, but omits its column '%s'. A"
            + " revision replaces the whole row: send that column, with the value to keep"
            + " or with a null")
        .formatted(
            batch.getKey(row),
            Times.format(batch.eventTimes()[row]),
            schema.columns().get(columnIndex).name());
  }
}
