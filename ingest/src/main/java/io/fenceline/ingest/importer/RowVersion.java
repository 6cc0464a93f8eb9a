package io.fenceline.ingest.importer;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.ingest.SourceMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A stored or imported row, decoded for comparison with the others of its key and event time.
 *
 * @param row its index in {@code batch}
 * @param sourceKnownTime the known time in its file, which orders the versions of a record
 * @param values by the columns of the dataset after the import
 * @param omittedColumns the indexes in {@code values} of the columns that its source lacks
 */
record RowVersion(
    RecordBatch batch,
    int row,
    boolean isStored,
    long sourceKnownTime,
    List<@Nullable Object> values,
    BitSet omittedColumns) {

  /** The value columns of {@code batch} are the first columns of {@code schema}. */
  static IntFunction<RowVersion> createReader(RecordBatch batch, boolean isStored, Schema schema) {
    int columnCount = SourceMetadata.getValueSchema(batch.schema()).columns().size();
    ValueColumn sourceTimes = batch.findColumn(TimeColumns.STATED_TIME);
    IntFunction<BitSet> omissions = SourceMetadata.createOmissionReader(batch, schema);
    return row -> {
      @Nullable Object[] values = new Object[schema.columns().size()];
      for (int index = 0; index < columnCount; index++) {
        Object value = batch.columns().get(index).getValue(row);
        // Segments can hold NaN and infinities, which are null to flows.
        values[index] = value instanceof Double number && !Double.isFinite(number) ? null : value;
      }
      long sourceTime =
          sourceTimes == null || sourceTimes.isNull(row)
              ? batch.knownTimes()[row]
              : sourceTimes.values()[row];
      return new RowVersion(
          batch, row, isStored, sourceTime, Arrays.asList(values), omissions.apply(row));
    };
  }

  long getOrdinal() {
    return batch.ordinals()[row];
  }

  long getEventTime() {
    return batch.eventTimes()[row];
  }

  long getRecordId() {
    return batch.recordIds()[row];
  }

  /** Returns the visible time of a stored version. */
  long getKnownTime() {
    return batch.knownTimes()[row];
  }

  /** Changes the source time in {@code batch}, which has that column, and returns the new row. */
  RowVersion setSourceKnownTime(long time) {
    Objects.requireNonNull(batch.findColumn(TimeColumns.STATED_TIME)).values()[row] = time;
    return new RowVersion(batch, row, isStored, time, values, omittedColumns);
  }

  boolean isDeleted() {
    return batch.deleted()[row];
  }

  /** Tells whether the row records its file's known time. */
  boolean hasSourceKnownTime() {
    ValueColumn sourceTimes = batch.findColumn(TimeColumns.STATED_TIME);
    return sourceTimes != null && !sourceTimes.isNull(row);
  }

  /**
   * Returns a cell of {@link SourceMetadata#COLUMN_NAMES} that stays valid if the row gains values.
   */
  String encodeSourceNames(Schema schema) {
    Set<String> names = new TreeSet<>();
    ValueColumn cells = batch.findColumn(SourceMetadata.COLUMN_NAMES);
    if (cells != null && cells.getValue(row) instanceof String cell) {
      names.addAll(SourceMetadata.decodeNames(cell)); // Includes fields without a type.
    }
    for (int index = omittedColumns.nextClearBit(0);
        index < values.size();
        index = omittedColumns.nextClearBit(index + 1)) {
      names.add(schema.columns().get(index).name());
    }
    return SourceMetadata.encodeNames(List.copyOf(names));
  }

  BitSet findNullColumns() {
    var columns = new BitSet();
    for (int index = 0; index < values.size(); index++) {
      columns.set(index, values.get(index) == null);
    }
    return columns;
  }

  RowVersion withNullValues() {
    return new RowVersion(
        batch,
        row,
        isStored,
        sourceKnownTime,
        Arrays.asList(new Object[values.size()]),
        omittedColumns);
  }

  /** Tells whether no view includes this stored version. */
  boolean isSuperseded() {
    return TimeColumns.isSuperseded(batch, row);
  }

  /** Returns what two equal rows share, apart from their times and {@code ignoredColumns}. */
  List<@Nullable Object> getContent(BitSet ignoredColumns) {
    List<@Nullable Object> content = new ArrayList<>(values);
    ignoredColumns.stream().forEach(index -> content.set(index, null));
    content.add(isDeleted());
    return content;
  }

  boolean hasEqualContent(RowVersion other, BitSet ignoredColumns) {
    return getContent(ignoredColumns).equals(other.getContent(ignoredColumns));
  }
}
