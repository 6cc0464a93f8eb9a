package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.operator.Scope;

/** Applies an element-wise kernel to the rows of one bar. */
final class ElementwiseState extends DerivedState {
  private final ElementwiseKernel kernel;

  ElementwiseState(NodeSpec spec, ElementwiseKernel kernel) {
    super(spec);
    this.kernel = kernel;
  }

  @Override
  void computeRow(long bar, double[] result) {
    kernel.apply(getHistory(bar, Scope.ALL).getRows(0), result, selection.getCount());
  }
}
