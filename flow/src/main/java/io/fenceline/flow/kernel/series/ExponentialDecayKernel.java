package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;

/**
 * The mean with weights 0.5^(age / half_life). Weights are relative to the newest observation, so
 * their sum cannot underflow.
 */
public final class ExponentialDecayKernel implements PairwiseReduction {
  private static final int WEIGHTED_SUM = 1;
  private static final int WEIGHT_SUM = 2;

  /** The decay over the bars through the newest observation; 1 without one. */
  private static final int LEADING_DECAY = 3;

  /** The decay over the remaining bars. */
  private static final int TRAILING_DECAY = 4;

  private final double barDecay;

  public ExponentialDecayKernel(double halfLife) {
    barDecay = StrictMath.pow(0.5, 1 / halfLife);
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return TRAILING_DECAY + 1;
  }

  @Override
  public void completeBarState(double[][] state, Workspace workspace) {
    double[] counts = state[0];
    double[] leading = workspace.allocateRow();
    double[] trailing = workspace.allocateRow();
    int count = workspace.getCount();
    for (int index = 0; index < count; index++) {
      double isObserved = counts[index];
      leading[index] = isObserved * barDecay + (1 - isObserved);
      trailing[index] = (1 - isObserved) * barDecay + isObserved;
    }
    state[WEIGHT_SUM] = counts;
    state[LEADING_DECAY] = leading;
    state[TRAILING_DECAY] = trailing;
  }

  @Override
  public void mergeStates(
      double[][] state, double[][] newer, int newerBarCount, Workspace workspace) {
    int count = workspace.getCount();
    double[] decays = workspace.allocateRow();
    mergeTrailingDecays(state[TRAILING_DECAY], newer, decays, count);
    ArithmeticKernels.multiply(
        new double[][] {state[LEADING_DECAY], decays}, state[LEADING_DECAY], count);
    mergeSums(state[WEIGHTED_SUM], newer[WEIGHTED_SUM], decays, count);
    mergeSums(state[WEIGHT_SUM], newer[WEIGHT_SUM], decays, count);
    Rows.addRow(state[0], newer[0], count);
  }

  /** Also computes the decays from the older part's newest observation to that of both parts. */
  private static void mergeTrailingDecays(
      double[] trailing, double[][] newer, double[] decays, int count) {
    double[] newerCounts = newer[0];
    double[] newerLeading = newer[LEADING_DECAY];
    double[] newerTrailing = newer[TRAILING_DECAY];
    for (int index = 0; index < count; index++) {
      double isObserved = Math.signum(newerCounts[index]);
      double older = trailing[index];
      decays[index] = (isObserved * older + (1 - isObserved)) * newerLeading[index];
      trailing[index] = ((1 - isObserved) * older + isObserved) * newerTrailing[index];
    }
  }

  private static void mergeSums(double[] sums, double[] newerSums, double[] decays, int count) {
    for (int index = 0; index < count; index++) {
      sums[index] = decays[index] * sums[index] + newerSums[index];
    }
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    Rows.divideRows(
        state[WEIGHTED_SUM], state[WEIGHT_SUM], state[WEIGHTED_SUM], workspace.getCount());
    return state[WEIGHTED_SUM];
  }
}
