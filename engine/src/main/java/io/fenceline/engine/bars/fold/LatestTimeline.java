package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import io.fenceline.core.schedule.Schedule;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Sweeps over a table's rows, and tracks for every step the last swept row that is visible and not
 * null. The steps form consecutive intervals that share a row. A regular row leaves one interval,
 * so the cost does not depend on {@code maxAge}. Not thread-safe.
 */
final class LatestTimeline {
  private static final int NO_ROW = -1;

  private final RecordValues source;
  private final RecordTable table;
  private final long maxAge;
  private double[] values = {};
  private int nextRow;
  private int nextIrregularIndex;
  private int intervalCount;
  private int[] intervalEnds = new int[8];
  private int[] intervalRows = new int[8];

  LatestTimeline(RecordValues source, long maxAge) {
    this.source = source;
    this.table = source.getTable();
    this.maxAge = maxAge;
  }

  /** Evaluates the source for the loaded key, and restarts before its first row. */
  void restart() {
    values = source.evaluate();
    nextRow = 0;
    nextIrregularIndex = 0;
    assignAllSteps(NO_ROW);
  }

  int getIrregularCount() {
    return table.irregularCount;
  }

  /** Sweeps over the rows with an event time of at most {@code time}. */
  void sweepThroughTime(long time) {
    while (nextRow < table.rowCount && table.eventTimes[nextRow] <= time) {
      sweepRow();
    }
  }

  /** Sweeps over the rows that derive from the reader's rows before {@code readerRow}. */
  void sweepBeforeRow(int readerRow) {
    while (nextRow < table.rowCount && source.getReaderRow(nextRow) < readerRow) {
      sweepRow();
    }
  }

  /**
   * Sweeps and looks up for the regular rows [fromRow, toRow) of a join's input, for as long as all
   * steps see the same loaded row. Returns the first row that it has not looked up.
   *
   * @param isPrevious whether {@code times} are this table's own, and each row sees those before it
   */
  int lookUpRows(
      long[] times, int fromRow, int toRow, boolean isPrevious, double[] results, int offset) {
    int found = intervalRows[0];
    if (intervalCount > 1 || found == NO_ROW || (isPrevious && source.hasJoins())) {
      return fromRow;
    }
    long[] eventTimes = table.eventTimes;
    double[] rowValues = values;
    int rowCount = table.rowCount;
    int irregularRow =
        nextIrregularIndex < table.irregularCount
            ? table.irregularRows[nextIrregularIndex]
            : rowCount;
    int next = nextRow;
    int row = fromRow;
    for (; row < toRow; row++) {
      long time = times[row];
      // These rows follow a candidate, and so are after the table's completeAfterTime too.
      for (; next < irregularRow && (isPrevious ? next < row : eventTimes[next] <= time); next++) {
        found = Double.isNaN(rowValues[next]) ? found : next;
      }
      if (next == irregularRow
          && next < rowCount
          && (isPrevious ? next < row : eventTimes[next] <= time)) {
        break;
      }
      results[offset + row - fromRow] =
          eventTimes[found] > Schedule.subtractSaturating(time, maxAge)
              ? rowValues[found]
              : Double.NaN;
    }
    nextRow = next;
    intervalRows[0] = found;
    return row;
  }

  /** Drops the intervals that end at or before {@code step}. */
  void discardBefore(int step) {
    int count = 0;
    while (intervalEnds[count] <= step) {
      count++;
    }
    if (count > 0) {
      moveIntervals(count, 0);
    }
  }

  /** Returns the exclusive last step of an interval, which is {@code NEVER} for the last one. */
  int getEndStep(int interval) {
    return intervalEnds[interval];
  }

  /** Returns the interval's value for a lookup at {@code time}, or NaN. */
  double getValue(int interval, long time) {
    int row = intervalRows[interval];
    boolean isFound =
        row != NO_ROW && table.eventTimes[row] > Schedule.subtractSaturating(time, maxAge);
    return isFound ? values[row] : Double.NaN;
  }

  /**
   * After a sweep through {@code time}, returns the earliest later time at which the first
   * interval's value can differ, because a row arrives or its row expires.
   */
  long findNextChangeTime(long time) {
    long arrivalTime = nextRow < table.rowCount ? table.eventTimes[nextRow] : Long.MAX_VALUE;
    return Double.isNaN(getValue(0, time))
        ? arrivalTime
        : Math.min(arrivalTime, BarRange.addSaturating(getEventTime(0), maxAge));
  }

  /** Returns the event time of an interval that has a value. */
  long getEventTime(int interval) {
    return table.eventTimes[intervalRows[interval]];
  }

  /** Tells whether a lookup at {@code time} could find a row that was not loaded. */
  boolean needsEarlierRows(int interval, long time) {
    return intervalRows[interval] == NO_ROW
        && Schedule.subtractSaturating(time, maxAge) < table.completeAfterTime;
  }

  /**
   * After a sweep through {@code time} of rows without revisions, returns a time such that later
   * lookups depend on no row at or before it. A joined value can depend on any earlier row.
   */
  long findDependencyBound(long time) {
    if (source.hasJoins()) {
      return Long.MIN_VALUE;
    }
    return intervalRows[0] == NO_ROW
        ? Schedule.subtractSaturating(time, maxAge)
        : getEventTime(0) - 1;
  }

  private void sweepRow() {
    int row = nextRow++;
    boolean isCandidate =
        !Double.isNaN(values[row]) && table.eventTimes[row] > table.completeAfterTime;
    if (table.isIrregularRow(nextIrregularIndex, row)) {
      int fromStep = table.fromSteps[nextIrregularIndex];
      int untilStep = table.untilSteps[nextIrregularIndex++];
      if (isCandidate && fromStep < untilStep) {
        assignSteps(row, fromStep, untilStep);
      }
    } else if (isCandidate) {
      assignAllSteps(row);
    }
  }

  private void assignAllSteps(int row) {
    intervalCount = 1;
    intervalEnds[0] = NEVER;
    intervalRows[0] = row;
  }

  private void assignSteps(int row, int fromStep, int untilStep) {
    int lastBefore = -1;
    if (fromStep > 0) {
      do {
        lastBefore++;
      } while (intervalEnds[lastBefore] < fromStep);
    }
    int firstAfter = Math.max(lastBefore, 0);
    while (firstAfter < intervalCount && intervalEnds[firstAfter] <= untilStep) {
      firstAfter++;
    }
    intervalEnds = IntArrays.grow(intervalEnds, intervalCount + 2);
    intervalRows = IntArrays.grow(intervalRows, intervalCount + 2);
    moveIntervals(firstAfter, lastBefore + 2);
    if (lastBefore >= 0) {
      intervalEnds[lastBefore] = fromStep;
    }
    intervalEnds[lastBefore + 1] = untilStep;
    intervalRows[lastBefore + 1] = row;
  }

  /** Moves the intervals from {@code sourceIndex} on, so that they start at {@code targetIndex}. */
  private void moveIntervals(int sourceIndex, int targetIndex) {
    int count = intervalCount - sourceIndex;
    System.arraycopy(intervalEnds, sourceIndex, intervalEnds, targetIndex, count);
    System.arraycopy(intervalRows, sourceIndex, intervalRows, targetIndex, count);
    intervalCount = targetIndex + count;
  }
}
