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

  public Moments createMoments() {
    return new Moments(variableCount);
  }

  /** Returns the statistic of one sample. It is not finite where a divisor is 0. */
  public double computeValue(Moments moments, double[][] state, int index) {
    double comoment = moments.getComoment(state, variableCount - 1, 0, index);
    return switch (this) {
      case VARIANCE, COVARIANCE -> comoment / (state[0][index] - 1);
      case DEVIATION -> Math.sqrt(comoment / (state[0][index] - 1));
      case CORRELATION ->
          comoment
              / (Math.sqrt(moments.getComoment(state, 0, 0, index))
                  * Math.sqrt(moments.getComoment(state, 1, 1, index)));
      case BETA -> comoment / moments.getComoment(state, 1, 1, index);
    };
  }
}
