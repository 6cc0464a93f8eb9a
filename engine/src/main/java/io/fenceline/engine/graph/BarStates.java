package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.ReductionKernel;

/** Builds the read-only state of a single bar that {@link ReductionKernel} specifies. */
final class BarStates {
  private BarStates() {}

  static double[][] createState(
      ReductionKernel kernel, double[][] observations, boolean skipsNulls, Selection selection) {
    double[][] state = new double[kernel.getComponentCount(observations.length)][];
    state[0] = selection.getOneRow();
    for (int component = 1; component < state.length; component++) {
      state[component] =
          component <= observations.length ? observations[component - 1] : selection.getZeroRow();
    }
    if (skipsNulls) {
      double[] counts = selection.allocateRow();
      for (int argument = 0; argument < observations.length; argument++) {
        excludeNulls(state[0], observations[argument], counts, selection.getCount());
        state[0] = counts;
        state[1 + argument] = selection.allocateRow();
        replaceNulls(
            observations[argument],
            kernel.getNullReplacement(),
            state[1 + argument],
            selection.getCount());
      }
    }
    kernel.completeBarState(state, selection);
    return state;
  }

  private static void excludeNulls(double[] counts, double[] x, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = counts[index] * Nulls.countValue(x[index]);
    }
  }

  private static void replaceNulls(double[] x, double replacement, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double value = x[index];
      result[index] = value > Double.NEGATIVE_INFINITY ? value : replacement;
    }
  }
}
