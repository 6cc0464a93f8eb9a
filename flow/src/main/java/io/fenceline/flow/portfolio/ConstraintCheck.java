package io.fenceline.flow.portfolio;

import java.util.Arrays;

/** Checks weights against the constraints as they were given. It uses nothing of a solver. */
final class ConstraintCheck {
  /** Of a residual, relative to the norms of its coefficients and of the weights. */
  private static final double TOLERANCE = 1e-12;

  private ConstraintCheck() {}

  static boolean isSatisfied(PortfolioProblem problem, double[] weights) {
    for (int asset = 0; asset < weights.length; asset++) {
      if (!(weights[asset] >= problem.lowerBounds()[asset]
          && weights[asset] <= problem.upperBounds()[asset])) {
        return false;
      }
    }
    double weightNorm = Vectors.computeNorm(weights);
    for (int index = 0; index < problem.targets().length; index++) {
      if (!isEqual(problem.constraints()[index], weights, problem.targets()[index], weightNorm)) {
        return false;
      }
    }
    for (int group = 0; group < problem.groupEnds().length; group++) {
      double[] members =
          Arrays.copyOfRange(weights, problem.getGroupStart(group), problem.groupEnds()[group]);
      double[] ones = new double[members.length];
      Arrays.fill(ones, 1);
      if (!isEqual(ones, members, 0, weightNorm)) {
        return false;
      }
    }
    return Double.isFinite(weightNorm);
  }

  /** Sums with Kahan's compensation, so that the error does not grow with the number of assets. */
  private static boolean isEqual(
      double[] coefficients, double[] weights, double target, double weightNorm) {
    double residual = -target;
    double compensation = 0;
    for (int index = 0; index < weights.length; index++) {
      double term = coefficients[index] * weights[index] - compensation;
      double sum = residual + term;
      compensation = sum - residual - term;
      residual = sum;
    }
    double limit = TOLERANCE * Vectors.computeNorm(coefficients) * weightNorm;
    return Math.abs(residual) <= limit && Double.isFinite(limit);
  }
}
