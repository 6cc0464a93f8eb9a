package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/**
 * The sum with a {@code min_count} of 1, which needs no counts. A null is added as -0 and a zero as
 * +0, so a sum is -0 exactly if it has no observation.
 */
public final class UncountedSumKernel implements ReductionKernel {
  /** Scaled by it, no number but 0 has an infinite reciprocal. */
  private static final double SUBNORMAL_SCALE = 0x1p64;

  @Override
  public int getComponentCount(int argumentCount) {
    return 2;
  }

  @Override
  public boolean needsCounts(Lookback lookback) {
    return false;
  }

  @Override
  public void completeBarState(double[][] state, Workspace workspace) {
    double[] values = workspace.allocateRow();
    workspace.getNullReplacer().replaceNulls(state[1], -0.0, values, workspace.getCount());
    state[1] = values;
  }

  @Override
  public double[][] mergeParts(Parts parts, boolean skipsNulls, Workspace workspace) {
    return SimpleReduction.SUM.mergeParts(parts, skipsNulls, workspace);
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    double[] sums = state[1];
    int count = workspace.getCount();
    for (int index = 0; index < count; index++) {
      sums[index] += Math.min(1 / (sums[index] * SUBNORMAL_SCALE), 0) * 0.0;
    }
    return sums;
  }
}
