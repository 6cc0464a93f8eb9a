package io.fenceline.flow.kernel;

/** The sample statistics that follow from {@link Moments}. */
public enum MomentStatistic {
  VARIANCE(1),
  DEVIATION(1),
  COVARIANCE(2),
  CORRELATION(2),
  /** The correlation as rounded, which can lie just outside [-1, 1]. */
  UNCLAMPED_CORRELATION(2),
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
      case DEVIATION -> computeDeviations(values, state[0], count);
      case UNCLAMPED_CORRELATION -> divideByNorms(values, moments, state, count);
      case CORRELATION -> {
        divideByNorms(values, moments, state, count);
        clampCorrelations(values, count);
      }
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

  private static void computeDeviations(double[] values, double[] counts, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = Math.sqrt(values[index] / (counts[index] - 1));
    }
  }

  /** An infinity becomes null, not a bound. */
  private static void clampCorrelations(double[] values, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = Math.min(Math.max(values[index], -1), 1) + values[index] * 0.0;
    }
  }

  private static void divideByNorms(double[] values, Moments moments, double[][] state, int count) {
    double[] counts = state[0];
    double[] xSums = state[moments.getSumIndex(0)];
    double[] ySums = state[moments.getSumIndex(1)];
    double[] xSquares = state[moments.getProductIndex(0, 0)];
    double[] ySquares = state[moments.getProductIndex(1, 1)];
    for (int index = 0; index < count; index++) {
      double x =
          Moments.computeComoment(xSquares[index], xSums[index], xSums[index], counts[index]);
      double y =
          Moments.computeComoment(ySquares[index], ySums[index], ySums[index], counts[index]);
      values[index] /= Math.sqrt(x) * Math.sqrt(y);
    }
  }
}
