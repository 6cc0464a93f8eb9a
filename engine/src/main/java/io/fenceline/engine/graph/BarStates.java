package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.NullReplacer;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.ReductionKernel;

/**
 * Builds the read-only state of a single bar that {@link ReductionKernel} specifies. Not
 * thread-safe.
 */
final class BarStates {
  private final NullReplacer replacer = new NullReplacer();

  double[][] createState(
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
      state[0] = countObservations(observations, selection);
      for (int component = 1; component <= observations.length; component++) {
        double[] x = state[component];
        state[component] = selection.allocateRow();
        replacer.replaceNulls(
            x, kernel.getNullReplacement(), state[component], selection.getCount());
      }
    }
    kernel.completeBarState(state, selection);
    return state;
  }

  /** Returns 1 where no argument is null, and otherwise 0. */
  private static double[] countObservations(double[][] observations, Selection selection) {
    int count = selection.getCount();
    double[] counts = selection.allocateRow();
    double[] tested = observations[0];
    for (int argument = 1; argument < observations.length; argument++) {
      // The least of the arguments is null if any of them is.
      ArithmeticKernels.selectLeast(new double[][] {tested, observations[argument]}, counts, count);
      tested = counts;
    }
    countValues(tested, counts, count);
    return counts;
  }

  private static void countValues(double[] x, double[] counts, int count) {
    for (int index = 0; index < count; index++) {
      counts[index] = Nulls.countValue(x[index]);
    }
  }
}
