package io.fenceline.client.ingest;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The feed encoding of the Java client: named columns in CBOR, with times in nanoseconds. It spares
 * producers the Arrow libraries and the JVM options that those need.
 */
public record NativeBatch(
    int formatVersion, int rowCount, List<String> names, List<ValueColumn> columns) {
  /** The options with which a gateway reads it. */
  public static final ReadOptions READ_OPTIONS =
      ReadOptions.fromJson("{\"format\": \"native\", \"time_unit\": \"ns\"}");

  /** An optional last column: a JSON array of the columns that each row has, or null for all. */
  public static final String SOURCE_COLUMNS = "__source_columns__";

  private static final int FORMAT_VERSION = 1;

  /** Only a batch with {@link #SOURCE_COLUMNS} has it, so that older gateways take all others. */
  private static final int SOURCE_COLUMNS_VERSION = 2;

  /** Encodes all but the known times and ordinals, which the cluster assigns. */
  public static byte[] encode(RecordBatch batch) {
    int rowCount = batch.rowCount();
    long[] keyCodes = new long[rowCount];
    long[] deleted = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      keyCodes[row] = batch.keyCodes()[row];
      deleted[row] = batch.deleted()[row] ? 1 : 0;
    }
    Map<String, ValueColumn> columns = new LinkedHashMap<>();
    columns.put(ReadOptions.KEY, new ValueColumn(ColumnType.STRING, keyCodes, null, batch.keys()));
    columns.put(
        ReadOptions.EVENT_TIME, new ValueColumn(ColumnType.INT64, batch.eventTimes(), null));
    columns.put(ReadOptions.RECORD_ID, new ValueColumn(ColumnType.INT64, batch.recordIds(), null));
    columns.put(ReadOptions.DELETED, new ValueColumn(ColumnType.BOOLEAN, deleted, null));
    for (int index = 0; index < batch.columns().size(); index++) {
      String name = batch.schema().columns().get(index).name();
      if (ReadOptions.DEFAULT_NAMES.contains(name)) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT, "A value column cannot have the reserved name '" + name + "'");
      }
      ValueColumn column = batch.columns().get(index);
      if (!name.equals(SOURCE_COLUMNS) || !IntStream.range(0, rowCount).allMatch(column::isNull)) {
        columns.put(name, column);
      }
    }
    return Codec.encode(
        new NativeBatch(
            columns.containsKey(SOURCE_COLUMNS) ? SOURCE_COLUMNS_VERSION : FORMAT_VERSION,
            rowCount,
            List.copyOf(columns.keySet()),
            columns.values().stream().map(column -> trimColumn(column, rowCount)).toList()));
  }

  public static NativeBatch decode(byte[] bytes) {
    NativeBatch batch = Codec.decode(bytes, NativeBatch.class);
    if (batch.formatVersion() != FORMAT_VERSION
        && batch.formatVersion() != SOURCE_COLUMNS_VERSION) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "The native batch has format_version=%d, expected %d or %d"
              .formatted(batch.formatVersion(), FORMAT_VERSION, SOURCE_COLUMNS_VERSION));
    }
    return batch;
  }

  private static ValueColumn trimColumn(ValueColumn column, int rowCount) {
    boolean[] nulls = column.nulls();
    return new ValueColumn(
        column.type(),
        Arrays.copyOf(column.values(), rowCount),
        nulls != null && IntStream.range(0, rowCount).anyMatch(column::isNull)
            ? Arrays.copyOf(nulls, rowCount)
            : null,
        column.dictionary());
  }
}
