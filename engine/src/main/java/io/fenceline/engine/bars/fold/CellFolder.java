package io.fenceline.engine.bars.fold;

import static io.fenceline.core.result.WindowResult.canonicalizeValue;
import static io.fenceline.engine.bars.fold.AggregateFolder.isSameValue;

import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.kernel.aggregate.FoldSummary;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregate over each bar's own records. Rows that are not visible are masked with NaN,
 * and the mask is then updated step by step. Not thread-safe.
 */
final class CellFolder implements AggregateFolder {
  private final RecordValues source;
  private final RecordTable table;
  private final AggregateKernel.Fold kernel;
  private final CellSink sink;
  private double[] irregularValues = {};
  private double[] rowValues = {};
  private double lastResult;

  CellFolder(RecordValues source, AggregateKernel.Fold kernel, CellSink sink) {
    this.source = source;
    this.table = source.getTable();
    this.kernel = kernel;
    this.sink = sink;
  }

  @Override
  public boolean tryFoldKey(int slot, BarRange range) {
    double[] values = source.evaluate();
    rowValues = values;
    if (table.completeAfterTime > range.getStartTime(0)) {
      return false;
    }
    table.indexChanges();
    maskInvisibleRows(values);
    for (int cell = 0; cell < table.cellCount; cell++) {
      double value =
          canonicalizeValue(
              kernel.fold(values, table.cellStarts[cell], table.cellStarts[cell + 1]));
      lastResult = value;
      if (!Double.isNaN(value)) {
        sink.addCell(slot, table.cellBars[cell], value);
      }
      if (table.changeStarts[cell] < table.changeStarts[cell + 1]) {
        emitRevisions(slot, cell, values, value);
      }
    }
    for (int index = 0; index < table.irregularCount; index++) {
      values[table.irregularRows[index]] = irregularValues[index];
    }
    return true;
  }

  /** Summarizes the last folded cell, which has no revisions. */
  @Nullable FoldSummary summarizeCell() {
    return kernel.summarize(lastResult);
  }

  /** Returns the event time of that cell's first or last value; the opposite end if it has none. */
  long findEdgeTime(boolean isFirst) {
    int row = isFirst ? 0 : table.rowCount - 1;
    for (int remaining = table.rowCount - 1; remaining > 0 && !hasValue(row); remaining--) {
      row += isFirst ? 1 : -1;
    }
    return table.eventTimes[row];
  }

  /** Adds the loaded rows, which have no revisions, to {@code summary}, or subtracts them. */
  void updateSummary(FoldSummary summary, boolean isAdded) {
    rowValues = source.evaluate();
    for (int row = 0; row < table.rowCount; row++) {
      if (hasValue(row)) {
        summary.replace(
            isAdded ? Double.NaN : rowValues[row], isAdded ? rowValues[row] : Double.NaN);
      }
    }
  }

  private boolean hasValue(int row) {
    return !Double.isNaN(rowValues[row])
        && Arrays.binarySearch(table.irregularRows, 0, table.irregularCount, row) < 0;
  }

  private void maskInvisibleRows(double[] values) {
    irregularValues = DoubleArrays.grow(irregularValues, table.irregularCount, 0);
    for (int index = 0; index < table.irregularCount; index++) {
      int row = table.irregularRows[index];
      irregularValues[index] = values[row];
      if (table.fromSteps[index] > 0 || table.untilSteps[index] == 0) {
        values[row] = Double.NaN;
      }
    }
  }

  private void emitRevisions(int slot, int cell, double[] values, double firstRelease) {
    double previousValue = firstRelease;
    int position = table.changeStarts[cell];
    int end = table.changeStarts[cell + 1];
    while (position < end) {
      int step = (int) (table.changes[position] >>> 32);
      do {
        applyChange((int) table.changes[position++], values);
      } while (position < end && table.changes[position] >>> 32 == step);
      double value =
          canonicalizeValue(
              kernel.refold(values, table.cellStarts[cell], table.cellStarts[cell + 1]));
      if (!isSameValue(value, previousValue)) {
        sink.addRevision(slot, table.cellBars[cell], step, value);
        previousValue = value;
      }
    }
  }

  private void applyChange(int change, double[] values) {
    int row = table.irregularRows[change >>> 1];
    double newValue = (change & 1) == 1 ? irregularValues[change >>> 1] : Double.NaN;
    kernel.replace(values[row], newValue);
    values[row] = newValue;
  }
}
