package io.fenceline.core.record;

import java.util.List;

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

  public String getKey(int row) {
    return keys[keyCodes[row]];
  }
}
