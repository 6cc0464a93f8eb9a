package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.engine.bars.fold.StringCodes;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/** The rows of a segment whose known time the folder has not reached yet. Not thread-safe. */
final class PendingSegment {
  /** Receives a version as the fields of {@link KeyRecords}, in an array that is reused. */
  @FunctionalInterface
  interface VersionSink {
    void accept(int slot, long[] fields);
  }

  private final Segment segment;
  private final KeySlots keys;
  private final StringDictionary strings;
  private int[] rows;
  private long[] knownTimes;
  private long minKnownTime = Long.MAX_VALUE;
  private int rowCount;

  /** Selects the rows of {@code segment} that become known after {@code afterTime}. */
  PendingSegment(Segment segment, long afterTime, KeySlots keys, StringDictionary strings) {
    this.segment = segment;
    this.keys = keys;
    this.strings = strings;
    int segmentRowCount = segment.getStatistics().rowCount();
    rows = new int[segmentRowCount];
    knownTimes = new long[segmentRowCount];
    for (int row = 0; row < segmentRowCount; row++) {
      long knownTime = segment.getKnownTime(row);
      if (knownTime > afterTime) {
        keepRow(row, knownTime);
      }
    }
    trimArrays();
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  /** Removes the rows known by {@code time}, and passes on those that {@code view} covers. */
  void drainRows(long time, DatasetView view, VersionSink sink) {
    if (minKnownTime > time) {
      return;
    }
    DatasetView.Coverage coverage = view.getCoverage();
    IntToDoubleFunction[] columns = bindColumns(coverage.columnNames());
    long[] fields = new long[KeyRecords.FIRST_VALUE + columns.length];
    int oldRowCount = rowCount;
    rowCount = 0;
    minKnownTime = Long.MAX_VALUE;
    int keyIndex = -1;
    int keyEndRow = 0;
    int slot = -1;
    for (int index = 0; index < oldRowCount; index++) {
      int row = rows[index];
      if (knownTimes[index] > time) {
        keepRow(row, knownTimes[index]);
        continue;
      }
      fields[KeyRecords.EVENT_TIME] = segment.getEventTimes().get(row);
      if (fields[KeyRecords.EVENT_TIME] <= coverage.expiryTime()) {
        continue;
      }
      if (row >= keyEndRow) {
        keyIndex = segment.findKeyIndex(row, keyIndex + 1);
        slot = keys.resolveSlot(segment.getKeys(), keyIndex);
        keyEndRow = segment.getKeyStart(keyIndex + 1);
      }
      if (view.includesSlot(slot)) {
        fields[KeyRecords.KNOWN_TIME] = knownTimes[index];
        readRemainingFields(row, columns, fields);
        sink.accept(slot, fields);
      }
    }
    trimArrays();
  }

  private void trimArrays() {
    if (rowCount < rows.length / 2) {
      rows = Arrays.copyOf(rows, rowCount);
      knownTimes = Arrays.copyOf(knownTimes, rowCount);
    }
  }

  private void keepRow(int row, long knownTime) {
    rows[rowCount] = row;
    knownTimes[rowCount++] = knownTime;
    minKnownTime = Math.min(minKnownTime, knownTime);
  }

  private void readRemainingFields(int row, IntToDoubleFunction[] columns, long[] fields) {
    fields[KeyRecords.RECORD_ID] = segment.getRecordIds().get(row);
    fields[KeyRecords.ORDINAL_AND_DELETED] =
        2 * segment.getOrdinal(row) + (segment.getDeletedRows().contains(row) ? 1 : 0);
    for (int index = 0; index < columns.length; index++) {
      fields[KeyRecords.FIRST_VALUE + index] =
          Double.doubleToRawLongBits(columns[index].applyAsDouble(row));
    }
  }

  private IntToDoubleFunction[] bindColumns(List<String> names) {
    IntToDoubleFunction[] columns = new IntToDoubleFunction[names.size()];
    for (int index = 0; index < columns.length; index++) {
      SegmentColumn column = segment.findColumn(names.get(index));
      if (column == null) {
        columns[index] = _ -> Double.NaN;
      } else {
        var codes = new StringCodes(column.getDictionary(), strings);
        columns[index] = row -> codes.translate(column.getNumber(row));
      }
    }
    return columns;
  }
}
