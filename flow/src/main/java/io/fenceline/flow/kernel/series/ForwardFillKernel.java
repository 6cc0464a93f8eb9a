package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/** The newest observation. It needs no counts, because the state of a part without one is null. */
public final class ForwardFillKernel implements ReductionKernel {
  @Override
  public int getComponentCount(int argumentCount) {
    return 2;
  }

  @Override
  public boolean needsCounts(Lookback lookback) {
    return false;
  }

  @Override
  public double[][] mergeParts(Parts parts, boolean skipsNulls, Workspace workspace) {
    double[][] newestFirst = new double[parts.getPartCount()][];
    for (int index = 0; index < newestFirst.length; index++) {
      newestFirst[index] = parts.readState(newestFirst.length - 1 - index)[1];
    }
    double[] values = workspace.allocateRow();
    workspace.getNullReplacer().coalesceRows(newestFirst, values, workspace.getCount());
    return new double[][] {workspace.getConstantRow(1), values};
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    return state[1];
  }
}
