package io.fenceline.engine.bars.block;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.RevisionIndex;
import io.fenceline.core.segment.Segment;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Visits a segment's keys in ascending order, and divides their rows into cells. It reads event
 * times mostly at the boundaries of bars, and known times mostly in the revision index. {@link
 * SegmentUsage#readsTimes} predicts when it reads none. Not thread-safe.
 */
final class SegmentCursor {
  private static final int PREFETCH_ROW_COUNT = 2048;

  /** With fewer rows a bar, looking up each row's bar costs less than a search for each bar. */
  private static final int MIN_SEARCHED_ROWS_PER_BAR = 3;

  /** Holds the rows of any run that is too short for a search. A reader's cursors share one. */
  record RowBuffers(long[] eventTimes, long[] knownTimes, int[] bars) {
    static RowBuffers create(BarRange range) {
      int rowCount = MIN_SEARCHED_ROWS_PER_BAR * (range.getBarCount() + 1);
      return new RowBuffers(new long[rowCount], new long[rowCount], new int[rowCount]);
    }
  }

  final Segment segment;

  private final IndexedRange range;
  private final int[] slots;

  private final RevisionIndex revisions;

  /** The bars that the segment's rows can have. Bar -1 is the time before the range. */
  private final int firstBar;

  private final int barCount;

  /** The first row of each of those bars in the current run. */
  private final int[] barStarts;

  /** Whether the scan reads most of the keys, and so the rows that follow a run. */
  private final boolean readsMostKeys;

  private int keyIndex;
  private int nextEntry;
  private int prefetchedRow;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching reads.
  private long prefetchResult;

  /** {@code slots} has a negative element for each key that the scan omits. */
  SegmentCursor(Segment segment, int[] slots, IndexedRange range) {
    this.segment = segment;
    this.slots = slots;
    this.range = range;
    readsMostKeys = 2 * countSelectedKeys(slots) > slots.length;

    revisions = segment.getRevisionIndex();
    long endTime = range.bars.getEndTime();
    firstBar = range.findBar(Math.min(segment.getStatistics().minEventTime(), endTime));
    barCount =
        range.findBar(Math.min(segment.getStatistics().maxEventTime(), endTime)) - firstBar + 1;
    barStarts = new int[barCount + 1];
  }

  /** Moves to the first key with at least {@code slot}, and returns its slot or the maximum. */
  int advanceToSlot(int slot) {
    while (keyIndex < slots.length && slots[keyIndex] < slot) {
      keyIndex++;
    }
    return keyIndex < slots.length ? slots[keyIndex] : Integer.MAX_VALUE;
  }

  /** Returns the key's rows in (afterTime, throughTime], or null if there are none. */
  @Nullable Run selectRun(long afterTime, long throughTime, int offset) {
    if (!segment.getStatistics().overlapsEventTimes(afterTime, throughTime)) {
      return null;
    }
    int keyStart = segment.getKeyStart(keyIndex);
    if (barCount > 1 && keyStart >= prefetchedRow) {
      prefetchedRow = Math.min(segment.getStatistics().rowCount(), keyStart + PREFETCH_ROW_COUNT);
      prefetchedRow =
          readsMostKeys
              ? prefetchedRow
              : Math.min(prefetchedRow, segment.getKeyStart(keyIndex + 1));
      prefetchResult = segment.getEventTimes().prefetch(keyStart, prefetchedRow);
    }
    int fromRow = segment.findFirstRowAfter(keyIndex, afterTime);
    int toRow = segment.findFirstRowAfter(keyIndex, throughTime);
    return fromRow < toRow ? new Run(this, fromRow, toRow, offset) : null;
  }

  /** Adds the cells and irregular rows of a run that no other run overlaps. */
  void describeRun(Run run, RecordTable table, RowBuffers buffers) {
    int rowShift = run.offset() - run.fromRow();
    if (revisions.getRow(nextEntry) < run.fromRow()
        || (nextEntry > 0 && revisions.getRow(nextEntry - 1) >= run.fromRow())) {
      nextEntry = revisions.findEntry(run.fromRow(), nextEntry);
    }
    if (run.toRow() - run.fromRow() < MIN_SEARCHED_ROWS_PER_BAR * (barCount - 1)) {
      addSparseCells(run.fromRow(), run.toRow(), rowShift, table, buffers);
    } else {
      addDenseCells(run.fromRow(), run.toRow(), rowShift, table);
    }
    addIndexedRows(run.toRow(), rowShift, table);
  }

  /** Each loop does one thing for all rows, which keeps it short and free of calls. */
  private void addSparseCells(
      int fromRow, int toRow, int rowShift, RecordTable table, RowBuffers buffers) {
    int count = toRow - fromRow;
    long[] times = buffers.eventTimes();
    int[] bars = buffers.bars();
    segment.getEventTimes().read(fromRow, toRow, times, 0);
    boolean canBeLate = false;
    for (int index = 0; index < count; index++) {
      int bar = range.findBar(times[index]);
      bars[index] = bar;
      canBeLate |= times[index] > getOnTimeLimit(bar);
    }
    table.extendCells(bars, fromRow + rowShift, count);
    if (canBeLate) {
      long[] knownTimes = buffers.knownTimes();
      segment.readKnownTimes(fromRow, toRow, times, knownTimes, 0);
      for (int index = findLateRow(buffers, 0, count);
          index < count;
          index = findLateRow(buffers, index + 1, count)) {
        addRowIfLate(fromRow + index, bars[index], rowShift, table);
      }
    }
  }

  private int findLateRow(RowBuffers buffers, int firstIndex, int count) {
    int index = firstIndex;
    while (index < count
        && buffers.knownTimes()[index] <= range.getFirstReleaseTime(buffers.bars()[index])) {
      index++;
    }
    return index;
  }

  private void addDenseCells(int fromRow, int toRow, int rowShift, RecordTable table) {
    findBarStarts(fromRow, toRow);
    for (int index = 0; index < barCount; index++) {
      int firstRow = barStarts[index];
      int endRow = barStarts[index + 1];
      if (firstRow == endRow) {
        continue;
      }
      int bar = firstBar + index;
      table.extendCell(bar, firstRow + rowShift);
      long limit = getOnTimeLimit(bar);
      if (segment.getStatistics().maxEventTime() > limit
          && segment.getEventTimes().get(endRow - 1) > limit) {
        for (int row = segment.findFirstRowAfter(firstRow, endRow, limit); row < endRow; row++) {
          addRowIfLate(row, bar, rowShift, table);
        }
      }
    }
  }

  /** Runs a branch-free binary search for each bar, in lockstep so that their loads overlap. */
  private void findBarStarts(int fromRow, int toRow) {
    Arrays.fill(barStarts, fromRow);
    barStarts[barCount] = toRow;
    for (int candidateCount = toRow - fromRow + 1; barCount > 1 && candidateCount > 1; ) {
      int half = candidateCount >>> 1;
      for (int index = 1; index < barCount; index++) {
        long time = segment.getEventTimes().get(barStarts[index] + half - 1);
        barStarts[index] += time <= range.bars.getBarEnd(firstBar + index - 1) ? half : 0;
      }
      candidateCount -= half;
    }
  }

  /** An unindexed row with at most this event time is known at the first release of {@code bar}. */
  private long getOnTimeLimit(int bar) {
    return Schedule.subtractSaturating(
        range.getFirstReleaseTime(bar), segment.getMaxUnindexedDelay());
  }

  private void addRowIfLate(int row, int bar, int rowShift, RecordTable table) {
    if (revisions.getRow(nextEntry) <= row) {
      addIndexedRows(row + 1, rowShift, table);
      if (revisions.getRow(nextEntry - 1) == row) {
        return;
      }
    }
    long knownTime = segment.getKnownTime(row);
    if (knownTime > range.getFirstReleaseTime(bar)) {
      table.setVisibility(row + rowShift, range.findStep(knownTime), NEVER);
    }
  }

  private void addIndexedRows(int endRow, int rowShift, RecordTable table) {
    int entry = nextEntry;
    for (int row = revisions.getRow(entry); row < endRow; row = revisions.getRow(++entry)) {
      table.setVisibility(
          row + rowShift,
          range.findStep(revisions.getKnownTime(entry)),
          range.findStep(revisions.getHiddenTime(entry)));
    }
    nextEntry = entry;
  }

  private static int countSelectedKeys(int[] slots) {
    int count = 0;
    for (int slot : slots) {
      count += ~slot >>> 31;
    }
    return count;
  }
}
