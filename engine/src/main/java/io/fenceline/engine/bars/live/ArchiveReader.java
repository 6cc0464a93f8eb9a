package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.DELETED;
import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.FIRST_VALUE;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_AND_FLAGS;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_SHIFT;
import static io.fenceline.engine.bars.live.PagePool.RECORD_ID;

import io.fenceline.core.segment.Bitmap;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one key at a time from the archive of a {@link DatasetView}. Not thread-safe. */
final class ArchiveReader {
  private static final int CHUNK_ROW_COUNT = 256;

  /** Bounds {@link #latestTimes}, which every scan keeps without a reservation. */
  private static final int MAX_QUEUED_TIME_COUNT = 2048;

  /** Receives one key's rows [fromRow, toRow) of a segment. */
  @FunctionalInterface
  private interface RunVisitor {
    void visitRun(ArchivedSegment source, int fromRow, int toRow);
  }

  private final DatasetView view;
  private final List<String> columnNames;
  private final int fieldCount;
  private final AggregatorStrings strings;
  private final LongHeapPriorityQueue latestTimes = new LongHeapPriorityQueue();
  private final List<ArchivedSegment> foundSources = new ArrayList<>();

  /** The first row and the end row of the run in each of {@link #foundSources}. */
  private final IntArrayList foundBounds = new IntArrayList();

  private final RunVisitor runCollector =
      (source, fromRow, toRow) -> {
        foundSources.add(source);
        foundBounds.add(fromRow);
        foundBounds.add(toRow);
      };
  private final long[] eventTimes = new long[CHUNK_ROW_COUNT];
  private final long[] column = new long[CHUNK_ROW_COUNT];
  private final double[] values = new double[CHUNK_ROW_COUNT];

  ArchiveReader(DatasetView view) {
    this.view = view;
    columnNames = view.getColumnNames();
    fieldCount = view.getPool().getFieldCount();
    strings = view.getStrings();
  }

  /**
   * Returns a time of at least {@code earliestTime} that {@code rowCount} of the key's known
   * versions up to {@code time} follow, or {@code earliestTime} if there are fewer. A version that
   * the archive repeats may count twice. Above {@link #MAX_QUEUED_TIME_COUNT}, versions that are
   * not yet known may count too.
   */
  long findCutoffTime(int slot, long earliestTime, long time, int rowCount) {
    for (RecordArchive.Level level : view.getArchive().getLevels()) {
      long afterTime = Math.max(earliestTime, level.getCompleteAfterTime(slot));
      if (rowCount <= MAX_QUEUED_TIME_COUNT) {
        collectLatestTimes(level, slot, afterTime, time, rowCount);
        if (latestTimes.size() == rowCount) {
          return latestTimes.firstLong() - 1;
        }
      } else if (afterTime < time && hasRows(level, slot, afterTime, time, rowCount)) {
        return bisectCutoffTime(level, slot, afterTime, time, rowCount);
      }
      if (afterTime == earliestTime) {
        break;
      }
    }
    return earliestTime;
  }

  /**
   * Finds the key's rows with an event time in (afterTime, throughTime], and returns the most rows
   * that {@link #readFoundRuns} needs room for.
   */
  long findRuns(int slot, long afterTime, long throughTime) {
    foundSources.clear();
    foundBounds.clear();
    long rowCount = 0;
    for (RecordArchive.Level level : view.getArchive().getLevels()) {
      if (level.getCompleteAfterTime(slot) <= afterTime) {
        for (ArchivedSegment source : level.segments()) {
          if (source.statistics.maxEventTime() <= afterTime) {
            break;
          }
          rowCount += visitRun(source, slot, afterTime, throughTime, runCollector);
        }
        break;
      }
    }
    return rowCount;
  }

  /** Adds the known versions among the rows of the last {@link #findRuns}. */
  void readFoundRuns(VersionRuns runs) {
    for (int index = 0; index < foundSources.size(); index++) {
      readRun(
          foundSources.get(index),
          foundBounds.getInt(2 * index),
          foundBounds.getInt(2 * index + 1),
          runs);
    }
    foundSources.clear();
  }

