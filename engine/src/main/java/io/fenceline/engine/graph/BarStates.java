package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.series.ReductionKernel;

/** Builds the read-only state of a single bar that {@link ReductionKernel} specifies. */
final class BarStates {
  private BarStates() {}

  static double[][] createState(
      ReductionKernel kernel, double[][] observations, boolean skipsNulls, Selection selection) {
    double[][] state = new double[kernel.getComponentCount(observations.length)][];
    state[0] = selection.getConstantRow(1);
    for (int component = 1; component < state.length; component++) {
      state[component] =
          component <= observations.length
              ? observations[component - 1]
              : selection.getConstantRow(0);
    }
    if (skipsNulls) {
      for (int component = 1; component <= observations.length; component++) {
        skipNulls(state, component, kernel.getNullReplacement(), selection);
      }
    }
    kernel.completeBarState(state, selection);
    return state;
  }

  /** Replaces the nulls of one argument in {@code state}, and makes their counts 0. */
  private static void skipNulls(
      double[][] state, int component, double replacement, Selection selection) {
    double[] counts = selection.allocateRow();
    double[] values = selection.allocateRow();
    selection
        .getNullReplacer()
        .replaceNullsAndCountValues(
            state[component], replacement, values, counts, selection.getCount());
    if (component > 1) {
      ArithmeticKernels.multiply(new double[][] {state[0], counts}, counts, selection.getCount());
    }
    state[0] = counts;
    state[component] = values;
  }
}
