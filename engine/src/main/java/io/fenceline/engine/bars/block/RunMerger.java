package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.Bitmap;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;

/** Puts the concatenated rows of overlapping runs into segment order. Not thread-safe. */
final class RunMerger {
  private final BitSet deleted = new BitSet();
  private int rowCount;

  /** For each merged row, its index in the concatenation, which indexes the other arrays. */
  private int[] order = {};

  private int[] mergeBuffer = {};
  private long[] eventTimes = {};
  private long[] recordIds = {};
  private long[] knownTimes = {};
  private long[] ordinals = {};
  private long[] mergedEventTimes = {};
  private double[] valueBuffer = {};

  /** Resets {@code table} to the merged rows of the first {@code runCount} runs. */
  void mergeRuns(
      SegmentCursor[] runs, int runCount, int totalRowCount, BarRange range, RecordTable table) {
    resize(totalRowCount);
    deleted.clear();
    sortRuns(runs, 0, runCount, rowCount);
    for (int row = 0; row < rowCount; row++) {
      mergedEventTimes[row] = eventTimes[order[row]];
    }
    table.reset(range, mergedEventTimes, rowCount);
    int bar = 0;
    for (int row = 0; row < rowCount; row++) {
      while (range.getBarEnd(bar) < mergedEventTimes[row]) {
        bar++;
      }
      table.setVisibility(
          row,
          range.findStep(bar, knownTimes[order[row]]),
          range.findStep(bar, getHiddenTime(row)));
    }
  }

  /** Applies the order of the last merge to a value column. */
  void reorder(double[] values) {
    System.arraycopy(values, 0, valueBuffer, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = valueBuffer[order[row]];
    }
  }

  private long getHiddenTime(int row) {
    if (deleted.get(order[row])) {
      return Long.MIN_VALUE;
    }
    boolean isSuperseded =
        row + 1 < rowCount
            && mergedEventTimes[row] == mergedEventTimes[row + 1]
            && recordIds[order[row]] == recordIds[order[row + 1]];
    return isSuperseded ? knownTimes[order[row + 1]] : Long.MAX_VALUE;
  }

  /** Decodes and merges the runs [fromRun, toRun), whose rows end at {@code endOffset}. */
  private void sortRuns(SegmentCursor[] runs, int fromRun, int toRun, int endOffset) {
    if (toRun - fromRun == 1) {
      decodeRun(runs[fromRun]);
      return;
    }
    int middleRun = (fromRun + toRun) >>> 1;
    sortRuns(runs, fromRun, middleRun, runs[middleRun].offset);
    sortRuns(runs, middleRun, toRun, endOffset);
    mergeRanges(runs[fromRun].offset, runs[middleRun].offset, endOffset);
  }

  private void decodeRun(SegmentCursor run) {
    run.segment.getEventTimes().read(run.fromRow, run.toRow, eventTimes, run.offset);
    run.segment.getRecordIds().read(run.fromRow, run.toRow, recordIds, run.offset);
    run.segment.readKnownTimes(run.fromRow, run.toRow, eventTimes, knownTimes, run.offset);
    run.segment.readOrdinals(run.fromRow, run.toRow, ordinals, run.offset);
    Bitmap deletedRows = run.segment.getDeletedRows();
    for (int row = deletedRows.findNext(run.fromRow, run.toRow);
        row < run.toRow;
        row = deletedRows.findNext(row + 1, run.toRow)) {
      deleted.set(run.offset + row - run.fromRow);
    }
    for (int index = run.offset; index < run.offset + run.toRow - run.fromRow; index++) {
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

  private void resize(int newRowCount) {
    rowCount = newRowCount;
    if (rowCount > order.length) {
      order = IntArrays.grow(order, rowCount, 0);
      mergeBuffer = new int[order.length];
      eventTimes = new long[order.length];
      recordIds = new long[order.length];
      knownTimes = new long[order.length];
      ordinals = new long[order.length];
      mergedEventTimes = new long[order.length];
      valueBuffer = new double[order.length];
    }
  }
}
