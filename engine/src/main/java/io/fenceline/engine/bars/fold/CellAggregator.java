package io.fenceline.engine.bars.fold;

import static io.fenceline.core.result.WindowResult.canonicalizeValue;
import static io.fenceline.engine.bars.fold.Aggregator.isSameValue;

import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.kernel.aggregate.FoldSummary;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Computes an aggregate over each bar's own records. Not thread-safe. */
final class CellAggregator implements Aggregator {
  private final RecordValues source;
  private final RecordTable table;
  private final AggregateKernel.Fold kernel;
  private final CellSink sink;
  private double[] rowValues = {};

  private double[] results = {};

  CellAggregator(RecordValues source, AggregateKernel.Fold kernel, CellSink sink) {
    this.source = source;
    this.table = source.getTable();
    this.kernel = kernel;
    this.sink = sink;
  }

  @Override
  public boolean tryFoldKey(int slot, BarRange range) {
    rowValues = source.evaluate();
    if (table.completeAfterTime > range.getStartTime(0)) {
      return false;
    }
    ChangeIndex changes = table.getChangeIndex();
    results = DoubleArrays.grow(results, changes.cells.resultCount, 0);
    kernel.foldCells(rowValues, changes.cells, results);
    emitFirstReleases(slot);
    emitRevisions(slot, changes);
    return true;
  }

  /** Summarizes the last folded cell, which has no revisions. */
  @Nullable FoldSummary summarizeCell() {
    return kernel.summarize(results[0]);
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

  private void emitFirstReleases(int firstSlot) {
    for (int cell = 0; cell < table.cellCount; cell++) {
      double value = canonicalizeValue(results[cell]);
      results[cell] = value;
      if (!Double.isNaN(value)) {
        sink.addCell(firstSlot + table.cellSlotOffsets[cell], table.cellBars[cell], value);
      }
    }
  }

  /** Emits the revisions that change a cell, whose first result tracks its last value. */
  private void emitRevisions(int firstSlot, ChangeIndex changes) {
    for (int revision = 0; revision < changes.cells.resultCount - table.cellCount; revision++) {
      int cell = changes.revisionCells[revision];
      double value = canonicalizeValue(results[table.cellCount + revision]);
      if (!isSameValue(value, results[cell])) {
        results[cell] = value;
        sink.addRevision(
            firstSlot + table.cellSlotOffsets[cell],
            table.cellBars[cell],
            changes.revisionSteps[revision],
            value);
      }
    }
  }
}
