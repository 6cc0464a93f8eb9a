package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;
import static jdk.incubator.vector.VectorOperators.GT;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;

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

  /**
   * Returns the statistic of each sample of the padded {@code state}. It is not finite where a
   * divisor is 0.
   */
  public double[] computeValues(double[][] state, Workspace workspace) {
    var moments = new Moments(variableCount);
    int last = variableCount - 1;
    double[] values = workspace.allocateRow();
    double[] counts = state[0];
    double[] xSums = state[moments.getSumIndex(0)];
    double[] ySums = state[moments.getSumIndex(last)];
    double[] products = state[moments.getProductIndex(last, 0)];
    double[] xSquares = state[moments.getProductIndex(0, 0)];
    double[] ySquares = state[moments.getProductIndex(last, last)];
    boolean isCorrelation = this == CORRELATION || this == UNCLAMPED_CORRELATION;
    DoubleVector zero = DoubleVector.zero(SPECIES);
    for (int index = 0, end = workspace.getCount(); index < end; index += SPECIES.length()) {
      DoubleVector n = DoubleVector.fromArray(SPECIES, counts, index);
      DoubleVector x = DoubleVector.fromArray(SPECIES, xSums, index);
      DoubleVector y = DoubleVector.fromArray(SPECIES, ySums, index);
      DoubleVector value = DoubleVector.fromArray(SPECIES, products, index).sub(x.mul(y).div(n));
      // A comoment that overflows is null.
      value = value.add(value.mul(zero));
      DoubleVector divisor = n.sub(1.0);
      if (isCorrelation || this == BETA) {
        y = DoubleVector.fromArray(SPECIES, ySquares, index).sub(y.mul(y).div(n));
        divisor = y.add(y.mul(zero));
      }
      if (isCorrelation) {
        x = DoubleVector.fromArray(SPECIES, xSquares, index).sub(x.mul(x).div(n));
        divisor = x.add(x.mul(zero)).sqrt().mul(divisor.sqrt());
      }
      value = value.div(divisor);
      if (this == DEVIATION) {
        value = value.sqrt();
      } else if (this == CORRELATION) {
        // An infinity becomes null, and not a bound.
        value =
            value
                .blend(1.0, value.compare(GT, 1.0))
                .blend(-1.0, value.lt(-1.0))
                .add(value.mul(zero));
      }
      value.intoArray(values, index);
    }
    return values;
  }

  /**
   * With {@code hasNoiseFloor}, the statistic is also null where a variable is below the {@link
   * NoiseFloor}, except for the first variable of {@link #BETA}.
   */
  public double[] computeValues(double[][] state, Workspace workspace, boolean hasNoiseFloor) {
    double[] values = computeValues(state, workspace);
    for (int variable = this == BETA ? 1 : 0;
        hasNoiseFloor && variable < variableCount;
        variable++) {
      nullifyNoise(state, variable, values, workspace.getCount());
    }
    return values;
  }

  /** Multiplies the test of {@link NoiseFloor} by n squared. In noise, the pivot is the mean. */
  private void nullifyNoise(double[][] state, int variable, double[] values, int count) {
    var moments = new Moments(variableCount);
    double[] counts = state[0];
    double[] pivots = moments.getPivots(state, variable);
    double[] sums = state[moments.getSumIndex(variable)];
    double[] squares = state[moments.getProductIndex(variable, variable)];
    for (int index = 0; index < count; index += SPECIES.length()) {
      DoubleVector n = DoubleVector.fromArray(SPECIES, counts, index);
      DoubleVector sum = DoubleVector.fromArray(SPECIES, sums, index);
      DoubleVector variance =
          DoubleVector.fromArray(SPECIES, squares, index).mul(n).sub(sum.mul(sum));
      DoubleVector mean = DoubleVector.fromArray(SPECIES, pivots, index).mul(n);
      DoubleVector rounding = mean.mul(NoiseFloor.ROUNDING_RATIO);
      DoubleVector cancellation = mean.mul(NoiseFloor.CANCELLATION_RATIO);
      DoubleVector deviation = n.mul(NoiseFloor.CANCELLATION_DEVIATION);
      VectorMask<Double> isNoise =
          variance
              .lt(deviation.mul(deviation))
              .and(variance.lt(cancellation.mul(cancellation)))
              .or(variance.lt(rounding.mul(rounding)));
      DoubleVector.fromArray(SPECIES, values, index)
          .blend(Double.NaN, isNoise)
          .intoArray(values, index);
    }
  }
}
