package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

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
  private int[] fromSteps = {};
  private int[] untilSteps = {};
  private int rowCount;
  private long completeAfterTime;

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

  void evaluate(BarRange range) {
    timeline.restart();
    rowCount = 0;
    completeAfterTime = input.completeAfterTime;
    int row = 0;
    int index = 0;
    for (int cell = -1; cell < input.cellCount; cell++) {
      int bar = input.getBarOfCell(cell);
      for (; row < input.cellStarts[cell + 1]; row++) {
        if (input.isIrregularRow(index, row)) {
          joinRow(row, bar, input.fromSteps[index], input.untilSteps[index]);
          index++;
        } else {
          joinRow(row, bar, 0, NEVER);
        }
      }
    }
    output.reset(range, eventTimes, rowCount);
    output.completeAfterTime = completeAfterTime;
    for (int outputRow = 0; outputRow < rowCount; outputRow++) {
      output.setVisibility(outputRow, fromSteps[outputRow], untilSteps[outputRow]);
    }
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
    if (rowCount == inputRows.length) {
      inputRows = IntArrays.grow(inputRows, RecordTable.checkRowCount(rowCount + 1L));
      eventTimes = Arrays.copyOf(eventTimes, inputRows.length);
      fromSteps = Arrays.copyOf(fromSteps, inputRows.length);
      untilSteps = Arrays.copyOf(untilSteps, inputRows.length);
      values = Arrays.copyOf(values, inputRows.length);
    }
    inputRows[rowCount] = inputRow;
    eventTimes[rowCount] = input.eventTimes[inputRow];
    fromSteps[rowCount] = fromStep;
    untilSteps[rowCount] = untilStep;
    values[rowCount++] = value;
  }
}
