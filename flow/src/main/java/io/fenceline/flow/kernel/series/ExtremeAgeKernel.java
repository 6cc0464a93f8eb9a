package io.fenceline.flow.kernel.series;

import java.util.Arrays;

/** The age of the minimum or maximum. The state is the count, the extreme value and its age. */
public record ExtremeAgeKernel(SimpleReduction extreme) implements ReductionKernel {
  @Override
  public int getComponentCount(int argumentCount) {
    return 3;
  }

  @Override
  public void initializeState(History history, double[][] state, int count) {
    extreme.initializeState(history, state, count);
    Arrays.fill(state[2], 0, count, 0);
  }

  @Override
  public void mergeStates(double[][] state, double[][] newer, int newerBarCount, int count) {
    extreme.mergeStates(state, newer, newerBarCount, count);
    double[] ages = state[2];
    for (int index = 0; index < count; index++) {
      ages[index] =
          state[1][index] == newer[1][index] ? newer[2][index] : ages[index] + newerBarCount;
    }
  }

  @Override
  public void finishValues(double[][] state, History history, double[] result, int count) {
    System.arraycopy(state[2], 0, result, 0, count);
  }
}
