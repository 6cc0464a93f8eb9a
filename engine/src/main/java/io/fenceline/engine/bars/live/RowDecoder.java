package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.DELETED;
import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.FIRST_VALUE;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_AND_FLAGS;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_SHIFT;
import static io.fenceline.engine.bars.live.PagePool.RECORD_ID;
import static io.fenceline.engine.bars.live.PendingRows.MAX_CHUNK_ROW_COUNT;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.engine.bars.fold.StringCodes;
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

  private record BoundColumn(SegmentColumn values, StringCodes codes) {}

  private final Segment segment;
  private final int[] slotsByKeyIndex;
  private final DatasetView view;
  private final VersionSink sink;
  private final @Nullable BoundColumn[] columns;
  private final int fieldCount;
  private final int[] slots = new int[MAX_CHUNK_ROW_COUNT];
  private final long[] fields;
  private int keyIndex = -1;
  private int keyEndRow;

  RowDecoder(
      Segment segment,
      int[] slotsByKeyIndex,
      DatasetView view,
      StringDictionary strings,
      VersionSink sink) {
    this.segment = segment;
    this.slotsByKeyIndex = slotsByKeyIndex;
    this.view = view;
    this.sink = sink;
    fieldCount = view.getPool().getFieldCount();
    fields = new long[MAX_CHUNK_ROW_COUNT * fieldCount];
    List<String> names = view.getCoverage().columnNames();
    columns = new BoundColumn[names.size()];
    for (int index = 0; index < columns.length; index++) {
      SegmentColumn column = segment.findColumn(names.get(index));
      if (column != null) {
        columns[index] = new BoundColumn(column, new StringCodes(column.getDictionary(), strings));
      }
    }
  }

  @Override
  public void accept(int[] rows, long[] knownTimes, int rowCount) {
    int count = selectCoveredRows(rows, knownTimes, rowCount);
    readIdentities(rows, count);
    for (int index = 0; index < columns.length; index++) {
      readValues(columns[index], FIRST_VALUE + index, rows, count);
    }
    sink.accept(slots, fields, count);
  }

  /** Moves the covered rows to the front, sets their slots and times, and returns their count. */
  private int selectCoveredRows(int[] rows, long[] knownTimes, int rowCount) {
    long expiryTime = view.getCoverage().expiryTime();
    int count = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      if (row >= keyEndRow) {
        advanceToKeyOf(row);
      }
      int slot = slotsByKeyIndex[keyIndex];
      if (view.includesSlot(slot)) {
        long eventTime = segment.getEventTimes().get(row);
        rows[count] = row;
        slots[count] = slot;
        fields[count * fieldCount + EVENT_TIME] = eventTime;
        fields[count * fieldCount + KNOWN_TIME] = knownTimes[index];
        count += eventTime > expiryTime ? 1 : 0;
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
  }

  private void readIdentities(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      fields[index * fieldCount + RECORD_ID] = segment.getRecordIds().get(row);
      fields[index * fieldCount + ORDINAL_AND_FLAGS] =
          (segment.getOrdinal(row) << ORDINAL_SHIFT)
              | (segment.getDeletedRows().contains(row) ? DELETED : 0);
    }
  }

  private void readValues(@Nullable BoundColumn column, int field, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      double value =
          column == null
              ? Double.NaN
              : column.codes.translate(column.values.getNumber(rows[index]));
      fields[index * fieldCount + field] = Double.doubleToRawLongBits(value);
    }
  }
}
