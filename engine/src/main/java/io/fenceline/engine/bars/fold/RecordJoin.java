package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one {@code previous} or {@code asof} for each row of an input table.
 *
 * <p>A revision of the joined record changes the value without changing the input row. Such a row
 * becomes several output rows with disjoint steps, which look like versions of one record, so folds
 * and further joins need no special case. Not thread-safe.
 */
final class RecordJoin {
  /** The output would have more versions than are accounted for, so fewer steps must be joined. */
  static final class TooManyVersionsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooManyVersionsException() {
      super(null, null, false, false);
    }
  }

  /**
   * One correction can add a version of every input row. The output may have this many irregular
   * rows, of about 170 bytes each, and a few for each irregular row that it reads.
   */
  private static final int MAX_UNRESERVED_VERSION_COUNT = 1 << 17;

  private static final int VERSIONS_PER_IRREGULAR_ROW = 3;

  final RecordTable output = new RecordTable();

  /** The joined value of each output row. */
  double[] values = {};

  /** The input row of each output row. */
  int[] inputRows = {};

  private final RecordTable input;
  private final @Nullable RecordJoin inputJoin;
  private final LatestTimeline timeline;
  private final boolean isPrevious;
  private long[] eventTimes = {};

  /** The row, first step and end step of each output row that some step does not see. */
  private final IntArrayList irregularRows = new IntArrayList();

  private long maxIrregularCount;
  private int rowCount;
  private long completeAfterTime;
  private long joinedLoadCount = -1;

  /**
   * Creates a join on {@code input}, which is a reader's table or the output of {@code inputJoin}.
   */
  RecordJoin(
      RecordTable input,
      @Nullable RecordJoin inputJoin,
      LatestTimeline timeline,
      boolean isPrevious) {
    this.input = input;
    this.inputJoin = inputJoin;
    this.timeline = timeline;
    this.isPrevious = isPrevious;
  }

  /** Returns the row of the reader's table from which an output row derives. */
  int getReaderRow(int outputRow) {
    return getReaderRowOfInput(inputRows[outputRow]);
  }

  private int getReaderRowOfInput(int inputRow) {
    return inputJoin == null ? inputRow : inputJoin.getReaderRow(inputRow);
  }

  /** Does nothing if it has already joined the rows of the load {@code loadCount}. */
  void evaluate(BarRange range, long loadCount) {
    if (loadCount == joinedLoadCount) {
      return;
    }
    timeline.restart();
    maxIrregularCount =
        MAX_UNRESERVED_VERSION_COUNT
            + VERSIONS_PER_IRREGULAR_ROW
                * ((long) input.irregularCount + timeline.getIrregularCount());
    rowCount = 0;
    irregularRows.clear();
    completeAfterTime = input.completeAfterTime;
    int index = 0;
    int cell = -1;
    for (int row = 0; row < input.rowCount; row++) {
      row =
          joinRegularRows(
              row, index < input.irregularCount ? input.irregularRows[index] : input.rowCount);
      if (row == input.rowCount) {
        break;
      }
      while (input.cellStarts[cell + 1] <= row) {
        cell++;
      }
      if (input.isIrregularRow(index, row)) {
        joinRow(row, input.getBarOfCell(cell), input.fromSteps[index], input.untilSteps[index]);
        index++;
      } else {
        joinRow(row, input.getBarOfCell(cell), 0, NEVER);
      }
    }
    output.reset(range, eventTimes, rowCount);
    output.completeAfterTime = completeAfterTime;
    for (index = 0; index < irregularRows.size(); index += 3) {
      output.setVisibility(
          irregularRows.getInt(index),
          irregularRows.getInt(index + 1),
          irregularRows.getInt(index + 2));
    }
    joinedLoadCount = loadCount;
  }

  /** Joins those of the regular rows that need no intervals, and returns the first that does. */
  private int joinRegularRows(int fromRow, int toRow) {
    if (fromRow == toRow || (isPrevious && inputJoin != null)) {
      return fromRow;
    }
    reserveRows(toRow - fromRow);
    int endRow =
        timeline.lookUpRows(input.eventTimes, fromRow, toRow, isPrevious, values, rowCount);
    for (int row = fromRow; row < endRow; row++) {
      inputRows[rowCount] = row;
      eventTimes[rowCount++] = input.eventTimes[row];
    }
    return endRow;
  }

  private void joinRow(int row, int bar, int fromStep, int untilStep) {
    long time = input.eventTimes[row];
    if (isPrevious) {
      timeline.sweepBeforeRow(getReaderRowOfInput(row));
    } else {
      timeline.sweepThroughTime(time);
    }
    timeline.discardBefore(bar);
    int step = Math.max(fromStep, bar);
    for (int interval = 0; step < untilStep; interval++) {
      int endStep = Math.min(untilStep, timeline.getEndStep(interval));
      if (endStep > step) {
        if (timeline.needsEarlierRows(interval, time)) {
          completeAfterTime = Math.max(completeAfterTime, time);
        }
        addRow(row, step == bar ? 0 : step, endStep, timeline.getValue(interval, time));
        step = endStep;
      }
    }
  }

  private void addRow(int inputRow, int fromStep, int untilStep, double value) {
    reserveRows(1);
    if (fromStep != 0 || untilStep != NEVER) {
      if (irregularRows.size() / 3 == maxIrregularCount) {
        throw new TooManyVersionsException();
      }
      irregularRows.add(rowCount);
      irregularRows.add(fromStep);
      irregularRows.add(untilStep);
    }
    inputRows[rowCount] = inputRow;
    eventTimes[rowCount] = input.eventTimes[inputRow];
    values[rowCount++] = value;
  }

  private void reserveRows(int count) {
    if (count > inputRows.length - rowCount) {
      inputRows = IntArrays.grow(inputRows, RecordTable.checkRowCount((long) rowCount + count));
      eventTimes = Arrays.copyOf(eventTimes, inputRows.length);
      values = Arrays.copyOf(values, inputRows.length);
    }
  }
}
