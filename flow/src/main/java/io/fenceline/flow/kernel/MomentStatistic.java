package io.fenceline.flow.kernel;

/** The sample statistics that follow from {@link Moments}. */
public enum MomentStatistic {
  VARIANCE(1),
  DEVIATION(1),
  COVARIANCE(2),
  CORRELATION(2),
  /** The slope of the first variable on the second. */
  BETA(2);

  private final int variableCount;

  MomentStatistic(int variableCount) {
    this.variableCount = variableCount;
  }

  /** Returns the statistic of each sample. It is not finite where a divisor is 0. */
  public double[] computeValues(double[][] state, Workspace workspace) {
    var moments = new Moments(variableCount);
    int count = workspace.getCount();
    double[] values = moments.computeComoments(state, variableCount - 1, 0, workspace);
    switch (this) {
      case VARIANCE, COVARIANCE -> divideByDegreesOfFreedom(values, state[0], count);
      case DEVIATION -> {
        divideByDegreesOfFreedom(values, state[0], count);
        Rows.computeSquareRoots(values, values, count);
      }
      case CORRELATION ->
          divideByNorms(
              values,
              moments.computeComoments(state, 0, 0, workspace),
              moments.computeComoments(state, 1, 1, workspace),
              count);
      case BETA ->
          Rows.divideRows(values, moments.computeComoments(state, 1, 1, workspace), values, count);
    }
    return values;
  }

  private static void divideByDegreesOfFreedom(double[] values, double[] counts, int count) {
    for (int index = 0; index < count; index++) {
      values[index] /= counts[index] - 1;
    }
  }

  private static void divideByNorms(
      double[] values, double[] firstSquares, double[] secondSquares, int count) {
    for (int index = 0; index < count; index++) {
      values[index] /= Math.sqrt(firstSquares[index]) * Math.sqrt(secondSquares[index]);
    }
  }
}
