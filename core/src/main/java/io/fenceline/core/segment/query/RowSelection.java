package io.fenceline.core.segment.query;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;

/** Row indexes in output order. Copying by column lets the cache misses of many rows overlap. */
record RowSelection(int[] rows) {
  /** Returns the selected rows, which share the dictionaries of {@code batch}. */
  RecordBatch gatherRows(RecordBatch batch) {
    return new RecordBatch(
        batch.schema(),
        rows.length,
        batch.keys(),
        gatherInts(batch.keyCodes()),
        gatherLongs(batch.eventTimes()),
        gatherLongs(batch.recordIds()),
        gatherLongs(batch.knownTimes()),
        gatherLongs(batch.ordinals()),
        gatherFlags(batch.deleted()),
        batch.columns().stream().map(this::gatherColumn).toList());
  }

  private ValueColumn gatherColumn(ValueColumn column) {
    boolean[] nulls = column.nulls();
    return new ValueColumn(
        column.type(),
        gatherLongs(column.values()),
        nulls == null ? null : gatherFlags(nulls),
        column.dictionary());
  }

  private int[] gatherInts(int[] source) {
    int[] target = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      target[index] = source[rows[index]];
    }
    return target;
  }

  private long[] gatherLongs(long[] source) {
    long[] target = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      target[index] = source[rows[index]];
    }
    return target;
  }

  private boolean[] gatherFlags(boolean[] source) {
    boolean[] target = new boolean[rows.length];
    for (int index = 0; index < rows.length; index++) {
      target[index] = source[rows[index]];
    }
    return target;
  }
}
