package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/** The age of the minimum or maximum. The state is the count, the extreme value and its age. */
public record ExtremeAgeKernel(SimpleReduction extreme) implements PairwiseReduction {
  @Override
  public int getComponentCount(int argumentCount) {
    return 3;
  }

  @Override
  public double getNullReplacement() {
    return extreme.getNullReplacement();
  }

  @Override
  public void mergeStates(
      double[][] state, double[][] newer, int newerBarCount, Workspace workspace) {
    extreme.mergeStates(state, newer, newerBarCount, workspace);
    double[] isNewer = workspace.allocateRow();
    findNewerExtremes(state[1], newer[1], newer[0], isNewer, workspace.getCount());
    mergeAges(state[2], newer[2], newerBarCount, isNewer, workspace.getCount());
  }

  private static void findNewerExtremes(
      double[] merged, double[] newer, double[] newerCounts, double[] isNewer, int count) {
    for (int index = 0; index < count; index++) {
      isNewer[index] =
          Math.signum(newerCounts[index])
              * (1 - Math.abs(Math.signum(merged[index] - newer[index])));
    }
  }

  private static void mergeAges(
      double[] ages, double[] newerAges, double newerBarCount, double[] isNewer, int count) {
    for (int index = 0; index < count; index++) {
      double olderAge = ages[index] + newerBarCount;
      ages[index] = olderAge + isNewer[index] * (newerAges[index] - olderAge);
    }
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    SimpleReduction.replaceNumbers(state[1], state[2], workspace.getCount());
    return state[1];
  }
}
