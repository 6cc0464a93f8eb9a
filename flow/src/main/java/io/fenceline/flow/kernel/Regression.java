package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Options;
import java.util.Arrays;

/**
 * Fits variable 0 on the other variables of {@link Moments}, and holds the last fit. Not
 * thread-safe.
 */
public final class Regression {
  private static final double MIN_PIVOT_RATIO = 1e-10;

  private final Moments moments;
  private final boolean hasIntercept;
  private final double ridge;
  private final double[][] factor;
  private final double[] slopes;
  private final double[] means;

  public Regression(Moments moments, Options options) {
    this.moments = moments;
    hasIntercept = options.getInt("intercept") != 0;
    ridge = options.getDouble("ridge");
    means = new double[moments.getVariableCount()];
    slopes = new double[means.length - 1];
    factor = new double[slopes.length][slopes.length];
  }

  /** Fits the sample {@code index} of {@code state}. A singular fit has null slopes. */
  public void fitSample(double[][] state, int index) {
    for (int variable = 0; variable < means.length; variable++) {
      means[variable] = moments.getMean(state, variable, index);
    }
    if (!factorizeNormalMatrix(state, index)) {
      Arrays.fill(slopes, Double.NaN);
      return;
    }
    for (int row = 0; row < slopes.length; row++) {
      slopes[row] =
          subtractProducts(getMeanProduct(state, row + 1, 0, index), factor[row], slopes, row)
              / factor[row][row];
    }
    for (int row = slopes.length - 1; row >= 0; row--) {
      slopes[row] /= factor[row][row];
      for (int column = 0; column < row; column++) {
        slopes[column] -= factor[row][column] * slopes[row];
      }
    }
  }

  /** Computes the Cholesky factor, and returns false if the matrix is singular. */
  private boolean factorizeNormalMatrix(double[][] state, int index) {
    for (int row = 0; row < slopes.length; row++) {
      for (int column = 0; column < row; column++) {
        factor[row][column] =
            subtractProducts(
                    getMeanProduct(state, row + 1, column + 1, index),
                    factor[row],
                    factor[column],
                    column)
                / factor[column][column];
      }
      double diagonal = getMeanProduct(state, row + 1, row + 1, index) + ridge;
      double pivot = subtractProducts(diagonal, factor[row], factor[row], row);
      if (!(diagonal > 0 && pivot >= MIN_PIVOT_RATIO * diagonal)) {
        return false;
      }
      factor[row][row] = Math.sqrt(pivot);
    }
    return true;
  }

  private double getMeanProduct(double[][] state, int first, int second, int index) {
    double centered = moments.getComoment(state, first, second, index) / state[0][index];
    return hasIntercept ? centered : centered + means[first] * means[second];
  }

  private static double subtractProducts(double minuend, double[] x, double[] y, int count) {
    double difference = minuend;
    for (int index = 0; index < count; index++) {
      difference -= x[index] * y[index];
    }
    return difference;
  }

  /** Returns the slope at {@code position}, from 1. */
  public double getSlope(int position) {
    return slopes[position - 1];
  }

  /** Applies the fit to element {@code index} of the variables after the first. */
  public double predictValue(double[][] variables, int index) {
    double value = hasIntercept ? means[0] : 0;
    for (int variable = 1; variable < means.length; variable++) {
      value +=
          slopes[variable - 1]
              * (variables[variable][index] - (hasIntercept ? means[variable] : 0));
    }
    return Nulls.toFiniteOrNull(value);
  }
}
