package io.fenceline.core.record;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Record versions in columns, in no particular order. Arrays may be longer than {@code rowCount}.
 * They are not copied, and readers never modify them.
 *
 * @param keys the key dictionary, in any order; entries may be unused or repeated
 * @param keyCodes each row's index into {@code keys}
 * @param ordinals each row's position in the append order, which breaks ties of known time
 * @param columns one per column of {@code schema}, in its order
 */
public record RecordBatch(
    Schema schema,
    int rowCount,
    String[] keys,
    int[] keyCodes,
    long[] eventTimes,
    long[] recordIds,
    long[] knownTimes,
    long[] ordinals,
    boolean[] deleted,
    List<ValueColumn> columns) {

  /** The record id of a feed's row that has none. The producer's or dataset's repeats decide it. */
  public static final long NO_RECORD_ID = Long.MIN_VALUE;

  public RecordBatch {
    List<ColumnType> expectedTypes = schema.columns().stream().map(Schema.Column::type).toList();
    List<ColumnType> actualTypes = columns.stream().map(ValueColumn::type).toList();
    if (!actualTypes.equals(expectedTypes)) {
      throw new IllegalArgumentException(
          "columns have types %s, but schema has %s".formatted(actualTypes, expectedTypes));
    }
  }

  public RecordBatch withRecordIds(long[] newRecordIds) {
    return new RecordBatch(
        schema,
        rowCount,
        keys,
        keyCodes,
        eventTimes,
        newRecordIds,
        knownTimes,
        ordinals,
        deleted,
        columns);
  }

  public RecordBatch withColumns(Schema newSchema, List<ValueColumn> newColumns) {
    return new RecordBatch(
        newSchema,
        rowCount,
        keys,
        keyCodes,
        eventTimes,
        recordIds,
        knownTimes,
        ordinals,
        deleted,
        newColumns);
  }

  public @Nullable ValueColumn findColumn(Schema.Column column) {
    int index = schema.indexOf(column.name());
    return index < 0 ? null : columns.get(index);
  }

  /** Tells whether the batch has {@code column}, and a row in which it is not null. */
  public boolean hasValues(Schema.Column column) {
    ValueColumn values = findColumn(column);
    return values != null && !IntStream.range(0, rowCount).allMatch(values::isNull);
  }

  /** Removes {@code column}, and appends it with {@code values} unless they are null. */
  public RecordBatch withColumn(Schema.Column column, @Nullable ValueColumn values) {
    List<Schema.Column> newSchema = new ArrayList<>(schema.columns());
    List<ValueColumn> newColumns = new ArrayList<>(columns);
    int index = newSchema.indexOf(column);
    if (index >= 0) {
      newSchema.remove(index);
      newColumns.remove(index);
    }
    if (values != null) {
      newSchema.add(column);
      newColumns.add(values);
    }
    return withColumns(new Schema(newSchema), newColumns);
  }

  public String getKey(int row) {
    return keys[keyCodes[row]];
  }
}
