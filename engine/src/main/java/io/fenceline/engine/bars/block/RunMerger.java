package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.Bitmap;
import io.fenceline.core.segment.Segment;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Puts the concatenated rows of a key's overlapping runs into segment order. A table may hold
 * several merged keys. Not thread-safe.
 */
final class RunMerger {
  /** The size of one element of each of its arrays. */
  static final int BYTES_PER_ROW = 48;

  private record RowRange(int from, int to) {}

  private final IndexedRange range;
  private final List<RowRange> mergedRanges = new ArrayList<>();
  private final BitSet deleted = new BitSet();

  /** For each merged row, its row in the concatenation, which indexes the other arrays. */
  private int[] order = {};

  private int[] mergeBuffer = {};
  private long[] eventTimes = {};
  private long[] recordIds = {};
  private long[] knownTimes = {};
  private long[] ordinals = {};
  private double[] valueBuffer = {};

  RunMerger(IndexedRange range) {
    this.range = range;
  }

  /** Starts a new table. */
  void clear() {
    mergedRanges.clear();
    deleted.clear();
  }

  /** Adds the cells and irregular rows of one key's runs, whose offsets are consecutive. */
  void mergeRuns(List<Run> runs, RecordTable table) {
    int firstRow = runs.getFirst().offset();
    int endRow = runs.getLast().getEndOffset();
    mergedRanges.add(new RowRange(firstRow, endRow));
    ensureCapacity(endRow);
    sortRuns(runs, 0, runs.size());
    int bar = -1;
    long releaseTime = range.bars.getAsOfTime(0);
    for (int row = firstRow; row < endRow; row++) {
      if (eventTimes[order[row]] > range.bars.getBarEnd(bar)) {
        bar = range.findBar(eventTimes[order[row]]);
        releaseTime = range.bars.getAsOfTime(bar);
        table.extendCell(bar, row);
      }
      long knownTime = knownTimes[order[row]];
      long hiddenTime = getHiddenTime(row, endRow);
      if (knownTime > releaseTime || hiddenTime < Long.MAX_VALUE) {
        table.setVisibility(row, range.findStep(knownTime), range.findStep(hiddenTime));
      }
    }
  }

  /** Applies the order of the table's merges to a value column. */
  void reorderValues(double[] values) {
    for (RowRange rows : mergedRanges) {
      valueBuffer = DoubleArrays.grow(valueBuffer, rows.to, 0);
      System.arraycopy(values, rows.from, valueBuffer, rows.from, rows.to - rows.from);
      for (int row = rows.from; row < rows.to; row++) {
        values[row] = valueBuffer[order[row]];
      }
    }
  }

  /** Applies that order to the event times. */
  void reorderEventTimes(long[] target) {
    for (RowRange rows : mergedRanges) {
      for (int row = rows.from; row < rows.to; row++) {
        target[row] = eventTimes[order[row]];
      }
    }
  }

  private long getHiddenTime(int row, int endRow) {
    if (deleted.get(order[row])) {
      return Long.MIN_VALUE;
    }
    boolean isSuperseded =
        row + 1 < endRow
            && eventTimes[order[row]] == eventTimes[order[row + 1]]
            && recordIds[order[row]] == recordIds[order[row + 1]];
    return isSuperseded ? knownTimes[order[row + 1]] : Long.MAX_VALUE;
  }

  /** Decodes and merges the runs [fromRun, toRun). */
  private void sortRuns(List<Run> runs, int fromRun, int toRun) {
    if (toRun - fromRun == 1) {
      decodeRun(runs.get(fromRun));
      return;
    }
    int middleRun = (fromRun + toRun) >>> 1;
    sortRuns(runs, fromRun, middleRun);
    sortRuns(runs, middleRun, toRun);
    mergeRanges(
        runs.get(fromRun).offset(),
        runs.get(middleRun).offset(),
        runs.get(toRun - 1).getEndOffset());
  }

  private void decodeRun(Run run) {
    Segment segment = run.getSegment();
    int fromRow = run.fromRow();
    int toRow = run.toRow();
    segment.getEventTimes().read(fromRow, toRow, eventTimes, run.offset());
    segment.getRecordIds().read(fromRow, toRow, recordIds, run.offset());
    segment.readKnownTimes(fromRow, toRow, eventTimes, knownTimes, run.offset());
    segment.readOrdinals(fromRow, toRow, ordinals, run.offset());
    Bitmap deletedRows = segment.getDeletedRows();
    for (int row = deletedRows.findNext(fromRow, toRow);
        row < toRow;
        row = deletedRows.findNext(row + 1, toRow)) {
      deleted.set(run.offset() + row - fromRow);
    }
    for (int index = run.offset(); index < run.getEndOffset(); index++) {
      order[index] = index;
    }
  }

  private void mergeRanges(int from, int middle, int to) {
    System.arraycopy(order, from, mergeBuffer, from, middle - from);
    int left = from;
    int right = middle;
    for (int target = from; left < middle; target++) {
      boolean takesRight = right < to && precedes(order[right], mergeBuffer[left]);
      order[target] = takesRight ? order[right++] : mergeBuffer[left++];
    }
  }

  private boolean precedes(int left, int right) {
    if (eventTimes[left] != eventTimes[right]) {
      return eventTimes[left] < eventTimes[right];
    }
    if (recordIds[left] != recordIds[right]) {
      return recordIds[left] < recordIds[right];
    }
    return knownTimes[left] != knownTimes[right]
        ? knownTimes[left] < knownTimes[right]
        : ordinals[left] < ordinals[right];
  }

  private void ensureCapacity(int rowCount) {
    if (rowCount > order.length) {
      // The table's earlier merges still need their order and event times.
      order = IntArrays.grow(order, rowCount);
      eventTimes = Arrays.copyOf(eventTimes, order.length);
      mergeBuffer = new int[order.length];
      recordIds = new long[order.length];
      knownTimes = new long[order.length];
      ordinals = new long[order.length];
    }
  }
}
