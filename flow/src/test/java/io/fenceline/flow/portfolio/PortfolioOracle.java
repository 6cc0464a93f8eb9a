package io.fenceline.flow.portfolio;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Evaluates weights in exact arithmetic. */
record PortfolioOracle(PortfolioProblem problem) {
  /**
   * Returns the greatest residual of a constraint, relative to the norms. A bound must be exact.
   */
  double measureViolation(double[] weights) {
    double violation = 0;
    for (int asset = 0; asset < weights.length; asset++) {
      if (!(weights[asset] >= problem.lowerBounds()[asset]
          && weights[asset] <= problem.upperBounds()[asset])) {
        return Double.POSITIVE_INFINITY;
      }
    }
    for (int index = 0; index < problem.targets().length; index++) {
      violation =
          Math.max(
              violation,
              measureResidual(problem.constraints()[index], problem.targets()[index], weights));
    }
    for (int group = 0; group < problem.groupEnds().length; group++) {
      double[] indicator = new double[weights.length];
      Arrays.fill(indicator, problem.getGroupStart(group), problem.groupEnds()[group], 1);
      violation = Math.max(violation, measureResidual(indicator, 0, weights));
    }
    return violation;
  }

  private static double measureResidual(double[] column, double target, double[] weights) {
    double residual = multiplyExactly(column, weights).subtract(toExact(target)).doubleValue();
    return residual == 0
        ? 0
        : Math.abs(residual) / (Vectors.computeNorm(column) * Vectors.computeNorm(weights));
  }

  /** Returns by how much the objective of {@code weights} is below that of {@code optimum}. */
  double measureLoss(double[] weights, double[] optimum) {
    return computeObjective(optimum).subtract(computeObjective(weights)).doubleValue();
  }

  private BigDecimal computeObjective(double[] weights) {
    BigDecimal risk = BigDecimal.ZERO;
    BigDecimal objective = multiplyExactly(problem.alphas(), weights);
    for (int asset = 0; asset < weights.length; asset++) {
      BigDecimal weight = toExact(weights[asset]);
      BigDecimal trade = weight.subtract(toExact(problem.previousWeights()[asset])).abs();
      objective = objective.subtract(trade.multiply(toExact(problem.costs()[asset])));
      risk = risk.add(weight.pow(2).multiply(toExact(problem.curvatures()[asset])));
    }
    for (double[] column : problem.riskColumns()) {
      risk = risk.add(multiplyExactly(column, weights).pow(2));
    }
    return objective.subtract(risk.multiply(toExact(0.5)));
  }

  private static BigDecimal multiplyExactly(double[] x, double[] y) {
    return IntStream.range(0, x.length)
        .mapToObj(index -> toExact(x[index]).multiply(toExact(y[index])))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static BigDecimal toExact(double value) {
    return new BigDecimal(value);
  }
}
