package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.engine.bars.fold.StringCodes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
  private final ShardKeys keys;
  private final StringDictionary strings;
  private final long afterTime;

  /** The remaining rows and their known times. Until the first drain, all rows remain unlisted. */
  private final IntArrayList rows = new IntArrayList();

  private final LongArrayList knownTimes = new LongArrayList();
  private boolean isListed;
  private long minKnownTime;

  /** Selects the rows of {@code segment} that become known after {@code afterTime}. */
  PendingSegment(Segment segment, long afterTime, ShardKeys keys, StringDictionary strings) {
    this.segment = segment;
    this.keys = keys;
    this.strings = strings;
    this.afterTime = afterTime;
    minKnownTime = segment.getStatistics().minKnownTime();
  }

  boolean isEmpty() {
    return isListed && rows.isEmpty();
  }

  /** Removes the rows known by {@code time}, and passes on those that {@code view} covers. */
  void drainRows(long time, DatasetView view, VersionSink sink) {
    if (minKnownTime > time) {
      return;
    }
    try {
      decodeRows(time, new RowDecoder(view, sink));
    } finally {
      segment.verifyReads();
    }
  }

  private void decodeRows(long time, RowDecoder decoder) {
    int rowCount = isListed ? rows.size() : segment.getStatistics().rowCount();
    int[] listedRows = rows.elements();
    long[] listedTimes = knownTimes.elements();
    // The lists are compacted in place: an element is read before it can be overwritten.
    rows.clear();
    knownTimes.clear();
    minKnownTime = Long.MAX_VALUE;
    for (int index = 0; index < rowCount; index++) {
      int row = isListed ? listedRows[index] : index;
      long knownTime = isListed ? listedTimes[index] : segment.getKnownTime(row);
      if (knownTime > time) {
        rows.add(row);
        knownTimes.add(knownTime);
        minKnownTime = Math.min(minKnownTime, knownTime);
      } else if (knownTime > afterTime) {
        decoder.emitRow(row, knownTime);
      }
    }
    isListed = true;
    if (rows.size() < rows.elements().length / 2) {
      rows.trim();
      knownTimes.trim();
    }
  }

  /** Decodes ascending rows for one view. */
  private final class RowDecoder {
    private final DatasetView view;
    private final VersionSink sink;
    private final IntToDoubleFunction[] columns;
    private final long[] fields;
    private int keyIndex = -1;
    private int keyEndRow;
    private int slot;

    RowDecoder(DatasetView view, VersionSink sink) {
      this.view = view;
      this.sink = sink;
      columns = bindColumns(view.getCoverage().columnNames());
      fields = new long[KeyRecords.FIRST_VALUE + columns.length];
    }

    void emitRow(int row, long knownTime) {
      if (row >= keyEndRow) {
        keyIndex = row == keyEndRow ? keyIndex + 1 : segment.findKeyIndex(row, keyIndex + 1);
        keyEndRow = segment.getKeyStart(keyIndex + 1);
        slot = keys.resolveSlot(segment.getKeys(), keyIndex);
      }
      if (slot < 0 || !view.includesSlot(slot)) {
        return;
      }
      fields[KeyRecords.EVENT_TIME] = segment.getEventTimes().get(row);
      if (fields[KeyRecords.EVENT_TIME] > view.getCoverage().expiryTime()) {
        fields[KeyRecords.KNOWN_TIME] = knownTime;
        readRemainingFields(row, columns, fields);
        sink.accept(slot, fields);
      }
    }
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
