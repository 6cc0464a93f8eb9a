package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.model.PredictionKernel;
import java.util.Arrays;

/** Applies an element-wise kernel to the rows of one bar. */
class ElementwiseState extends DerivedState {
  private final ElementwiseKernel kernel;

  ElementwiseState(NodeSpec spec, ElementwiseKernel kernel) {
    super(spec);
    this.kernel = kernel;
  }

  @Override
  final void reviseBars(long firstBar, long previousStep, long step) {
    context.cells.clear(selection.getMaxSparseCount());
    super.reviseBars(firstBar, previousStep, step);
    reviseListedCells();
  }

  @Override
  final void reviseDeferredBars(long firstBar, long step) {
    super.reviseDeferredBars(firstBar, step);
    reviseListedCells();
  }

  @Override
  void reviseBar(long bar, SlotSet changedSlots) {
    // A prediction takes the cells of one bar, which have one model.
    if (changedSlots.isFull() || kernel instanceof PredictionKernel) {
      super.reviseBar(bar, changedSlots);
      return;
    }
    if (context.cells.getCount() + changedSlots.getCount() > selection.getMaxSparseCount()) {
      reviseListedCells();
    }
    context.cells.addCells(bar, changedSlots);
  }

  private void reviseListedCells() {
    CellList cells = context.cells;
    if (cells.getCount() > 0) {
      selection.selectCells(cells.getCount());
      double[] values = selection.allocateRow();
      computeCells(cells, values);
      cells.reviseCells(this, readCells(cells), values);
      cells.clear(0);
    }
  }

  final void computeCells(CellList cells, double[] result) {
    double[][] values = new double[arguments.length][];
    Arrays.setAll(values, index -> arguments[index].readCells(cells));
    kernel.apply(values, result, cells.getCount());
  }

  @Override
  void computeRow(long bar, double[] result) {
    kernel.apply(readArguments(bar, 0), result, selection.getCount());
  }
}
