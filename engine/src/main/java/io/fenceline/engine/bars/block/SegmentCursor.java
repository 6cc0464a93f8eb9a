package io.fenceline.engine.bars.block;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.PackedLongs;
import io.fenceline.core.segment.RevisionIndex;
import io.fenceline.core.segment.Segment;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordTable;

/** A run of one key's rows in a segment. It visits keys in ascending order. Not thread-safe. */
final class SegmentCursor {
  private static final int PREFETCH_ROW_COUNT = 2048;

  final Segment segment;
  int fromRow;
  int toRow;

  /** The index of {@link #fromRow} in the reader's buffers. */
  int offset;

  private final int[] slots;
  private final PackedLongs eventTimes;
  private final RevisionIndex revisions;
  private int keyIndex;
  private int nextEntry;
  private int prefetchedRow;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching reads.
  private long prefetchResult;

  SegmentCursor(Segment segment, int[] slots) {
    this.segment = segment;
    this.slots = slots;
    eventTimes = segment.getEventTimes();
    revisions = segment.getRevisionIndex();
  }

  /** Moves to the first key with at least {@code slot}, and returns its slot or the maximum. */
  int advanceToSlot(int slot) {
    while (keyIndex < slots.length && slots[keyIndex] < slot) {
      keyIndex++;
    }
    return keyIndex < slots.length ? slots[keyIndex] : Integer.MAX_VALUE;
  }

  /** Selects the key's rows in (afterTime, throughTime], and tells whether there are any. */
  boolean selectRows(long afterTime, long throughTime) {
    if (!segment.getStatistics().overlapsEventTimes(afterTime, throughTime)) {
      return false;
    }
    fromRow = segment.findFirstRowAfter(keyIndex, afterTime);
    toRow = segment.findFirstRowAfter(keyIndex, throughTime);
    return fromRow < toRow;
  }

  /** Tells whether all event times of this run are before those of {@code next}. */
  boolean precedes(SegmentCursor next) {
    return segment.getStatistics().maxEventTime() < next.segment.getStatistics().minEventTime()
        || eventTimes.get(toRow - 1) < next.eventTimes.get(next.fromRow);
  }

  /**
   * Adds the cells and irregular rows of a run that no other run overlaps. It reads times only at
   * the boundaries of bars, and in the revision index.
   */
  void describeRun(BarRange range, RecordTable table) {
    nextEntry = revisions.findEntry(fromRow, nextEntry);
    int row = fromRow;
    int bar = -1;
    while (row < toRow) {
      bar = findBar(range, row, bar);
      int endRow =
          bar == range.getBarCount() - 1
              ? toRow
              : segment.findFirstRowAfter(row, toRow, range.getBarEnd(bar));
      if (bar >= 0) {
        table.extendCell(bar, offset + row - fromRow);
      }
      addIrregularRows(range, table, Math.max(0, bar), row, endRow);
      row = endRow;
    }
  }

  /** Returns the bar of {@code row}, which is at least {@code minBar}; -1 is before the range. */
  private int findBar(BarRange range, int row, int minBar) {
    if (range.getBarCount() == 1 && segment.getStatistics().minEventTime() > range.getBarEnd(-1)) {
      return 0;
    }
    if (row >= prefetchedRow) {
      prefetchedRow = Math.min(segment.getStatistics().rowCount(), row + PREFETCH_ROW_COUNT);
      prefetchResult = eventTimes.prefetch(row, prefetchedRow);
    }
    long time = eventTimes.get(row);
    int bar = minBar;
    while (range.getBarEnd(bar) < time) {
      bar++;
    }
    return bar;
  }

  private void addIrregularRows(
      BarRange range, RecordTable table, int bar, int firstRow, int endRow) {
    // An unindexed row can miss the first release only if its event time is close to it.
    long onTimeLimit =
        Schedule.subtractSaturating(range.getAsOfTime(bar), segment.getMaxUnindexedDelay());
    int tailRow = endRow;
    if (segment.getStatistics().maxEventTime() > onTimeLimit
        && eventTimes.get(endRow - 1) > onTimeLimit) {
      tailRow = segment.findFirstRowAfter(firstRow, endRow, onTimeLimit);
    }
    int indexedRow = revisions.getRow(nextEntry);
    for (int row = Math.min(indexedRow, tailRow); row < endRow; ) {
      long knownTime;
      long hiddenTime = Long.MAX_VALUE;
      if (row == indexedRow) {
        knownTime = revisions.getKnownTime(nextEntry);
        hiddenTime = revisions.getHiddenTime(nextEntry);
        indexedRow = revisions.getRow(++nextEntry);
      } else {
        knownTime = segment.getKnownTime(row);
      }
      table.setVisibility(
          offset + row - fromRow, range.findStep(bar, knownTime), range.findStep(bar, hiddenTime));
      row = Math.min(indexedRow, Math.max(row + 1, tailRow));
    }
  }
}
