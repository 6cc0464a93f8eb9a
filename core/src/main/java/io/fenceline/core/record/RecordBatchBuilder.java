package io.fenceline.core.record;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds one {@link RecordBatch} row by row. {@link #addRow} starts a row whose values are all
 * null, and the setters apply to the newest row. Not thread-safe.
 */
public final class RecordBatchBuilder {
  private static final int MAX_EXPECTED_KEY_COUNT = 4_096;

  private final Schema schema;
  private final ColumnType[] types;
  private final StringDictionary keys;
  private final StringDictionary[] dictionaries;
  private final long[][] values;
  private final boolean[][] nulls;
  private final IdentityHashMap<Schema, int[]> sourceIndexes = new IdentityHashMap<>();
  private int[] keyCodes = {};
  private long[] eventTimes = {};
  private long[] recordIds = {};
  private long[] knownTimes = {};
  private long[] ordinals = {};
  private boolean[] deleted = {};
  private int rowCount;

  public RecordBatchBuilder(Schema schema) {
    this(schema, 64);
  }

  public RecordBatchBuilder(Schema schema, int expectedRowCount) {
    this.schema = schema;
    keys = new StringDictionary(Math.min(expectedRowCount, MAX_EXPECTED_KEY_COUNT));
    int columnCount = schema.columns().size();
    types = new ColumnType[columnCount];
    Arrays.setAll(types, index -> schema.columns().get(index).type());
    values = new long[columnCount][0];
    nulls = new boolean[columnCount][0];
    dictionaries = new StringDictionary[columnCount];
    Arrays.setAll(dictionaries, _ -> new StringDictionary());
    resize(Math.max(1, expectedRowCount));
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Starts a row. Its ordinal is its index in the batch, unless {@link #setOrdinal} follows. */
  public RecordBatchBuilder addRow(
      String key, long eventTime, long recordId, long knownTime, boolean isDeleted) {
    if (rowCount == keyCodes.length) {
      resize(Math.multiplyExact(rowCount, 2));
    }
    keyCodes[rowCount] = keys.intern(key);
    eventTimes[rowCount] = eventTime;
    recordIds[rowCount] = recordId;
    knownTimes[rowCount] = knownTime;
    ordinals[rowCount] = rowCount;
    deleted[rowCount] = isDeleted;
    for (boolean[] columnNulls : nulls) {
      columnNulls[rowCount] = true;
    }
    rowCount++;
    return this;
  }

  public RecordBatchBuilder setOrdinal(long ordinal) {
    ordinals[rowCount - 1] = ordinal;
    return this;
  }

  public RecordBatchBuilder setDouble(int columnIndex, double value) {
    return setBits(columnIndex, ColumnType.FLOAT64, Double.doubleToRawLongBits(value));
  }

  public RecordBatchBuilder setLong(int columnIndex, long value) {
    return setBits(columnIndex, ColumnType.INT64, value);
  }

  public RecordBatchBuilder setBoolean(int columnIndex, boolean value) {
    return setBits(columnIndex, ColumnType.BOOLEAN, value ? 1 : 0);
  }

  public RecordBatchBuilder setString(int columnIndex, String value) {
    return setBits(columnIndex, ColumnType.STRING, dictionaries[columnIndex].intern(value));
  }

  /** Copies every row of {@code source}; see {@link #addRows}. */
  public RecordBatchBuilder addBatch(RecordBatch source) {
    return addRows(source, 0, source.rowCount());
  }

  /**
   * Copies the rows [fromRow, toRow) of {@code source} with their ordinals. Columns are matched by
   * name, and one that {@code source} lacks is null. An INT64 column may be widened to FLOAT64, and
   * exact integers narrowed again.
   */
  public RecordBatchBuilder addRows(RecordBatch source, int fromRow, int toRow) {
    int count = toRow - fromRow;
    copySystemColumns(source, fromRow, count);
    int[] indexes = sourceIndexes.computeIfAbsent(source.schema(), this::matchColumns);
    for (int index = 0; index < values.length; index++) {
      if (indexes[index] >= 0) {
        copyValues(index, source.columns().get(indexes[index]), fromRow, count);
      } else {
        Arrays.fill(nulls[index], rowCount, rowCount + count, true);
      }
    }
    rowCount += count;
    return this;
  }

  private void copyValues(int columnIndex, ValueColumn source, int fromRow, int count) {
    boolean isSameEncoding =
        source.type() == types[columnIndex] && source.type() != ColumnType.STRING;
    if (isSameEncoding && source.nulls() == null) {
      System.arraycopy(source.values(), fromRow, values[columnIndex], rowCount, count);
      Arrays.fill(nulls[columnIndex], rowCount, rowCount + count, false);
      return;
    }
    Arrays.fill(nulls[columnIndex], rowCount, rowCount + count, true);
    for (int row = 0; row < count; row++) {
      copyValue(columnIndex, source, fromRow + row, rowCount + row);
    }
  }

  /**
   * Copies row {@code rows[i]} of {@code sources[i]} for each i below {@code count}, as {@link
   * #addRows} would. It copies by column, because the columns of a wide row exceed the cache.
   */
  public RecordBatchBuilder gatherRows(RecordBatch[] sources, int[] rows, int count) {
    int firstRow = rowCount;
    int[][] indexes = new int[count][];
    for (int index = 0; index < count; index++, rowCount++) {
      copySystemColumns(sources[index], rows[index], 1);
      indexes[index] = sourceIndexes.computeIfAbsent(sources[index].schema(), this::matchColumns);
    }
    for (int column = 0; column < values.length; column++) {
      Arrays.fill(nulls[column], firstRow, rowCount, true);
      for (int index = 0; index < count; index++) {
        if (indexes[index][column] >= 0) {
          copyValue(
              column,
              sources[index].columns().get(indexes[index][column]),
              rows[index],
              firstRow + index);
        }
      }
    }
    return this;
  }

  private void copySystemColumns(RecordBatch source, int fromRow, int count) {
    if (count > keyCodes.length - rowCount) {
      resize(Math.addExact(rowCount, Math.max(rowCount, count)));
    }
    int[] sourceCodes = source.keyCodes();
    for (int index = 0; index < count; index++) {
      keyCodes[rowCount + index] =
          index > 0 && sourceCodes[fromRow + index] == sourceCodes[fromRow + index - 1]
              ? keyCodes[rowCount + index - 1]
              : keys.intern(source.getKey(fromRow + index));
    }
    System.arraycopy(source.eventTimes(), fromRow, eventTimes, rowCount, count);
    System.arraycopy(source.recordIds(), fromRow, recordIds, rowCount, count);
    System.arraycopy(source.knownTimes(), fromRow, knownTimes, rowCount, count);
    System.arraycopy(source.ordinals(), fromRow, ordinals, rowCount, count);
    System.arraycopy(source.deleted(), fromRow, deleted, rowCount, count);
  }

  /** Returns the rows added so far. The batch shares this builder's arrays. */
  public RecordBatch build() {
    List<ValueColumn> columns = new ArrayList<>();
    for (int index = 0; index < values.length; index++) {
      ColumnType type = schema.columns().get(index).type();
      columns.add(
          new ValueColumn(type, values[index], nulls[index], dictionaries[index].toArray()));
    }
    return new RecordBatch(
        schema,
        rowCount,
        keys.toArray(),
        keyCodes,
        eventTimes,
        recordIds,
        knownTimes,
        ordinals,
        deleted,
        columns);
  }

  /** Returns each column's index in {@code source}, or -1. */
  private int[] matchColumns(Schema source) {
    return source.equals(schema)
        ? IntStream.range(0, types.length).toArray()
        : schema.columns().stream().mapToInt(column -> source.indexOf(column.name())).toArray();
  }

  private void copyValue(int columnIndex, ValueColumn source, int sourceRow, int row) {
    if (source.isNull(sourceRow)) {
      return;
    }
    long bits = source.values()[sourceRow];
    if (source.type() == ColumnType.INT64 && types[columnIndex] == ColumnType.FLOAT64) {
      bits = Double.doubleToRawLongBits((double) bits);
    } else if (source.type() == ColumnType.FLOAT64 && types[columnIndex] == ColumnType.INT64) {
      bits = narrowValue(columnIndex, Double.longBitsToDouble(bits));
    } else {
      checkType(columnIndex, source.type());
      if (source.type() == ColumnType.STRING) {
        bits = dictionaries[columnIndex].intern(source.dictionary()[(int) bits]);
      }
    }
    values[columnIndex][row] = bits;
    nulls[columnIndex][row] = false;
  }

  /** Up to release 0.4.0, compaction widened the integers of sealed rows too. */
  private long narrowValue(int columnIndex, double value) {
    if (!ValueColumn.isExactInteger(value)) {
      throw new FencelineException(
          ErrorCode.SCHEMA_MISMATCH,
          "Column '%s' has the float64 %s, which is not an exact int64. Read a snapshot that was sealed after the column was widened. If a revert has undone that, revert to empty, and import again"
              .formatted(schema.columns().get(columnIndex).name(), value));
    }
    return (long) value;
  }

  private void checkType(int columnIndex, ColumnType type) {
    if (types[columnIndex] != type) {
      throw new IllegalArgumentException(
          "column '%s' has type %s, not %s"
              .formatted(schema.columns().get(columnIndex).name(), types[columnIndex], type));
    }
  }

  private RecordBatchBuilder setBits(int columnIndex, ColumnType type, long bits) {
    checkType(columnIndex, type);
    values[columnIndex][rowCount - 1] = bits;
    nulls[columnIndex][rowCount - 1] = false;
    return this;
  }

  private void resize(int capacity) {
    keyCodes = Arrays.copyOf(keyCodes, capacity);
    eventTimes = Arrays.copyOf(eventTimes, capacity);
    recordIds = Arrays.copyOf(recordIds, capacity);
    knownTimes = Arrays.copyOf(knownTimes, capacity);
    ordinals = Arrays.copyOf(ordinals, capacity);
    deleted = Arrays.copyOf(deleted, capacity);
    for (int index = 0; index < values.length; index++) {
      values[index] = Arrays.copyOf(values[index], capacity);
      nulls[index] = Arrays.copyOf(nulls[index], capacity);
    }
  }
}
