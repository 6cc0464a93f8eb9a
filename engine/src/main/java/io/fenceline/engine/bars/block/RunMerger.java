package io.fenceline.engine.bars.block;

import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** Puts the concatenated rows of overlapping runs into segment order. Not thread-safe. */
final class RunMerger {
  private int rowCount;
  private int[] order = {};
  private int[] mergeBuffer = {};
  private long[] recordIds = {};
  private long[] ordinals = {};
  private double[] valueBuffer = {};
  private byte[] flagBuffer = {};

  /** Reorders the arrays, and flags the versions that a row of another run supersedes. */
  void mergeRuns(
      List<SegmentCursor> runs, int rowCount, long[] eventTimes, long[] knownTimes, byte[] flags) {
    resize(rowCount);
    for (SegmentCursor run : runs) {
      run.segment.getRecordIds().read(run.fromRow, run.toRow, recordIds, run.offset);
      run.segment.readOrdinals(run.fromRow, run.toRow, ordinals, run.offset);
    }
    sortRows(eventTimes, knownTimes);
    reorderTimes(eventTimes);
    reorderTimes(knownTimes);
    System.arraycopy(flags, 0, flagBuffer, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      flags[row] = flagBuffer[order[row]];
      if (row + 1 < rowCount
          && eventTimes[row] == eventTimes[row + 1]
          && recordIds[order[row]] == recordIds[order[row + 1]]) {
        flags[row] |= RecordTable.SUPERSEDED;
      }
    }
  }

  /** Applies the order of the last merge to a value column. */
  void reorder(double[] values) {
    System.arraycopy(values, 0, valueBuffer, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = valueBuffer[order[row]];
    }
  }

  private void reorderTimes(long[] times) {
    long[] buffer = ordinals; // The sort was their last use.
    System.arraycopy(times, 0, buffer, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      times[row] = buffer[order[row]];
    }
  }

  private void sortRows(long[] eventTimes, long[] knownTimes) {
    for (int row = 0; row < rowCount; row++) {
      order[row] = row;
      mergeBuffer[row] = row;
    }
    IntArrays.mergeSort(
        order,
        0,
        rowCount,
        (left, right) -> {
          if (eventTimes[left] != eventTimes[right]) {
            return Long.compare(eventTimes[left], eventTimes[right]);
          }
          if (recordIds[left] != recordIds[right]) {
            return Long.compare(recordIds[left], recordIds[right]);
          }
          return knownTimes[left] != knownTimes[right]
              ? Long.compare(knownTimes[left], knownTimes[right])
              : Long.compare(ordinals[left], ordinals[right]);
        },
        mergeBuffer);
  }

  private void resize(int newRowCount) {
    rowCount = newRowCount;
    if (rowCount > order.length) {
      order = IntArrays.grow(order, rowCount, 0);
      mergeBuffer = new int[order.length];
      recordIds = new long[order.length];
      ordinals = new long[order.length];
      valueBuffer = new double[order.length];
      flagBuffer = new byte[order.length];
    }
  }
}
