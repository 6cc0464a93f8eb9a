package io.fenceline.engine.graph;

/** A derived node that computes one bar at a time. */
abstract class RowwiseState extends DerivedState {
  RowwiseState(NodeSpec spec) {
    super(spec);
  }

  /** Computes the selected slots of {@code bar}. */
  abstract void computeRow(long bar, double[] result);

  final double[] computeScratchRow(long bar) {
    double[] values = selection.allocateRow();
    int usedRowCount = selection.getUsedRowCount();
    computeRow(bar, values);
    selection.setUsedRowCount(usedRowCount);
    return values;
  }

  @Override
  void reviseBar(long bar, SlotSet affectedSlots) {
    selection.selectSlots(affectedSlots);
    reviseRow(bar, computeScratchRow(bar));
  }

  @Override
  void appendBars(long firstBar, long step) {
    for (long bar = firstBar; bar <= step; bar++) {
      selection.selectAll();
      computeRow(bar, getRow(bar));
    }
  }
}
