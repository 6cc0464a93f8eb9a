package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Record versions in (key, event time, record id) order, divided into cells, with the steps at
 * which each is visible. A cell is the rows of one key and bar. A table that timelines read has one
 * key.
 *
 * <p>A <em>regular</em> row is visible from its bar's first release on, and takes no space here. An
 * <em>irregular</em> row is listed with its steps [from, until). Two versions of one record are
 * never visible at the same step. The buffers are reused for every load. Not thread-safe.
 */
public final class RecordTable {
  /**
   * Bounds the buffers of one key, which take about 50 bytes a row and 70 more if it is irregular.
   */
  private static final int MAX_ROW_COUNT = 1 << 24;

  private static final int SEARCH_STRIDE = 16;

  /** A table with more irregular rows may be loaded again, once their memory is reserved. */
  public static final int MAX_UNRESERVED_IRREGULAR_COUNT = 1 << 16;

  int rowCount;

  /** Valid only if the reader was asked for event times. */
  long[] eventTimes = {};

  /** Rows at or before this event time may be missing, or have wrong joined values. */
  long completeAfterTime;

  int cellCount;
  int[] cellBars = {};

  /** Each cell's slot, less that of the table's first key. */
  int[] cellSlotOffsets = {};

  /** Each cell's first row, and then the row count. Earlier rows precede the range. */
  int[] cellStarts = {};

  int irregularCount;
  int[] irregularRows = {};

  /** The cell of each irregular row, or -1 if it precedes the range. */
  int[] irregularCells = {};

  int[] fromSteps = {};
  int[] untilSteps = {};

  /** The irregular rows whose memory is reserved. Only a reader limits them: it can load again. */
  int allowedIrregularCount = Integer.MAX_VALUE;

  /** The irregular rows that were only counted, for lack of a reservation. Valid tables have 0. */
  int omittedIrregularCount;

  private ChangeIndex changeIndex = new ChangeIndex();
  private boolean hasChangeIndex;
  private int lastSlotOffset;

  /** The bar of the last key's last cell, or -1. */
  private int lastBar;

  /** The first cell that starts after the last row given to {@link #setVisibility}. */
  private int nextCell;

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

  /** Replaces the content by one key's regular rows, none of which is after {@code range}. */
  public void reset(BarRange range, long[] eventTimes, int rowCount) {
    clear();
    addKey(0, rowCount, range);
    setEventTimes(eventTimes);
    int row = findFirstRowAfter(0, range.getStartTime(0));
    for (int bar = 0; row < rowCount; bar++) {
      if (eventTimes[row] <= range.getBarEnd(bar)) {
        extendCell(bar, row);
        row = findFirstRowAfter(row + 1, range.getBarEnd(bar));
      }
    }
  }

  /** Removes all rows. The table is valid again after {@link #addKey}. */
  public void clear() {
    rowCount = 0;
    completeAfterTime = Long.MIN_VALUE;
    cellCount = 0;
    irregularCount = 0;
    omittedIrregularCount = 0;
    nextCell = 0;
    hasChangeIndex = false;
  }

  /** Frees the buffers that grow with the rows. The counts and cells stay valid. */
  void releaseRows() {
    eventTimes = LongArrays.EMPTY_ARRAY;
    irregularRows = IntArrays.EMPTY_ARRAY;
    irregularCells = IntArrays.EMPTY_ARRAY;
    fromSteps = IntArrays.EMPTY_ARRAY;
    untilSteps = IntArrays.EMPTY_ARRAY;
    changeIndex = new ChangeIndex();
    hasChangeIndex = false;
  }

  /** Appends a key's rows, which the caller then divides with {@link #extendCell}. */
  public void addKey(int slotOffset, int keyRowCount, BarRange range) {
    if (cellStarts.length <= cellCount + range.getBarCount()) {
      cellStarts = IntArrays.grow(cellStarts, cellCount + range.getBarCount() + 1);
      cellBars = Arrays.copyOf(cellBars, cellStarts.length);
      cellSlotOffsets = Arrays.copyOf(cellSlotOffsets, cellStarts.length);
    }
    rowCount += keyRowCount;
    cellStarts[cellCount] = rowCount;
    lastSlotOffset = slotOffset;
    lastBar = -1;
  }

  public void setEventTimes(long[] eventTimes) {
    this.eventTimes = eventTimes;
  }

