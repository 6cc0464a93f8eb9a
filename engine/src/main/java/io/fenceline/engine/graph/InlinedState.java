package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ElementwiseKernel;

/**
 * An element-wise node without rows. Its only reader is element-wise too, or a panel, and computes
 * it into a scratch row for the slots that it needs.
 */
final class InlinedState extends ElementwiseState {
  InlinedState(NodeSpec spec, ElementwiseKernel kernel) {
    super(spec, kernel);
  }

  @Override
  void reviseAllSlots(long bar) {
    changes.openBar(bar).addAllSlots();
  }

  @Override
  void reviseCells(CellList cells) {
    changes.openCells().addRange(cells, 0, cells.getCount());
  }

  @Override
  void appendBar(long bar) {}

  @Override
  double[] readCells(CellList cells) {
    double[] values = selection.allocateRow();
    computeCells(cells, values);
    return values;
  }

  @Override
  double[] readValues(long bar, Selection readerSelection) {
    double[] values = selection.allocateRow();
    int usedRowCount = selection.getUsedRowCount();
    computeRow(bar, values);
    selection.setUsedRowCount(usedRowCount);
    return values;
  }
}
