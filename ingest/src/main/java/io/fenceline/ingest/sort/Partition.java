package io.fenceline.ingest.sort;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.PackedLongs;
import io.fenceline.core.segment.StringTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of all runs with an event time in one range. */
final class Partition {
  private record Slice(SortedRun run, int fromRow, int toRow, int offset) {
    int getEndOffset() {
      return offset + toRow - fromRow;
    }
  }

  private final List<Slice> slices = new ArrayList<>();
  private int rowCount;

  /** Selects the event times in (afterTime, throughTime]. */
  Partition(List<SortedRun> runs, long afterTime, long throughTime) {
    for (SortedRun run : runs) {
      int fromRow = run.countRowsThrough(afterTime);
      int toRow = run.countRowsThrough(throughTime);
      if (toRow > fromRow) {
        slices.add(new Slice(run, fromRow, toRow, rowCount));
        rowCount += toRow - fromRow;
      }
    }
  }

  RecordBatch readBatch(Schema schema, SharedKeys sharedKeys) {
    ValueColumn keys = readField(SortedRun.KEY, ColumnType.STRING, sharedKeys.copyDictionary());
    List<ValueColumn> columns = new ArrayList<>();
    for (Schema.Column column : schema.columns()) {
      columns.add(
          readField(SortedRun.FIRST_VALUE + columns.size(), column.type(), new StringDictionary()));
    }
    return new RecordBatch(
        schema,
        rowCount,
        keys.dictionary(),
        keys.narrowCodes(),
        readIntegers(SortedRun.EVENT_TIME),
        readIntegers(SortedRun.RECORD_ID),
        readIntegers(SortedRun.KNOWN_TIME),
        readIntegers(SortedRun.ORDINAL),
        readField(SortedRun.DELETED, ColumnType.BOOLEAN, new StringDictionary()).findTrueRows(),
        columns);
  }

  private long[] readIntegers(int fieldIndex) {
    return readField(fieldIndex, ColumnType.INT64, new StringDictionary()).values();
  }

  private ValueColumn readField(int fieldIndex, ColumnType type, StringDictionary dictionary) {
    long[] values = new long[rowCount];
    boolean[] nulls = null;
    for (Slice slice : slices) {
      SortedRun.Field field = slice.run().getField(fieldIndex);
      PackedLongs nullFlags = field.nulls();
      if (nullFlags != null) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        nullFlags.read(slice.fromRow(), slice.toRow(), values, slice.offset());
        for (int row = slice.offset(); row < slice.getEndOffset(); row++) {
          nulls[row] = values[row] != 0;
        }
      }
      field.values().read(slice.fromRow(), slice.toRow(), values, slice.offset());
      if (field.dictionary().size() > 0) {
        translateCodes(slice, values, nulls, field.dictionary(), dictionary);
      }
    }
    return new ValueColumn(type, values, nulls, dictionary.toArray());
  }

  private static void translateCodes(
      Slice slice,
      long[] codes,
      boolean @Nullable [] nulls,
      StringTable source,
      StringDictionary target) {
    int[] targetCodes = new int[source.size()];
    Arrays.fill(targetCodes, -1);
    for (int row = slice.offset(); row < slice.getEndOffset(); row++) {
      if (nulls == null || !nulls[row]) {
        int code = (int) codes[row];
        if (targetCodes[code] < 0) {
          targetCodes[code] = target.intern(source.getString(code));
        }
        codes[row] = targetCodes[code];
      }
    }
  }
}
