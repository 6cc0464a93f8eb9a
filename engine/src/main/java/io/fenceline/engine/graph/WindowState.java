package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.series.WindowKernel;
import io.fenceline.flow.operator.Scope;

/** Applies a time-series kernel that reads its arguments directly. */
final class WindowState extends DerivedState {
  private final WindowKernel kernel;
  private final Scope scope;

  WindowState(NodeSpec spec, WindowKernel kernel, Scope scope) {
    super(spec);
    this.kernel = kernel;
    this.scope = scope;
  }

  @Override
  int[] getAges() {
    return kernel.getAges();
  }

  @Override
  Scope getScope() {
    return scope;
  }

  @Override
  void computeRow(long bar, double[] result) {
    kernel.apply(getHistory(bar, scope), result, selection);
  }
}
