package io.fenceline.ingest.mapping;

import io.fenceline.core.record.ValueColumn;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Applies the numbers among the {@code --null-value}s by value, and not by spelling. */
final class NullNumbers {
  private NullNumbers() {}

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
