package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.ElementwiseKernels;
import io.fenceline.flow.kernel.Nulls;

/** The reductions whose state is a count and one accumulated value. */
public enum SimpleReduction implements ReductionKernel {
  COUNT(0),
  SUM(0),
  MEAN(0),
  PRODUCT(1),
  MIN(Double.POSITIVE_INFINITY),
  MAX(Double.NEGATIVE_INFINITY);

  private final double identity;

  SimpleReduction(double identity) {
    this.identity = identity;
  }

  static void addRow(double[] sums, double[] addends, int count) {
    for (int index = 0; index < count; index++) {
      sums[index] += addends[index];
    }
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return 2;
  }

  @Override
  public void initializeState(History history, double[][] state, int count) {
    double[] x = history.getRow(0, 0);
    double[] counts = state[0];
    double[] values = state[1];
    for (int index = 0; index < count; index++) {
      counts[index] = Nulls.countValue(x[index]);
      values[index] = Nulls.replaceIfNull(x[index], x[index], identity);
    }
  }

  @Override
  public void mergeStates(double[][] state, double[][] newer, int newerBarCount, int count) {
    addRow(state[0], newer[0], count);
    double[] values = state[1];
    double[] newerValues = newer[1];
    switch (this) {
      case COUNT, SUM, MEAN -> addRow(values, newerValues, count);
      case PRODUCT -> {
        for (int index = 0; index < count; index++) {
          values[index] *= newerValues[index];
        }
      }
      case MIN -> {
        for (int index = 0; index < count; index++) {
          values[index] = Math.min(values[index], newerValues[index]);
        }
      }
      case MAX -> {
        for (int index = 0; index < count; index++) {
          values[index] = Math.max(values[index], newerValues[index]);
        }
      }
    }
  }

  @Override
  public void finishValues(double[][] state, History history, double[] result, int count) {
    if (this == MEAN) {
      ElementwiseKernels.divide(new double[][] {state[1], state[0]}, result, count);
    } else {
      System.arraycopy(state[this == COUNT ? 0 : 1], 0, result, 0, count);
    }
  }
}
