package io.fenceline.flow.kernel.series;

import io.fenceline.flow.operator.Kernel;

/**
 * A time-series operator whose state for a range of bars follows from the states of its parts. The
 * engine caches the states of aligned blocks of bars, and decides the order of merges.
 *
 * <p>A state has a row for each component and an element for each key. Component 0 is the number of
 * observations, by which the engine applies {@code min_count}. Not thread-safe.
 */
public interface ReductionKernel extends Kernel {
  int getComponentCount(int argumentCount);

  /** Sets {@code state} to that of the single bar at which {@code history} stands. */
  void initializeState(History history, double[][] state, int count);

  /**
   * Extends {@code state} by the {@code newerBarCount} following bars, whose state is {@code
   * newer}.
   */
  void mergeStates(double[][] state, double[][] newer, int newerBarCount, int count);

  /** Computes the operator's values, of which the engine makes the infinite ones null. */
  void finishValues(double[][] state, History history, double[] result, int count);
}
