package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;

/** The reductions whose state is a count and one accumulated value. */
public enum SimpleReduction implements ReductionKernel {
  SUM(0),
  MEAN(0),
  PRODUCT(1),
  MIN(Double.MAX_VALUE),
  MAX(-Double.MAX_VALUE),
  /** Accumulates the maximum only to propagate nulls. */
  COUNT(0),
  /** The newest observation. */
  LAST(0);

  private final double identity;

  SimpleReduction(double identity) {
    this.identity = identity;
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return 2;
  }

  @Override
  public double getNullReplacement() {
    return identity;
  }

  @Override
  public void mergeStates(
      double[][] state, double[][] newer, int newerBarCount, Workspace workspace) {
    int count = workspace.getCount();
    Rows.addRow(state[0], newer[0], count);
    double[][] values = {state[1], newer[1]};
    switch (this) {
      case SUM, MEAN -> Rows.addRow(state[1], newer[1], count);
      case PRODUCT -> ArithmeticKernels.multiply(values, state[1], count);
      case MIN -> ArithmeticKernels.selectLeast(values, state[1], count);
      case MAX, COUNT -> ArithmeticKernels.selectGreatest(values, state[1], count);
      case LAST -> replaceObserved(state[1], newer[1], newer[0], count);
    }
  }

  private static void replaceObserved(
      double[] values, double[] newer, double[] newerCounts, int count) {
    for (int index = 0; index < count; index++) {
      double isObserved = Math.signum(newerCounts[index]);
      values[index] = isObserved * newer[index] + (1 - isObserved) * values[index];
    }
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    if (this == MEAN) {
      Rows.divideRows(state[1], state[0], state[1], workspace.getCount());
    } else if (this == COUNT) {
      replaceNumbers(state[1], state[0], workspace.getCount());
    }
    return state[1];
  }

  /** Overwrites the elements of {@code values} that are not null. */
  static void replaceNumbers(double[] values, double[] replacements, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = values[index] * 0.0 + replacements[index];
    }
  }
}
