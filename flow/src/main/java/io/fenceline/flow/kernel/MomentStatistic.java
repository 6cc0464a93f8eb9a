package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;
import static jdk.incubator.vector.VectorOperators.GT;

import jdk.incubator.vector.DoubleVector;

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
}
