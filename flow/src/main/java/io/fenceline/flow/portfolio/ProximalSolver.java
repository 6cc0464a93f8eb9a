package io.fenceline.flow.portfolio;

import io.fenceline.flow.kernel.OrderStatistics;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * Solves a {@link PortfolioProblem} of any scale, and checks the constraints on the result.
 *
 * <p>An asset with a tiny curvature, such as cash, makes the dual ill-conditioned. So each round
 * raises the curvatures to a floor, by a penalty on the distance from the last round's weights. The
 * rounds end once that penalty no longer changes any gradient. A problem without such an asset
 * takes one round. The result depends only on the problem. Not thread-safe.
 */
final class ProximalSolver implements Solver {
  private static final int MAX_ROUND_COUNT = 100;
  private static final int MAX_STALL_COUNT = 5;
  private static final int MAX_RESTORATION_COUNT = 2;

  /** Of the first floor to the problem's typical curvature. */
  private static final double FLOOR_RATIO = 1e-5;

  /** The floor falls by this factor after a round that gains less. */
  private static final double FLOOR_STEP = 100;

  /** Of the penalty's gradient, relative to the objective's. */
  private static final double GRADIENT_TOLERANCE = 1e-13;

  private static final double DRIFT_TOLERANCE = 1e-12;

  private final PortfolioProblem problem;
  private final double typicalAlpha;
  private final double[] curvatures;

  /** What the penalty has added to each alpha. */
  private final double[] alphaShifts;

  private double[] weights;

  ProximalSolver(PortfolioProblem problem) {
    this.problem = problem;
    curvatures = new double[problem.getAssetCount()];
    alphaShifts = new double[curvatures.length];
    weights = new double[curvatures.length];
    typicalAlpha = findMedian(asset -> Math.abs(problem.alphas()[asset]) + problem.costs()[asset]);
  }

  @Override
  public double[] getWeights() {
    return weights;
  }

  @Override
  public Outcome solveProblem() {
    if (!problem.hasFeasibleBounds()) {
      return Outcome.INFEASIBLE;
    }
    var dual = new DualSolver(IndependentConstraints.reduceProblem(problem));
    double floor = estimateFloor();
    double lastError = Double.POSITIVE_INFINITY;
    int stallCount = 0;
    int restorationCount = 0;
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      Outcome outcome = dual.solveProblem(curvatures, movePenalty(floor));
      if (outcome == Outcome.NOT_CONVERGED && stallCount++ < MAX_STALL_COUNT) {
        floor *= 3 * FLOOR_STEP;
        continue;
      }
      if (outcome != Outcome.SOLVED) {
        return outcome;
      }
      double scale = measureGradientScale(dual.getWeights());
      double error = measurePenaltyGradient(dual.getWeights()) / scale;
      weights = dual.getWeights().clone();
      if (error <= GRADIENT_TOLERANCE) {
        // Large multipliers leave a drift that no repetition removes.
        if (restorationCount++ < MAX_RESTORATION_COUNT
            && dual.restoreGains(alphaShifts, DRIFT_TOLERANCE * scale)) {
          continue;
        }
        return ConstraintCheck.isSatisfied(problem, weights) ? outcome : Outcome.NOT_CONVERGED;
      }
      floor /= error * FLOOR_STEP > lastError ? FLOOR_STEP : 1;
      lastError = error;
    }
    return Outcome.NOT_CONVERGED;
  }

  /** Centers the penalty on {@link #weights}, and returns the change of each alpha. */
  private double[] movePenalty(double floor) {
    double[] increments = new double[weights.length];
    for (int asset = 0; asset < weights.length; asset++) {
      curvatures[asset] = Math.max(floor, problem.curvatures()[asset]);
      double shift = (curvatures[asset] - problem.curvatures()[asset]) * weights[asset];
      increments[asset] = shift - alphaShifts[asset];
      alphaShifts[asset] = shift;
    }
    return increments;
  }

  /** Returns the greatest change of an alpha for which {@code next} is the exact solution. */
  private double measurePenaltyGradient(double[] next) {
    double gradient = 0;
    for (int asset = 0; asset < next.length; asset++) {
      double penalty = curvatures[asset] - problem.curvatures()[asset];
      gradient = Math.max(gradient, penalty * Math.abs(next[asset] - weights[asset]));
    }
    return gradient;
  }

  private double measureGradientScale(double[] next) {
    double scale = Math.max(Double.MIN_NORMAL, typicalAlpha);
    for (int asset = 0; asset < next.length; asset++) {
      scale = Math.max(scale, problem.curvatures()[asset] * Math.abs(next[asset]));
    }
    return scale;
  }

  private double estimateFloor() {
    double weightScale = Arrays.stream(problem.targets()).map(Math::abs).max().orElse(0);
    for (double[] values :
        new double[][] {problem.lowerBounds(), problem.upperBounds(), problem.previousWeights()}) {
      for (double value : values) {
        weightScale = Double.isFinite(value) ? Math.max(weightScale, Math.abs(value)) : weightScale;
      }
    }
    double typicalCurvature =
        findMedian(asset -> {
          double curvature = problem.curvatures()[asset];
          for (double[] column : problem.riskColumns()) {
            curvature += column[asset] * column[asset];
          }
          return curvature;
        });
    return FLOOR_RATIO
        * Math.max(typicalCurvature, weightScale > 0 ? typicalAlpha / weightScale : 0);
  }

  private double findMedian(IntToDoubleFunction valueOfAsset) {
    double[] values = new double[weights.length];
    Arrays.setAll(values, valueOfAsset);
    int middle = values.length / 2;
    OrderStatistics.sortPositions(values, values.length, middle, middle + 1);
    return values[middle];
  }
}
