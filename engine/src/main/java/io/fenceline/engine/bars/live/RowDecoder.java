package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.DELETED;
import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.FIRST_VALUE;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_AND_FLAGS;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_SHIFT;
import static io.fenceline.engine.bars.live.PagePool.RECORD_ID;
import static io.fenceline.engine.bars.live.PendingRows.MAX_CHUNK_ROW_COUNT;

import io.fenceline.core.segment.Bitmap;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.StringCodes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes those of a segment's ascending rows that a view covers. Each pass over a chunk reads one
 * column, which keeps its loop short and its cache misses independent. Not thread-safe.
 */
final class RowDecoder implements PendingRows.RowSink {
  /** Receives versions as rows of a {@link PagePool}, in arrays that are reused. */
  @FunctionalInterface
  interface VersionSink {
    void accept(int[] slots, long[] fields, int versionCount);
  }

  private record BoundColumn(SegmentColumn values, @Nullable StringCodes codes) {}

  private final Segment segment;
  private final int[] slotsByKeyIndex;
  private final DatasetView view;
  private final VersionSink sink;
  private final @Nullable BoundColumn[] columns;
  private final int fieldCount;
  private final int[] slots = new int[MAX_CHUNK_ROW_COUNT];
  private final long[] column = new long[MAX_CHUNK_ROW_COUNT];
  private final long[] fields;
  private int keyIndex = -1;
  private int keyEndRow;
  private boolean isKeyCovered;

  RowDecoder(Segment segment, int[] slotsByKeyIndex, DatasetView view, VersionSink sink) {
    this.segment = segment;
    this.slotsByKeyIndex = slotsByKeyIndex;
    this.view = view;
    this.sink = sink;
    fieldCount = view.getPool().getFieldCount();
    fields = new long[MAX_CHUNK_ROW_COUNT * fieldCount];
    List<String> names = view.getColumnNames();
    columns = new BoundColumn[names.size()];
    for (int index = 0; index < columns.length; index++) {
      SegmentColumn values = segment.findColumn(names.get(index));
      if (values != null) {
        StringTable table = values.getDictionary();
        columns[index] =
            new BoundColumn(
                values,
                table.size() == 0 ? null : new StringCodes(table, view.getStrings()::internString));
      }
    }
  }

  @Override
  public void accept(int[] rows, long[] knownTimes, int rowCount) {
    int count = selectCoveredRows(rows, knownTimes, rowCount);
    setField(EVENT_TIME, column, count);
    setField(KNOWN_TIME, knownTimes, count);
    segment.getRecordIds().gather(rows, count, column);
    setField(RECORD_ID, column, count);
    gatherOrdinalsAndFlags(rows, count);
    setField(ORDINAL_AND_FLAGS, column, count);
    for (int index = 0; index < columns.length; index++) {
      gatherValues(columns[index], rows, count);
      setField(FIRST_VALUE + index, column, count);
    }
    sink.accept(slots, fields, count);
  }

  /** Moves the covered rows to the front, with their slots and times, and returns their count. */
  private int selectCoveredRows(int[] rows, long[] knownTimes, int rowCount) {
    segment.getEventTimes().gather(rows, rowCount, column);
    long expiryTime = view.getExpiryTime();
    int count = 0;
    for (int index = 0; index < rowCount; index++) {
      if (rows[index] >= keyEndRow) {
        advanceToKeyOf(rows[index]);
      }
      if (isKeyCovered && column[index] > expiryTime) {
        rows[count] = rows[index];
        column[count] = column[index];
        knownTimes[count] = knownTimes[index];
        slots[count++] = slotsByKeyIndex[keyIndex];
      }
    }
    return count;
  }

  private void advanceToKeyOf(int row) {
    keyEndRow = segment.getKeyStart(++keyIndex + 1);
    if (row >= keyEndRow) {
      keyIndex = segment.findKeyIndex(row, keyIndex + 1);
      keyEndRow = segment.getKeyStart(keyIndex + 1);
    }
    isKeyCovered = view.getSelection().contains(slotsByKeyIndex[keyIndex]);
  }

  private void gatherOrdinalsAndFlags(int[] rows, int count) {
    segment.gatherOrdinals(rows, count, column);
    Bitmap deletedRows = segment.getDeletedRows();
    for (int index = 0; index < count; index++) {
      column[index] =
          (column[index] << ORDINAL_SHIFT) | (deletedRows.contains(rows[index]) ? DELETED : 0);
    }
  }

  private void gatherValues(@Nullable BoundColumn source, int[] rows, int count) {
    if (source == null) {
      Arrays.fill(column, Double.doubleToRawLongBits(Double.NaN));
      return;
    }
    source.values.gatherNumberBits(rows, count, column);
    StringCodes codes = source.codes;
    for (int index = 0; codes != null && index < count; index++) {
      column[index] =
          Double.doubleToRawLongBits(codes.translate(Double.longBitsToDouble(column[index])));
    }
  }

  private void setField(int field, long[] values, int count) {
    for (int index = 0; index < count; index++) {
      fields[index * fieldCount + field] = values[index];
    }
  }
}
