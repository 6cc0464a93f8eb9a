package io.fenceline.ingest.sort;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.CountingSort;
import io.fenceline.core.segment.PackedLongs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of all runs with an event time in one range. Not thread-safe.
 *
 * <p>It unpacks each field straight into groups of one key, so that sorting the rows and checking
 * them for repeats stay within the CPU's cache.
 */
final class Partition {
  private static final int MAX_SLICE_ROW_COUNT = 4096;

  /** The rows [fromRow, toRow) of a run, which follow {@code offset} rows of earlier slices. */
  private record Slice(SortedRun run, int fromRow, int toRow, int offset) {
    int getRowCount() {
      return toRow - fromRow;
    }
  }

  private final ArrayPool arrays;
  private final List<Slice> slices = new ArrayList<>();
  private final long[] buffer = new long[MAX_SLICE_ROW_COUNT];

  /** The batch's row for each row of the slices. */
  private final int[] positions;

  /** Selects the event times in (afterTime, throughTime]. */
  Partition(List<SortedRun> runs, long afterTime, long throughTime, ArrayPool arrays) {
    this.arrays = arrays;
    int rowCount = 0;
    for (SortedRun run : runs) {
      int endRow = run.countRowsThrough(throughTime);
      for (int row = run.countRowsThrough(afterTime); row < endRow; row += MAX_SLICE_ROW_COUNT) {
        slices.add(new Slice(run, row, Math.min(endRow, row + MAX_SLICE_ROW_COUNT), rowCount));
        rowCount += slices.getLast().getRowCount();
      }
    }
    positions = new int[rowCount];
  }

  RecordBatch readBatch(Schema schema, SharedKeys sharedKeys) {
    StringDictionary dictionary = sharedKeys.copyDictionary();
    int[] keyCodes = readKeyCodes(new CodeTranslator(dictionary));
    String[] keys = dictionary.toArray();
    groupByKey(keyCodes, keys);
    List<ValueColumn> columns = new ArrayList<>();
    for (Schema.Column column : schema.columns()) {
      columns.add(readField(SortedRun.FIRST_VALUE + columns.size(), column.type()));
    }
    return new RecordBatch(
        schema,
        positions.length,
        keys,
        keyCodes,
        readField(SortedRun.EVENT_TIME, ColumnType.INT64).values(),
        readField(SortedRun.RECORD_ID, ColumnType.INT64).values(),
        readField(SortedRun.KNOWN_TIME, ColumnType.INT64).values(),
        readField(SortedRun.ORDINAL, ColumnType.INT64).values(),
        requireNonNull(readFlags(run -> run.getField(SortedRun.DELETED).values())),
        columns);
  }

  private int[] readKeyCodes(CodeTranslator translator) {
    int[] keyCodes = new int[positions.length];
    for (Slice slice : slices) {
      unpackSlice(slice, SortedRun.KEY, translator);
      narrowCodes(slice, keyCodes);
    }
    return keyCodes;
  }

  /** Computes {@code positions} by a counting sort, and sorts {@code keyCodes}. */
  private void groupByKey(int[] keyCodes, String[] keys) {
    int[] rowCounts = CountingSort.countCodes(keyCodes, keyCodes.length, keys.length);
    int[] usedCodes = CountingSort.sortUsedCodes(keys, rowCounts);
    int[] offsets = new int[keys.length];
    int start = 0;
    for (int code : usedCodes) {
      offsets[code] = start;
      start += rowCounts[code];
    }
    assignPositions(keyCodes, offsets);
    for (int code : usedCodes) {
      Arrays.fill(keyCodes, offsets[code] - rowCounts[code], offsets[code], code);
    }
  }

  private void assignPositions(int[] keyCodes, int[] offsets) {
    for (int row = 0; row < positions.length; row++) {
      positions[row] = offsets[keyCodes[row]]++;
    }
  }

  private ValueColumn readField(int fieldIndex, ColumnType type) {
    long[] values = arrays.takeArray(positions.length);
    var dictionary = new StringDictionary();
    var translator = new CodeTranslator(dictionary);
    for (Slice slice : slices) {
      unpackSlice(slice, fieldIndex, translator);
      scatterValues(slice, values);
    }
    boolean[] nulls = readFlags(run -> run.getField(fieldIndex).nulls());
    return new ValueColumn(type, values, nulls, dictionary.toArray());
  }

  /** Returns null if no run has the flags. */
  private boolean @Nullable [] readFlags(Function<SortedRun, @Nullable PackedLongs> getFlags) {
    boolean[] flags = null;
    for (Slice slice : slices) {
      PackedLongs runFlags = getFlags.apply(slice.run());
      if (runFlags != null) {
        flags = flags == null ? new boolean[positions.length] : flags;
        runFlags.read(slice.fromRow(), slice.toRow(), buffer, 0);
        scatterFlags(slice, flags);
      }
    }
    return flags;
  }

  private void unpackSlice(Slice slice, int fieldIndex, CodeTranslator translator) {
    SortedRun.Field field = slice.run().getField(fieldIndex);
    field.values().read(slice.fromRow(), slice.toRow(), buffer, 0);
    if (field.dictionary().size() > 0) {
      translator.translateCodes(field, slice.fromRow(), buffer, slice.getRowCount());
    }
  }

  private void narrowCodes(Slice slice, int[] codes) {
    for (int row = 0, count = slice.getRowCount(), offset = slice.offset(); row < count; row++) {
      codes[offset + row] = (int) buffer[row];
    }
  }

  private void scatterValues(Slice slice, long[] values) {
    for (int row = 0, count = slice.getRowCount(), offset = slice.offset(); row < count; row++) {
      values[positions[offset + row]] = buffer[row];
    }
  }

  private void scatterFlags(Slice slice, boolean[] flags) {
    for (int row = 0, count = slice.getRowCount(); row < count; row++) {
      if (buffer[row] != 0) {
        flags[positions[slice.offset() + row]] = true;
      }
    }
  }
}
