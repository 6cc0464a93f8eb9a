package io.fenceline.ingest.sort;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.PackedLongs;
import io.fenceline.core.segment.PackedLongsEncoder;
import io.fenceline.core.segment.SectionFormat;
import io.fenceline.core.segment.StringTable;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One batch, sorted by event time and then by its row order, bit-packed and read in place. It lives
 * only as long as its sort. Immutable and thread-safe.
 */
final class SortedRun {
  static final int KEY = 0;
  static final int EVENT_TIME = 1;
  static final int RECORD_ID = 2;
  static final int KNOWN_TIME = 3;
  static final int ORDINAL = 4;
  static final int DELETED = 5;
  static final int FIRST_VALUE = 6;

  private static final SectionFormat FORMAT = new SectionFormat("FLSR", 1);

  /** A field of the records, with 1 in {@code nulls} for a null row. */
  record Field(PackedLongs values, @Nullable PackedLongs nulls, StringTable dictionary) {}

  private final int rowCount;
  private final long minEventTime;
  private final long maxEventTime;
  private final List<Field> fields = new ArrayList<>();

  SortedRun(MemorySegment memory, int rowCount) {
    this.rowCount = rowCount;
    Iterator<MemorySegment> sections = FORMAT.splitSections(memory).iterator();
    while (sections.hasNext()) {
      var values = new PackedLongs(sections.next());
      MemorySegment nulls = sections.next();
      fields.add(
          new Field(
              values,
              nulls.byteSize() == 0 ? null : new PackedLongs(nulls),
              new StringTable(sections.next())));
    }
    minEventTime = getEventTime(0);
    maxEventTime = getEventTime(rowCount - 1);
  }

  static byte[] encode(RecordBatch batch) {
    var encoder = new Encoder(batch);
    int[] keyCodes = batch.keyCodes();
    long[] wideKeyCodes = new long[batch.rowCount()];
    Arrays.setAll(wideKeyCodes, row -> keyCodes[row]);
    encoder.addField(new ValueColumn(ColumnType.STRING, wideKeyCodes, null, batch.keys()));
    long[] deleted = encoder.widenFlags(batch.deleted());
    for (long[] values :
        List.of(
            batch.eventTimes(), batch.recordIds(), batch.knownTimes(), batch.ordinals(), deleted)) {
      encoder.addField(new ValueColumn(ColumnType.INT64, values, null));
    }
    batch.columns().forEach(encoder::addField);
    return FORMAT.joinSections(encoder.sections);
  }

  int getRowCount() {
    return rowCount;
  }

  Field getField(int fieldIndex) {
    return fields.get(fieldIndex);
  }

  long getEventTime(int row) {
    return fields.get(EVENT_TIME).values().get(row);
  }

  /** Returns the number of rows with an event time at or before {@code time}. */
  int countRowsThrough(long time) {
    if (time < minEventTime) {
      return 0;
    }
    return time >= maxEventTime
        ? rowCount
        : fields.get(EVENT_TIME).values().findFirstAbove(0, rowCount, time);
  }

  long getDictionaryByteCount() {
    return fields.stream().mapToLong(field -> field.dictionary().memory().byteSize()).sum();
  }

  private static final class Encoder {
    private final List<MemorySegment> sections = new ArrayList<>();
    private final int[] sortedRows;
    private final long[] buffer;

    Encoder(RecordBatch batch) {
      buffer = new long[batch.rowCount()];
      sortedRows = TimeOrder.sortRows(batch.eventTimes(), batch.rowCount());
    }

    void addField(ValueColumn column) {
      boolean[] nulls = column.nulls();
      sections.add(packValues(column.values()));
      sections.add(nulls == null ? MemorySegment.NULL : packValues(widenFlags(nulls)));
      sections.add(StringTable.encode(column.dictionary()).memory());
    }

    long[] widenFlags(boolean[] flags) {
      long[] values = new long[buffer.length];
      for (int row = 0; row < values.length; row++) {
        values[row] = flags[row] ? 1 : 0;
      }
      return values;
    }

    private MemorySegment packValues(long[] values) {
      for (int row = 0; row < buffer.length; row++) {
        buffer[row] = values[sortedRows[row]];
      }
      return PackedLongsEncoder.encode(buffer);
    }
  }
}
