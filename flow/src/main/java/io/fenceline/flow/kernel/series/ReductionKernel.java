package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/**
 * A time-series operator whose state for a range of bars follows from the states of its parts. The
 * engine caches the states of aligned blocks of bars, and decides the order of merges.
 *
 * <p>A state has a row for each component and an element for each key. The state of one bar is the
 * number of observations, the arguments, and zeros. Unless the kernel {@link #needsCounts}, the
 * engine counts every bar and leaves nulls in the arguments.
 */
public non-sealed interface ReductionKernel extends TimeSeriesKernel {
  int getComponentCount(int argumentCount);

  /** Returns whether the engine must replace nulls, and count the other observations. */
  default boolean needsCounts(Lookback lookback) {
    return lookback.skipsNulls();
  }

  /** Returns the finite number that stands for a skipped null in the state of one bar. */
  default double getNullReplacement() {
    return 0;
  }

  /** May replace rows in the state of one bar. The rows that it finds are read-only. */
  default void completeBarState(double[][] state, Workspace workspace) {}

  /**
   * Merges consecutive parts from the first to the last, and returns their state.
   *
   * @param skipsNulls the result of {@link #needsCounts}
   */
  double[][] mergeParts(Parts parts, boolean skipsNulls, Workspace workspace);

  /**
   * Returns the operator's values from a result of {@link #mergeParts}, whose counts it must keep.
   * The engine applies {@code min_count}, and makes infinite values null.
   */
  double[] computeValues(double[][] state, History history, Workspace workspace);
}
