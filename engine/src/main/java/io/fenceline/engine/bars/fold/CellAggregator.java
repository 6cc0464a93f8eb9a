package io.fenceline.engine.bars.fold;

import static io.fenceline.core.result.WindowResult.canonicalizeValue;
import static io.fenceline.engine.bars.fold.Aggregator.isSameValue;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.kernel.aggregate.MergeableFold;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;

/** Computes an aggregate over each bar's own records. Not thread-safe. */
final class CellAggregator implements Aggregator {
  private final RecordValues source;
  private final RecordTable table;
  private final AggregateKernel.Fold kernel;
  private final CellSink sink;
  private double[] rowValues = {};

  private double[] results = {};
  private double[] hiddenValues = {};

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

  @Override
  public void writePartials(CellParts parts, double[] partials) {
    // Without revisions, an irregular row is never visible.
    hiddenValues = DoubleArrays.grow(hiddenValues, table.irregularCount, 0);
    for (int index = 0; index < table.irregularCount; index++) {
      hiddenValues[index] = rowValues[table.irregularRows[index]];
      rowValues[table.irregularRows[index]] = Double.NaN;
    }
    int fromRow = table.cellStarts[0];
    for (int part = 0; part < parts.getCount(); part++) {
      int toRow = table.findFirstRowAfter(fromRow, parts.getEndTime(part));
      ((MergeableFold) kernel).writePartial(rowValues, fromRow, toRow, partials, part);
      fromRow = toRow;
    }
    for (int index = 0; index < table.irregularCount; index++) {
      rowValues[table.irregularRows[index]] = hiddenValues[index];
    }
  }

  private void emitFirstReleases(int firstSlot) {
    for (int cell = 0; cell < table.cellCount; cell++) {
      results[cell] = Nulls.toFiniteOrNull(results[cell]);
    }
    sink.addTableCells(firstSlot, table.cellSlotOffsets, table.cellBars, results, table.cellCount);
  }

  /** Emits the revisions that change a cell, whose first result tracks its last value. */
  private void emitRevisions(int firstSlot, ChangeIndex changes) {
    for (int revision = 0; revision < changes.cells.resultCount - table.cellCount; revision++) {
      int cell = changes.revisionCells[revision];
      double value = canonicalizeValue(results[table.cellCount + revision]);
      if (!isSameValue(value, canonicalizeValue(results[cell]))) {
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
