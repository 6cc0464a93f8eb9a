package io.fenceline.engine.graph;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.kernel.series.FallibleWindowKernel;
import io.fenceline.flow.kernel.series.History;
import io.fenceline.flow.kernel.series.WindowKernel;
import io.fenceline.flow.operator.Scope;

/** Applies a time-series kernel that reads its arguments directly. */
final class WindowState extends DerivedState {
  private final WindowKernel kernel;
  private final Scope scope;

  /** Whether a plug-in is called for keys without values, as its arguments are not key-bound. */
  private final boolean canDeferFailure;

  WindowState(NodeSpec spec, WindowKernel kernel, Scope scope, boolean isKeyBound) {
    super(spec);
    this.kernel = kernel;
    this.scope = scope;
    canDeferFailure = kernel instanceof FallibleWindowKernel && !isKeyBound && !spec.isGlobal();
    if (canDeferFailure) {
      context.usedSlots.startTracking();
    }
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
    History history = getHistory(bar, scope);
    UsedSlots usedSlots = context.usedSlots;
    if (!canDeferFailure || !usedSlots.hasDeferredFailure()) {
      try {
        kernel.apply(history, result, selection);
        return;
      } catch (FencelineException e) {
        if (!canDeferFailure || e.getErrorCode() != ErrorCode.OPERATOR_FAILED) {
          throw e;
        }
        usedSlots.deferFailure(e);
      }
    }
    ((FallibleWindowKernel) kernel)
        .applyToIndexes(
            history, result, selection, index -> usedSlots.containsSlot(selection.getSlot(index)));
  }
}
