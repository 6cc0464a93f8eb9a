package io.fenceline.flow.kernel.series;

import java.util.Arrays;

/** The mean with weights n - age. The state is the count and the sums of x, age and age * x. */
public record LinearDecayKernel(int n) implements ReductionKernel {
  @Override
  public int getComponentCount(int argumentCount) {
    return 4;
  }

  @Override
  public void initializeState(History history, double[][] state, int count) {
    SimpleReduction.SUM.initializeState(history, state, count);
    Arrays.fill(state[2], 0, count, 0);
    Arrays.fill(state[3], 0, count, 0);
  }

  @Override
  public void mergeStates(double[][] state, double[][] newer, int newerBarCount, int count) {
    for (int component = 0; component < 2; component++) {
      double[] sums = state[component];
      double[] ageSums = state[component + 2];
      double[] newerAgeSums = newer[component + 2];
      for (int index = 0; index < count; index++) {
        ageSums[index] += newerBarCount * sums[index] + newerAgeSums[index];
      }
      SimpleReduction.addRow(sums, newer[component], count);
    }
  }

  @Override
  public void finishValues(double[][] state, History history, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] =
          (n * state[1][index] - state[3][index]) / (n * state[0][index] - state[2][index]);
    }
  }
}
