package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One key's record versions in (event time, record id) order, divided into cells, with the steps at
 * which each is visible. A cell is the rows of one bar.
 *
 * <p>A <em>regular</em> row is visible from its bar's first release on, and takes no space here. An
 * <em>irregular</em> row is listed with its steps [from, until). Two versions of one record are
 * never visible at the same step. The buffers are reused for every key. Not thread-safe.
 */
public final class RecordTable {
  /** Bounds the buffers of one key, which take about 50 bytes a row. */
  private static final int MAX_ROW_COUNT = 1 << 24;

  private static final int SEARCH_STRIDE = 16;

  int rowCount;

  /** Valid only if the reader was asked for event times. */
  long[] eventTimes = {};

  /** Rows at or before this event time may be missing, or have wrong joined values. */
  long completeAfterTime;

  int cellCount;
  int[] cellBars = {};

  /** Each cell's first row, and then the row count. Earlier rows precede the range. */
  int[] cellStarts = {};

  int irregularCount;
  int[] irregularRows = {};
  int[] fromSteps = {};
  int[] untilSteps = {};

  /** Each cell's first index in {@link #changes}, and then their count. */
  int[] changeStarts = {};

  /** In each cell, ascending: step * 2^32 + irregular index * 2 + (1 if the row appears). */
  long[] changes = {};

  private boolean hasChangeIndex;

  /** Refuses a key with more rows in one range of bars than stage 1 holds in memory. */
  public static int checkRowCount(long rowCount) {
    if (rowCount > MAX_ROW_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          ("One bar of one key depends on %d record versions, above the limit of %d;"
                  + " use a shorter bar or max_age")
              .formatted(rowCount, MAX_ROW_COUNT));
    }
    return (int) rowCount;
  }

  /** Replaces the content by regular rows, none of which is after {@code range}. */
  public void reset(BarRange range, long[] eventTimes, int rowCount) {
    resetWithoutCells(range, eventTimes, rowCount);
    int row = findFirstRowAfter(0, range.getStartTime(0));
    for (int bar = 0; row < rowCount; bar++) {
      if (eventTimes[row] <= range.getBarEnd(bar)) {
        extendCell(bar, row);
        row = findFirstRowAfter(row + 1, range.getBarEnd(bar));
      }
    }
  }

  /** As {@link #reset}, but the caller then divides the rows with {@link #extendCell}. */
  public void resetWithoutCells(BarRange range, long[] eventTimes, int rowCount) {
    this.eventTimes = eventTimes;
    this.rowCount = rowCount;
    completeAfterTime = Long.MIN_VALUE;
    irregularCount = 0;
    hasChangeIndex = false;
    cellBars = IntArrays.grow(cellBars, range.getBarCount(), 0);
    cellStarts = IntArrays.grow(cellStarts, range.getBarCount() + 1, 0);
    cellCount = 0;
    cellStarts[0] = rowCount;
  }

  /** Assigns the rows from {@code firstRow} on to {@code bar}. Neither may decrease. */
  public void extendCell(int bar, int firstRow) {
    if (cellCount == 0 || cellBars[cellCount - 1] != bar) {
      cellBars[cellCount] = bar;
      cellStarts[cellCount++] = firstRow;
      cellStarts[cellCount] = rowCount;
    }
  }

  private int findFirstRowAfter(int fromRow, long time) {
    int row = fromRow;
    while (row + SEARCH_STRIDE <= rowCount && eventTimes[row + SEARCH_STRIDE - 1] <= time) {
      row += SEARCH_STRIDE;
    }
    while (row < rowCount && eventTimes[row] <= time) {
      row++;
    }
    return row;
  }

  /** Returns the first step that reads a cell. Cell -1 holds the rows before the range. */
  int getBarOfCell(int cell) {
    return cell < 0 ? 0 : cellBars[cell];
  }

  /** Sets the steps of ascending rows. {@code fromStep} is 0, or greater than the row's bar. */
  public void setVisibility(int row, int fromStep, int untilStep) {
    if (fromStep == 0 && untilStep == NEVER) {
      return;
    }
    if (irregularCount == irregularRows.length) {
      irregularRows = IntArrays.grow(irregularRows, irregularCount + 1);
      fromSteps = Arrays.copyOf(fromSteps, irregularRows.length);
      untilSteps = Arrays.copyOf(untilSteps, irregularRows.length);
    }
    irregularRows[irregularCount] = row;
    fromSteps[irregularCount] = fromStep;
    untilSteps[irregularCount++] = untilStep;
  }

  /** Tells whether {@code row} is the irregular row at {@code index}, which may be the count. */
  boolean isIrregularRow(int index, int row) {
    return index < irregularCount && irregularRows[index] == row;
  }

  /** Fills {@link #changes}, once for all the aggregates that read this table. */
  void indexChanges() {
    if (hasChangeIndex) {
      return;
    }
    hasChangeIndex = true;
    changeStarts = IntArrays.grow(changeStarts, cellCount + 1, 0);
    changes = LongArrays.grow(changes, 2 * irregularCount, 0);
    int changeCount = 0;
    int index = 0;
    for (int cell = -1; cell < cellCount; cell++) {
      int firstChange = changeCount;
      for (; index < irregularCount && irregularRows[index] < cellStarts[cell + 1]; index++) {
        if (fromSteps[index] < untilSteps[index] && fromSteps[index] > 0) {
          changes[changeCount++] = ((long) fromSteps[index] << 32) | (2L * index + 1);
        }
        if (fromSteps[index] < untilSteps[index] && untilSteps[index] < NEVER) {
          changes[changeCount++] = ((long) untilSteps[index] << 32) | (2L * index);
        }
      }
      if (changeCount - firstChange > 1) {
        Arrays.sort(changes, firstChange, changeCount);
      }
      changeStarts[cell + 1] = changeCount;
    }
  }
}
