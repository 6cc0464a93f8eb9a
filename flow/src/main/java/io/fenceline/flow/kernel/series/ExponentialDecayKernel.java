package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.ElementwiseKernels;
import java.util.Arrays;

/**
 * The mean with weights 0.5^(age / half_life). The state is the count, the weighted sum, the sum of
 * the weights and the newest observation's age. Weights are relative to that observation, so their
 * sum cannot underflow.
 */
public final class ExponentialDecayKernel implements ReductionKernel {
  private final double[] weightsByAge;

  public ExponentialDecayKernel(int n, double halfLife) {
    weightsByAge = new double[n];
    Arrays.setAll(weightsByAge, age -> StrictMath.pow(0.5, age / halfLife));
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return 4;
  }

  @Override
  public void initializeState(History history, double[][] state, int count) {
    SimpleReduction.SUM.initializeState(history, state, count);
    System.arraycopy(state[0], 0, state[2], 0, count);
    Arrays.fill(state[3], 0, count, 0);
  }

  @Override
  public void mergeStates(double[][] state, double[][] newer, int newerBarCount, int count) {
    double[] sums = state[1];
    double[] weights = state[2];
    double[] ages = state[3];
    for (int index = 0; index < count; index++) {
      double olderAge = ages[index] + newerBarCount;
      ages[index] = newer[0][index] > 0 ? newer[3][index] : olderAge;
      double decay = weightsByAge[(int) (olderAge - ages[index])];
      sums[index] = decay * sums[index] + newer[1][index];
      weights[index] = decay * weights[index] + newer[2][index];
    }
    SimpleReduction.addRow(state[0], newer[0], count);
  }

  @Override
  public void finishValues(double[][] state, History history, double[] result, int count) {
    ElementwiseKernels.divide(new double[][] {state[1], state[2]}, result, count);
  }
}
