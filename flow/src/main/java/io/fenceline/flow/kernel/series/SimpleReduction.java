package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;

/** The reductions whose state is a count and one accumulated value. */
public enum SimpleReduction implements PairwiseReduction {
  SUM(0),
  MEAN(0),
  PRODUCT(1),
  MIN(Double.MAX_VALUE),
  MAX(-Double.MAX_VALUE),
  /** Accumulates the maximum only to propagate nulls. */
  COUNT(0);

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
    Rows.addRow(state[0], newer[0], workspace.getCount());
    mergeValues(state[1], newer[1], state[1], workspace.getCount());
  }

  @Override
  public double[][] mergeParts(Parts parts, boolean skipsNulls, Workspace workspace) {
    if (parts.getPartCount() == 1) {
      return PairwiseReduction.super.mergeParts(parts, skipsNulls, workspace);
    }
    double[][] state = {
      skipsNulls ? workspace.allocateRow() : workspace.getConstantRow(parts.getTotalBarCount()),
      workspace.allocateRow()
    };
    int usedRowCount = workspace.getUsedRowCount();
    double[][] older = parts.readState(0);
    for (int next = 1; next < parts.getPartCount(); older = state) {
      if ((this == SUM || this == MEAN) && next + 2 < parts.getPartCount()) {
        addThreeParts(older, parts, next, state, skipsNulls ? 0 : 1, workspace.getCount());
        next += 3;
      } else {
        double[][] newer = parts.readState(next++);
        mergeValues(older[1], newer[1], state[1], workspace.getCount());
        if (skipsNulls) {
          Rows.addTwoRows(older[0], newer[0], state[0], workspace.getCount());
        }
      }
      workspace.setUsedRowCount(usedRowCount);
    }
    return state;
  }

  private static void addThreeParts(
      double[][] older, Parts parts, int first, double[][] sums, int firstComponent, int count) {
    double[][] a = parts.readState(first);
    double[][] b = parts.readState(first + 1);
    double[][] c = parts.readState(first + 2);
    for (int index = firstComponent; index < sums.length; index++) {
      Rows.addFourRows(older[index], a[index], b[index], c[index], sums[index], count);
    }
  }

  private void mergeValues(double[] older, double[] newer, double[] result, int count) {
    double[][] values = {older, newer};
    switch (this) {
      case SUM, MEAN -> Rows.addTwoRows(older, newer, result, count);
      case PRODUCT -> ArithmeticKernels.multiply(values, result, count);
      case MIN -> ArithmeticKernels.selectLeast(values, result, count);
      case MAX, COUNT -> ArithmeticKernels.selectGreatest(values, result, count);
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
