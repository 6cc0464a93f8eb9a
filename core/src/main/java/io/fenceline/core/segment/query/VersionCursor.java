package io.fenceline.core.segment.query;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.Segment;
import java.util.Comparator;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Iterates over the versions of one segment that a query selects. Not thread-safe. */
final class VersionCursor {
  /** One row, with the cursor that gives the next. */
  record Version(VersionCursor cursor, RecordBatch batch, int row) {
    static final Comparator<Version> RECORD_ORDER =
        Comparator.comparing((Version each) -> each.batch.getKey(each.row), KeyOrder::compare)
            .thenComparingLong(each -> each.batch.eventTimes()[each.row])
            .thenComparingLong(each -> each.batch.recordIds()[each.row]);
    static final Comparator<Version> VERSION_ORDER =
        RECORD_ORDER
            .thenComparingLong(each -> each.batch.knownTimes()[each.row])
            .thenComparingLong(each -> each.batch.ordinals()[each.row]);
  }

  private static final int CHUNK_ROW_COUNT = 128;
  private static final int CHUNK_STRING_BYTES = 64 << 10;

  private final Segment segment;
  private final RecordQuery query;
  private final PrimitiveIterator.OfInt keyIndexes;
  private int nextSegmentRow;
  private int endSegmentRow;
  private int rangeStart;
  private int rangeEnd;
  private @Nullable RecordBatch chunk;
  private int nextChunkRow;

  VersionCursor(Segment segment, RecordQuery query) {
    this.segment = segment;
    this.query = query;
    IntStream indexes =
        query.keys() == null
            ? IntStream.range(0, segment.getKeys().size())
            : query.keys().stream().distinct().mapToInt(segment.getKeys()::findIndex).sorted();
    keyIndexes = indexes.filter(index -> index >= 0).iterator();
  }

  /** Returns the next version in segment order, or null at the end. */
  @Nullable Version readNext() {
    do {
      while (chunk != null && nextChunkRow < chunk.rowCount()) {
        int row = nextChunkRow++;
        if (chunk.knownTimes()[row] <= query.asOfTime()) {
          return new Version(this, chunk, row);
        }
      }
    } while (readChunk());
    return null;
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
    while (rowCount > 1
        && segment.countStringBytes(
                IntStream.range(nextSegmentRow, nextSegmentRow + rowCount).toArray())
            > CHUNK_STRING_BYTES) {
      rowCount /= 2;
    }
    chunk = segment.readBatch(nextSegmentRow, nextSegmentRow + rowCount);
    nextSegmentRow += chunk.rowCount();
    nextChunkRow = 0;
    return true;
  }
}
