package io.fenceline.ingest.sort;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.CountingSort;
import io.fenceline.core.segment.PackedLongs;
import io.fenceline.core.segment.PackedLongsEncoder;
import io.fenceline.core.segment.RowSorter;
import io.fenceline.core.segment.SectionFormat;
import io.fenceline.core.segment.StringTable;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One batch, sorted by event time and then by its row order, bit-packed and read in place. It lives
 * only as long as its sort. Immutable and thread-safe.
 */
final class SortedRun {
  /** Its codes are those of the {@link SharedKeys} if its dictionary is empty. */
  static final int KEY = 0;

  static final int EVENT_TIME = 1;
  static final int RECORD_ID = 2;
  static final int KNOWN_TIME = 3;
  static final int ORDINAL = 4;
  static final int DELETED = 5;
  static final int FIRST_VALUE = 6;

  private static final SectionFormat FORMAT = new SectionFormat("FLSR", 1);
  private static final String[] NO_STRINGS = {};

  /** A field of the records, with 1 in {@code nulls} for a null row. */
  record Field(PackedLongs values, @Nullable PackedLongs nulls, StringTable dictionary) {}

  private final int rowCount;
  private final long minEventTime;
  private final long maxEventTime;
  private final List<Field> fields;

  SortedRun(RecordBatch batch, SharedKeys sharedKeys, ScratchSpace space) {
    var encoder = new Encoder(batch, space);
    encoder.addKeys(batch.keys(), batch.keyCodes(), sharedKeys);
    for (long[] values :
        List.of(batch.eventTimes(), batch.recordIds(), batch.knownTimes(), batch.ordinals())) {
      encoder.addField(encoder.packValues(values), null, NO_STRINGS);
    }
    encoder.addField(encoder.packFlags(batch.deleted()), null, NO_STRINGS);
    for (ValueColumn column : batch.columns()) {
      encoder.addField(encoder.packValues(column.values()), column.nulls(), column.dictionary());
    }
    fields = encoder.fields;
    rowCount = batch.rowCount();
    minEventTime = getEventTime(0);
    maxEventTime = getEventTime(rowCount - 1);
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
    private final List<Field> fields = new ArrayList<>();
    private final ScratchSpace space;
    private final int[] sortedRows;
    private final long[] buffer;

    Encoder(RecordBatch batch, ScratchSpace space) {
      this.space = space;
      buffer = new long[batch.rowCount()];
      sortedRows = CountingSort.listIndexes(batch.rowCount());
      new RowSorter(batch.eventTimes(), sortedRows).sortSlice(0, batch.rowCount());
    }

    /** Stores the field at once, while its bytes are in the CPU's cache. */
    void addField(MemorySegment values, boolean @Nullable [] nulls, String[] dictionary) {
      MemorySegment nullFlags = nulls == null ? MemorySegment.NULL : packFlags(nulls);
      byte[] bytes =
          FORMAT.joinSections(List.of(values, nullFlags, StringTable.encode(dictionary).memory()));
      List<MemorySegment> stored = FORMAT.splitSections(space.storeBlock(bytes));
      fields.add(
          new Field(
              new PackedLongs(stored.get(0)),
              nulls == null ? null : new PackedLongs(stored.get(1)),
              new StringTable(stored.get(2))));
    }

    void addKeys(String[] keys, int[] codes, SharedKeys sharedKeys) {
      int[] sharedCodes = sharedKeys.internKeys(keys);
      if (sharedCodes == null) {
        addField(packCodes(codes, CountingSort.listIndexes(keys.length)), null, keys);
      } else {
        addField(packCodes(codes, sharedCodes), null, NO_STRINGS);
      }
    }

    MemorySegment packValues(long[] values) {
      return PackedLongsEncoder.encode(values, sortedRows);
    }

    MemorySegment packFlags(boolean[] flags) {
      for (int row = 0; row < buffer.length; row++) {
        buffer[row] = flags[row] ? 1 : 0;
      }
      return packValues(buffer);
    }

    private MemorySegment packCodes(int[] codes, int[] newCodes) {
      for (int row = 0; row < buffer.length; row++) {
        buffer[row] = newCodes[codes[row]];
      }
      return packValues(buffer);
    }
  }
}
