package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/** A reduction that can merge its parts one at a time, in place. */
interface PairwiseReduction extends ReductionKernel {
  /** Extends {@code state} by the next {@code newerBarCount} bars, whose state is {@code newer}. */
  void mergeStates(double[][] state, double[][] newer, int newerBarCount, Workspace workspace);

  /** An override must give the same bits. */
  @Override
  default double[][] mergeParts(Parts parts, boolean skipsNulls, Workspace workspace) {
    double[][] state = parts.readState(0).clone();
    for (int component = 0; component < state.length; component++) {
      state[component] = workspace.copyRow(state[component]);
    }
    int usedRowCount = workspace.getUsedRowCount();
    for (int index = 1; index < parts.getPartCount(); index++) {
      mergeStates(state, parts.readState(index), parts.getBarCount(index), workspace);
      workspace.setUsedRowCount(usedRowCount);
    }
    return state;
  }
}