  /**
   * Assigns the last key's rows from {@code firstRow} on to {@code bar}, or to no cell if that is
   * -1. Neither argument may decrease.
   */
  public void extendCell(int bar, int firstRow) {
    cellBars[cellCount] = bar;
    cellSlotOffsets[cellCount] = lastSlotOffset;
    cellStarts[cellCount] = firstRow;
    // The new cell is kept only if its bar is greater, which a branch would often mispredict.
    cellCount += (lastBar - bar) >>> 31;
    cellStarts[cellCount] = rowCount;
    lastBar = bar;
  }

  /** As {@link #extendCell} for {@code count} rows from {@code firstRow} on, with their bars. */
  public void extendCells(int[] bars, int firstRow, int count) {
    int cell = cellCount;
    int previousBar = lastBar;
    for (int index = 0; index < count; index++) {
      int bar = bars[index];
      cellBars[cell] = bar;
      cellStarts[cell] = firstRow + index;
      cell += (previousBar - bar) >>> 31;
      previousBar = bar;
    }
    Arrays.fill(cellSlotOffsets, cellCount, cell, lastSlotOffset);
    cellStarts[cell] = rowCount;
    cellCount = cell;
    lastBar = previousBar;
  }

  int findFirstRowAfter(int fromRow, long time) {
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

  /**
   * Sets the steps of ascending rows, each after its cell was added. A step that the bar's first
   * release has reached is stored as 0.
   */
  public void setVisibility(int row, int fromStep, int untilStep) {
    if (irregularCount == irregularRows.length) {
      growIrregularRows();
    }
    while (nextCell < cellCount && cellStarts[nextCell] <= row) {
      nextCell++;
    }
    int bar = getBarOfCell(nextCell - 1);
    int storedFromStep = fromStep & ((bar - fromStep) >> 31);
    irregularRows[irregularCount] = row;
    irregularCells[irregularCount] = nextCell - 1;
    fromSteps[irregularCount] = storedFromStep;
    untilSteps[irregularCount] = untilStep & ((bar - untilStep) >> 31);
    // The row is kept unless its steps are [0, NEVER).
    irregularCount += (-storedFromStep | (untilStep - NEVER)) >>> 31;
  }

  private void growIrregularRows() {
    if (irregularCount > Math.max(allowedIrregularCount, MAX_UNRESERVED_IRREGULAR_COUNT)) {
      omittedIrregularCount += irregularCount;
      irregularCount = 0;
      return;
    }
    irregularRows = IntArrays.grow(irregularRows, irregularCount + 1);
    irregularCells = Arrays.copyOf(irregularCells, irregularRows.length);
    fromSteps = Arrays.copyOf(fromSteps, irregularRows.length);
    untilSteps = Arrays.copyOf(untilSteps, irregularRows.length);
  }

  /**
   * Keeps only the changes within the steps [fromStep, untilStep). Earlier steps then see the rows
   * of the first of them, and later steps those of the last.
   */
  void clipSteps(int fromStep, int untilStep) {
    int count = 0;
    for (int index = 0; index < irregularCount; index++) {
      int from = clipStep(fromSteps[index], fromStep, untilStep);
      int until = clipStep(untilSteps[index], fromStep, untilStep);
      if (from != 0 || until != NEVER) {
        irregularRows[count] = irregularRows[index];
        irregularCells[count] = irregularCells[index];
        fromSteps[count] = from < until ? from : 0;
        untilSteps[count++] = from < until ? until : 0;
      }
    }
    irregularCount = count;
    hasChangeIndex = false;
  }

  private static int clipStep(int step, int fromStep, int untilStep) {
    return step <= fromStep ? 0 : step >= untilStep ? NEVER : step;
  }

  /** Sets the values of the rows that no step sees to null. */
  public void clearInvisibleValues(double[] values) {
    for (int index = 0; index < irregularCount; index++) {
      if (fromSteps[index] >= untilSteps[index]) {
        values[irregularRows[index]] = Double.NaN;
      }
    }
  }

  /** Tells whether {@code row} is the irregular row at {@code index}, which may be the count. */
  boolean isIrregularRow(int index, int row) {
    return index < irregularCount && irregularRows[index] == row;
  }

  /** Indexes the changes once for all the aggregates that read this table. */
  ChangeIndex getChangeIndex() {
    if (!hasChangeIndex) {
      hasChangeIndex = true;
      changeIndex.indexChanges(this);
    }
    return changeIndex;
  }
}
