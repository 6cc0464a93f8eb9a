package io.fenceline.core.segment;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Decodes slices of several segments into the columns of one batch. */
public final class SliceDecoder {
  private final Schema schema;
  private final StringDictionary keys = new StringDictionary();
  private final int[] keyCodes;
  private final long[] eventTimes;
  private final long[] recordIds;
  private final long[] knownTimes;
  private final long[] ordinals;
  private final boolean[] deleted;
  private final List<ColumnDecoder> columns;
  private int rowCount;

  private SliceDecoder(Schema schema, int capacity) {
    this.schema = schema;
    keyCodes = new int[capacity];
    eventTimes = new long[capacity];
    recordIds = new long[capacity];
    knownTimes = new long[capacity];
    ordinals = new long[capacity];
    deleted = new boolean[capacity];
    columns = schema.columns().stream().map(column -> new ColumnDecoder(column, capacity)).toList();
  }

  /**
   * Returns the rows of {@code slices}, in order. Columns are matched by name, and one that a
   * segment lacks is null. An INT64 column may be widened to FLOAT64.
   */
  public static RecordBatch decodeSlices(Schema schema, List<SegmentSlice> slices) {
    var decoder = new SliceDecoder(schema, Math.toIntExact(SegmentSlice.countRows(slices)));
    slices.forEach(decoder::addSlice);
    return decoder.buildBatch();
  }

  private void addSlice(SegmentSlice slice) {
    columns.forEach(column -> column.addSlice(slice, rowCount));
    Segment segment = slice.segment();
    int keyIndex = 0;
    for (int index = 0; index < slice.runBounds().length; index += 2) {
      int fromRow = slice.runBounds()[index];
      int toRow = slice.runBounds()[index + 1];
      keyIndex = addKeys(segment, fromRow, toRow, keyIndex);
      segment.getEventTimes().read(fromRow, toRow, eventTimes, rowCount);
      segment.getRecordIds().read(fromRow, toRow, recordIds, rowCount);
      segment.readKnownTimes(fromRow, toRow, eventTimes, knownTimes, rowCount);
      segment.readOrdinals(fromRow, toRow, ordinals, rowCount);
      boolean[] flags = segment.getDeletedRows().toArray(fromRow, toRow);
      System.arraycopy(flags, 0, deleted, rowCount, flags.length);
      rowCount += toRow - fromRow;
    }
  }

  /** Returns the segment's index of the last row's key. */
  private int addKeys(Segment segment, int fromRow, int toRow, int minKeyIndex) {
    int keyIndex = segment.findKeyIndex(fromRow, minKeyIndex);
    for (int row = fromRow; row < toRow; keyIndex++) {
      int endRow = Math.min(toRow, segment.getKeyStart(keyIndex + 1));
      int code = keys.intern(segment.getKeys().getString(keyIndex));
      Arrays.fill(keyCodes, rowCount + row - fromRow, rowCount + endRow - fromRow, code);
      row = endRow;
    }
    return keyIndex - 1;
  }

  private RecordBatch buildBatch() {
    return new RecordBatch(
        schema,
        rowCount,
        keys.toArray(),
        keyCodes,
        eventTimes,
        recordIds,
        knownTimes,
        ordinals,
        deleted,
        columns.stream().map(ColumnDecoder::buildColumn).toList());
  }

  private static final class ColumnDecoder {
    private final Schema.Column column;
    private final long[] values;
    private final boolean[] nulls;

    /** The segments' dictionaries, one after the other. */
    private final List<String> dictionary = new ArrayList<>();

    ColumnDecoder(Schema.Column column, int capacity) {
      this.column = column;
      values = new long[capacity];
      nulls = new boolean[capacity];
    }

    void addSlice(SegmentSlice slice, int firstOffset) {
      SegmentColumn source = slice.segment().findColumn(column.name());
      if (source == null) {
        Arrays.fill(nulls, firstOffset, firstOffset + slice.rowCount(), true);
        return;
      }
      int[] bounds = slice.runBounds();
      int offset = firstOffset;
      for (int index = 0; index < bounds.length; index += 2) {
        addRun(source.readValues(bounds[index], bounds[index + 1]), offset);
        offset += bounds[index + 1] - bounds[index];
      }
      Collections.addAll(dictionary, source.getDictionary().toArray());
    }

    ValueColumn buildColumn() {
      return new ValueColumn(column.type(), values, nulls, dictionary.toArray(String[]::new));
    }

    private void addRun(ValueColumn run, int offset) {
      long[] bits = run.values();
      if (run.type() == ColumnType.STRING) {
        Arrays.setAll(bits, row -> bits[row] + dictionary.size());
      } else if (run.type() != column.type()) {
        Arrays.setAll(bits, row -> Double.doubleToRawLongBits((double) bits[row]));
      }
      System.arraycopy(bits, 0, values, offset, bits.length);
      boolean[] runNulls = run.nulls();
      if (runNulls == null) {
        Arrays.fill(nulls, offset, offset + bits.length, false);
      } else {
        System.arraycopy(runNulls, 0, nulls, offset, bits.length);
      }
    }
  }
}
