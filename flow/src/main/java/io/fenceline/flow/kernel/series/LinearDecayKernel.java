package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/** The mean with weights n - age. The state is the count and the sums of x, age and age * x. */
public record LinearDecayKernel(int n) implements PairwiseReduction {
  @Override
  public int getComponentCount(int argumentCount) {
    return 4;
  }

  @Override
  public void mergeStates(
      double[][] state, double[][] newer, int newerBarCount, Workspace workspace) {
    for (int component = 0; component < 2; component++) {
      mergeSums(state, newer, component, newerBarCount, workspace.getCount());
    }
  }

  /** Without skipped nulls, the count and the sum of ages are equal for all keys. */
  @Override
  public double[][] mergeParts(Parts parts, boolean skipsNulls, Workspace workspace) {
    if (skipsNulls) {
      return PairwiseReduction.super.mergeParts(parts, true, workspace);
    }
    int barCount = parts.getTotalBarCount();
    double[][] state = {
      workspace.getConstantRow(barCount),
      workspace.copyRow(parts.readState(0)[1]),
      workspace.allocateFilledRow(0.5 * barCount * (barCount - 1)),
      workspace.copyRow(parts.readState(0)[3])
    };
    for (int index = 1; index < parts.getPartCount(); index++) {
      mergeSums(state, parts.readState(index), 1, parts.getBarCount(index), workspace.getCount());
    }
    return state;
  }

  private static void mergeSums(
      double[][] state, double[][] newer, int component, double newerBarCount, int count) {
    double[] sums = state[component];
    double[] newerSums = newer[component];
    double[] ageSums = state[component + 2];
    double[] newerAgeSums = newer[component + 2];
    for (int index = 0; index < count; index++) {
      double sum = sums[index];
      ageSums[index] += newerBarCount * sum + newerAgeSums[index];
      sums[index] = sum + newerSums[index];
    }
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    double[] counts = state[0];
    double[] sums = state[1];
    double[] ages = state[2];
    double[] ageSums = state[3];
    double maxWeight = n;
    int count = workspace.getCount();
    for (int index = 0; index < count; index++) {
      sums[index] =
          (maxWeight * sums[index] - ageSums[index]) / (maxWeight * counts[index] - ages[index]);
    }
    return sums;
  }
}