  /** Returns the greatest time that {@code rowCount} rows follow, as they do {@code afterTime}. */
  private long bisectCutoffTime(
      RecordArchive.Level level, int slot, long afterTime, long throughTime, int rowCount) {
    long low = afterTime;
    long high = throughTime;
    while (low + 1 < high) {
      long middle = low + ((high - low) >>> 1);
      if (hasRows(level, slot, middle, throughTime, rowCount)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Opens no further segment once it has counted {@code minRowCount} rows. */
  private boolean hasRows(
      RecordArchive.Level level, int slot, long afterTime, long throughTime, int minRowCount) {
    long rowCount = 0;
    for (ArchivedSegment source : level.segments()) {
      if (rowCount >= minRowCount || source.statistics.maxEventTime() <= afterTime) {
        break;
      }
      rowCount += visitRun(source, slot, afterTime, throughTime, (_, _, _) -> {});
    }
    return rowCount >= minRowCount;
  }

  private void collectLatestTimes(
      RecordArchive.Level level, int slot, long afterTime, long throughTime, int rowCount) {
    latestTimes.clear();
    long minTime = afterTime;
    for (ArchivedSegment source : level.segments()) {
      if (source.statistics.maxEventTime() <= minTime || throughTime <= minTime) {
        return;
      }
      int keyIndex = findKeyIndex(source, slot, throughTime);
      if (keyIndex < 0) {
        continue;
      }
      Segment segment = source.getContent().segment();
      int firstRow = segment.getKeyStart(keyIndex);
      for (int row = segment.findFirstRowAfter(keyIndex, throughTime) - 1; row >= firstRow; row--) {
        long time = segment.getEventTimes().get(row);
        if (time <= minTime) {
          break;
        }
        if (source.statistics.maxKnownTime() > view.getTime()
            && segment.getKnownTime(row) > view.getTime()) {
          continue;
        }
        if (latestTimes.size() == rowCount) {
          latestTimes.dequeueLong();
        }
        latestTimes.enqueue(time);
        minTime = latestTimes.size() == rowCount ? latestTimes.firstLong() : minTime;
      }
    }
  }

  /** Returns -1 if the key has no known version up to {@code throughTime} in the segment. */
  private int findKeyIndex(ArchivedSegment source, int slot, long throughTime) {
    return source.statistics.minEventTime() > throughTime
            || source.statistics.minKnownTime() > view.getTime()
        ? -1
        : source.getContent().findKeyIndex(slot);
  }

  private int visitRun(
      ArchivedSegment source, int slot, long afterTime, long throughTime, RunVisitor visitor) {
    int keyIndex = findKeyIndex(source, slot, throughTime);
    if (keyIndex < 0) {
      return 0;
    }
    Segment segment = source.getContent().segment();
    int keyEnd = segment.getKeyStart(keyIndex + 1);
    int fromRow = segment.findFirstRowAfter(segment.getKeyStart(keyIndex), keyEnd, afterTime);
    int toRow =
        fromRow == keyEnd ? keyEnd : segment.findFirstRowAfter(fromRow, keyEnd, throughTime);
    if (toRow > fromRow) {
      visitor.visitRun(source, fromRow, toRow);
    }
    return toRow - fromRow;
  }

  private void readRun(ArchivedSegment source, int fromRow, int toRow, VersionRuns runs) {
    Segment segment = source.getContent().segment();
    for (int row = fromRow; row < toRow; row += CHUNK_ROW_COUNT) {
      int count = Math.min(CHUNK_ROW_COUNT, toRow - row);
      long[] fields = runs.reserveRows(count);
      int offset = runs.getRowCount() * fieldCount;
      decodeRows(segment, row, count, fields, offset);
      boolean isKnown = source.statistics.maxKnownTime() <= view.getTime();
      runs.addRows(isKnown ? count : dropUnknownRows(fields, offset, count), row == fromRow);
    }
  }

  private void decodeRows(Segment segment, int fromRow, int count, long[] fields, int offset) {
    int toRow = fromRow + count;
    segment.getEventTimes().read(fromRow, toRow, eventTimes, 0);
    setField(eventTimes, count, fields, offset + EVENT_TIME);
    segment.getRecordIds().read(fromRow, toRow, column, 0);
    setField(column, count, fields, offset + RECORD_ID);
    segment.readKnownTimes(fromRow, toRow, eventTimes, column, 0);
    setField(column, count, fields, offset + KNOWN_TIME);
    segment.readOrdinals(fromRow, toRow, column, 0);
    for (int index = 0; index < count; index++) {
      column[index] <<= ORDINAL_SHIFT;
    }
    Bitmap deleted = segment.getDeletedRows();
    for (int row = deleted.findNext(fromRow, toRow);
        row < toRow;
        row = deleted.findNext(row + 1, toRow)) {
      column[row - fromRow] |= DELETED;
    }
    setField(column, count, fields, offset + ORDINAL_AND_FLAGS);
    for (int index = 0; index < columnNames.size(); index++) {
      decodeValues(segment.findColumn(columnNames.get(index)), fromRow, count);
      for (int row = 0; row < count; row++) {
        fields[offset + row * fieldCount + FIRST_VALUE + index] =
            Double.doubleToRawLongBits(values[row]);
      }
    }
  }

  private void decodeValues(@Nullable SegmentColumn source, int fromRow, int count) {
    if (source == null) {
      Arrays.fill(values, 0, count, Double.NaN);
      return;
    }
    source.createNumberReader().readNumbers(fromRow, fromRow + count, values, 0);
    StringTable dictionary = source.getDictionary();
    if (dictionary.size() > 0) {
      for (int row = 0; row < count; row++) {
        if (!Double.isNaN(values[row])) {
          values[row] = strings.internString(dictionary.getString((int) values[row]));
        }
      }
    }
  }

  private void setField(long[] source, int count, long[] fields, int offset) {
    for (int index = 0; index < count; index++) {
      fields[offset + index * fieldCount] = source[index];
    }
  }

  private int dropUnknownRows(long[] fields, int offset, int count) {
    int end = offset;
    for (int start = offset; start < offset + count * fieldCount; start += fieldCount) {
      if (fields[start + KNOWN_TIME] <= view.getTime()) {
        if (start != end) {
          System.arraycopy(fields, start, fields, end, fieldCount);
        }
        end += fieldCount;
      }
    }
    return (end - offset) / fieldCount;
  }
}
