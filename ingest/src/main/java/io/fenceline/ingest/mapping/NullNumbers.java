package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/** Applies the numbers among the {@code --null-value}s by value, and not by spelling. */
public final class NullNumbers {
  private NullNumbers() {}

  /** For rows of a binary format that were read as text. A float64 may have been a float32. */
  public static RecordBatch markNulls(RecordBatch batch, ReadOptions options) {
    var spelling = new TextValues(options);
    List<ValueColumn> columns = new ArrayList<>();
    for (ValueColumn column : batch.columns()) {
      String name = batch.schema().columns().get(columns.size()).name();
      LongSet nullValues = spelling.listNullNumbers(name, column.type());
      if (column.type() == ColumnType.FLOAT64) {
        for (long bits : nullValues.toLongArray()) {
          nullValues.add(Double.doubleToRawLongBits((float) Double.longBitsToDouble(bits)));
        }
      }
      boolean isNumber = column.type() == ColumnType.FLOAT64 || column.type() == ColumnType.INT64;
      columns.add(isNumber ? markNulls(column, nullValues) : column);
    }
    return batch.withColumns(batch.schema(), columns);
  }

  static ValueColumn markNulls(ValueColumn column, LongSet nullValues) {
    if (nullValues.isEmpty()) {
      return column;
    }
    boolean[] nulls = new boolean[column.values().length];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = column.isNull(row) || nullValues.contains(column.values()[row]);
    }
    return new ValueColumn(column.type(), column.values(), nulls);
  }
}
