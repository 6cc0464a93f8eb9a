package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/**
 * A time-series operator whose state for a range of bars follows from the states of its parts. The
 * engine caches the states of aligned blocks of bars, and decides the order of merges.
 *
 * <p>A state has a row for each component and an element for each key. Component 0 is the number of
 * observations.
 */
public non-sealed interface ReductionKernel extends TimeSeriesKernel, PartMerger {
  int getComponentCount(int argumentCount);

  /**
   * Returns false if a block's number of bars can stand for its count, which is then not cached.
   */
  default boolean needsCounts(Lookback lookback) {
    return lookback.skipsNulls();
  }

  /**
   * Returns true if the kernel follows {@link RowParts#setBarLayout}. The engine then need not
   * store the blocks that each step revises.
   */
  default boolean readsBarsInPlace(int argumentCount) {
    return false;
  }

  /**
   * Returns true if merging a block into the empty state gives that block's state, as far as any
   * value can tell. The block's own parts can then take its position.
   */
  default boolean keepsFirstState() {
    return false;
  }

  /** Returns an equal merger from {@link TileMergers}. */
  PartMerger createTileMerger();

  /**
   * Returns the operator's values from a result of {@link #mergeParts}, whose counts it must keep.
   * The engine applies {@code min_count}, and makes infinite values null.
   */
  double[] computeValues(double[][] state, History history, Workspace workspace);
}
