package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ElementwiseKernel;
import java.util.Arrays;

/** Applies an element-wise kernel to the rows of one bar. */
class ElementwiseState extends DerivedState {
  private final ElementwiseKernel kernel;

  ElementwiseState(NodeSpec spec, ElementwiseKernel kernel) {
    super(spec);
    this.kernel = kernel;
  }

  @Override
  void computeRow(long bar, double[] result) {
    kernel.apply(readArguments(bar, 0), result, selection.getCount());
  }

  @Override
  void appendBars(long firstBar, long step) {
    for (long bar = firstBar; bar <= step; bar++) {
      SlotSet support = inheritsSupport ? getSupport(bar) : context.allSlots;
      selection.selectSlots(support);
      if (support.isFull()) {
        computeRow(bar, getRow(bar));
      } else {
        Arrays.fill(getRow(bar), Double.NaN);
        selection.scatterRow(computeScratchRow(bar), getRow(bar));
      }
    }
  }
}
