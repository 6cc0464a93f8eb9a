package io.fenceline.core.segment.query;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.TimeColumns;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/** Iterates over the versions of one segment that a query selects. Not thread-safe. */
final class VersionCursor implements Comparable<VersionCursor> {
  private static final RecordBatch NO_ROWS = new RecordBatchBuilder(Schema.of()).build();
  private static final int CHUNK_ROW_COUNT = 128;
  private static final int CHUNK_STRING_BYTES = 64 << 10;

  private final Segment segment;
  private final RecordQuery query;
  private final boolean hasStrings;
  private final boolean skipsSupersededRows;
  private final PrimitiveIterator.OfInt keyIndexes;
  private int nextSegmentRow;
  private int endSegmentRow;
  private int rangeStart;
  private int rangeEnd;
  private RecordBatch chunk = NO_ROWS;
  private int row;
  private String comparedKey = "";
  private String comparedOtherKey = "";
  private int keyOrder;

  /** With {@code isView}, it skips the versions that no view includes. */
  VersionCursor(Segment segment, RecordQuery query, boolean isView) {
    skipsSupersededRows =
        isView && segment.getSchema().columns().contains(TimeColumns.SUPERSEDED_TIME);
    this.segment = segment;
    this.query = query;
    hasStrings = segment.getSchema().hasStringColumn();
    IntStream indexes =
        query.keys() == null
            ? IntStream.range(0, segment.getKeys().size())
            : query.keys().stream().distinct().mapToInt(segment.getKeys()::findIndex).sorted();
    keyIndexes = indexes.filter(index -> index >= 0).iterator();
  }

  /** Moves to the next version in segment order, and returns false at the end. */
  boolean advanceRow() {
    do {
      while (++row < chunk.rowCount()) {
        if (chunk.knownTimes()[row] <= query.asOfTime()
            && !(skipsSupersededRows && TimeColumns.isSuperseded(chunk, row))) {
          return true;
        }
      }
    } while (readChunk());
    return false;
  }

  /** Returns the decoded rows that include the current one. */
  RecordBatch getChunk() {
    return chunk;
  }

  /** Returns the index of the current row in {@link #getChunk}. */
  int getRow() {
    return row;
  }

  /** Orders the current rows by key, event time, record id, known time and ordinal. */
  @Override
  public int compareTo(VersionCursor other) {
    int order = compareRecord(other.chunk, other.row);
    if (order == 0) {
      order = Long.compare(chunk.knownTimes()[row], other.chunk.knownTimes()[other.row]);
    }
    return order != 0
        ? order
        : Long.compare(chunk.ordinals()[row], other.chunk.ordinals()[other.row]);
  }

  /** Tells whether the current row is a version of the record in {@code otherRow}. */
  boolean isAtRecord(RecordBatch other, int otherRow) {
    return chunk.eventTimes()[row] == other.eventTimes()[otherRow]
        && compareRecord(other, otherRow) == 0;
  }

  private int compareRecord(RecordBatch other, int otherRow) {
    int order = compareKey(other.getKey(otherRow));
    if (order == 0) {
      order = Long.compare(chunk.eventTimes()[row], other.eventTimes()[otherRow]);
    }
    return order != 0 ? order : Long.compare(chunk.recordIds()[row], other.recordIds()[otherRow]);
  }

  /** A run of rows compares the same two strings many times. */
  @SuppressWarnings("ReferenceEquality")
  private int compareKey(String otherKey) {
    String key = chunk.getKey(row);
    if (key != comparedKey || otherKey != comparedOtherKey) {
      comparedKey = key;
      comparedOtherKey = otherKey;
      keyOrder = KeyOrder.compare(key, otherKey);
    }
    return keyOrder;
  }

  /** Makes [rangeStart, rangeEnd) the selected rows of the next key that has any. */
  private boolean findNextRange() {
    while (rangeStart >= rangeEnd && keyIndexes.hasNext()) {
      int keyIndex = keyIndexes.nextInt();
      rangeStart = segment.findFirstRowAfter(keyIndex, query.afterEventTime());
      rangeEnd = segment.findFirstRowAfter(keyIndex, query.throughEventTime());
    }
    return rangeStart < rangeEnd;
  }

  private boolean readChunk() {
    // A chunk spans keys whose rows are adjacent, since each chunk has a cost for each column.
    while (endSegmentRow - nextSegmentRow < CHUNK_ROW_COUNT && findNextRange()) {
      if (nextSegmentRow >= endSegmentRow) {
        nextSegmentRow = rangeStart;
      } else if (rangeStart != endSegmentRow) {
        break;
      }
      endSegmentRow = rangeEnd;
      rangeStart = rangeEnd;
    }
    if (nextSegmentRow >= endSegmentRow) {
      return false;
    }
    int rowCount = Math.min(endSegmentRow - nextSegmentRow, CHUNK_ROW_COUNT);
    while (hasStrings
        && rowCount > 1
        && segment.countStringBytes(
                IntStream.range(nextSegmentRow, nextSegmentRow + rowCount).toArray())
            > CHUNK_STRING_BYTES) {
      rowCount /= 2;
    }
    chunk = segment.readBatch(nextSegmentRow, nextSegmentRow + rowCount);
    nextSegmentRow += chunk.rowCount();
    row = -1;
    return true;
  }
}
