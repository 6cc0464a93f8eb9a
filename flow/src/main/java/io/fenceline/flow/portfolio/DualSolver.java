package io.fenceline.flow.portfolio;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.portfolio.Solver.Outcome;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Solves a {@link PortfolioProblem} under other curvatures by a damped Newton's method on its dual,
 * from the multipliers of its last solution. Not thread-safe.
 */
final class DualSolver {
  private static final int MAX_ITERATION_COUNT = 400;
  private static final int MAX_TRIAL_COUNT = 100;

  /** Of a residual, relative to the norms of its column and of the weights. */
  private static final double TOLERANCE = 1e-13;

  /** After this many iterations, the tolerance is five times as large. */
  private static final int STRICT_ITERATION_COUNT = 50;

  /** A relative residual below this is rounding, which a step must not amplify. */
  private static final double ROUNDING_ERROR = 1e-15;

  /** A charge below this fraction of the alphas' scale cannot be told from none. */
  private static final double NEGLIGIBLE_CHARGE_RATIO = 1e-20;

  /** The dual is unbounded if one step charges the assets this multiple of the alphas' scale. */
  private static final double MAX_CHARGE_RATIO = 1e9;

  private static final double INITIAL_DAMPING = 1e-2;
  private static final double MIN_DAMPING = 1e-13;

  private final PortfolioProblem problem;
  private final int assetCount;
  private final int riskCount;
  private final double[][] columns;
  private final double[] columnNorms;
  private final double[] multipliers;

  /** The negative gradient of the dual. */
  private final double[] residuals;

  /** What the current step takes from each asset's gains. */
  private final double[] charges;

  private final double[] compliances;
  private final int[] freeAssets;
  private final double alphaScale;
  private NetGains current;
  private NetGains trial;

  DualSolver(PortfolioProblem problem) {
    this.problem = problem;
    assetCount = problem.getAssetCount();
    riskCount = problem.riskColumns().length;
    columns = problem.listColumns();
    columnNorms = Stream.of(columns).mapToDouble(Vectors::computeNorm).toArray();
    multipliers = new double[columns.length];
    residuals = new double[columns.length];
    charges = new double[assetCount];
    compliances = new double[assetCount];
    freeAssets = new int[assetCount];
    alphaScale = problem.estimateAlphaScale();
    current = new NetGains(problem, compliances);
    trial = new NetGains(problem, compliances);
  }

  double[] getWeights() {
    return current.weights;
  }

  /** {@code alphaIncrements} are added to the alphas of this and all later calls. */
  Outcome solveProblem(double[] curvatures, double[] alphaIncrements) {
    Arrays.setAll(compliances, asset -> 1 / curvatures[asset]);
    var system = new NewtonSystem(problem.withCurvatures(curvatures), columns);
    current.computeWeights(current, -1, alphaIncrements);
    double dampingFactor = INITIAL_DAMPING;
    for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
      double error = computeResiduals();
      if (error <= TOLERANCE * (iteration < STRICT_ITERATION_COUNT ? 1 : 5)) {
        return Outcome.SOLVED;
      }
      if (isZero(curvatures)) {
        Arrays.fill(current.weights, 0);
        return Outcome.SOLVED;
      }
      if (Double.isNaN(error)) {
        break;
      }
      int freeCount = problem.listFreeAssets(current.weights, freeAssets);
      double damping = Math.max(MIN_DAMPING, dampingFactor * Math.min(1, error));
      double[] step = system.computeStep(residuals, freeAssets, freeCount, damping, charges);
      double length = searchLine(step);
      if (length == Double.POSITIVE_INFINITY) {
        return Outcome.INFEASIBLE;
      }
      dampingFactor = Math.clamp(dampingFactor / Math.clamp(2 * length, 0.25, 16), 1e-9, 1e3);
      Vectors.addMultiple(multipliers, length, step, step.length);
      NetGains previous = current;
      current = trial;
      trial = previous;
    }
    return Outcome.NOT_CONVERGED;
  }

  /**
   * Recomputes the gains from the multipliers, if the rounding of large steps has moved them by
   * more than {@code tolerance}. {@code alphaShifts} is the sum of all increments.
   */
  boolean restoreGains(double[] alphaShifts, double tolerance) {
    double[] netAlphas = problem.alphas().clone();
    Vectors.addMultiple(netAlphas, 1, alphaShifts, assetCount);
    for (int index = 0; index < columns.length; index++) {
      Vectors.addMultiple(netAlphas, -multipliers[index], columns[index], assetCount);
    }
    return current.restoreGains(netAlphas, tolerance);
  }

  /** A solution of 0 is reached only in the limit, where no relative residual is small. */
  private boolean isZero(double[] curvatures) {
    for (int index = 0; index < riskCount; index++) {
      if (!(Math.abs(multipliers[index]) * columnNorms[index]
          <= NEGLIGIBLE_CHARGE_RATIO * alphaScale)) {
        return false;
      }
    }
    for (int asset = 0; asset < assetCount; asset++) {
      if (!(Math.abs(current.weights[asset]) * curvatures[asset]
              <= NEGLIGIBLE_CHARGE_RATIO * alphaScale)
          || problem.lowerBounds()[asset] > 0
          || problem.upperBounds()[asset] < 0) {
        return false;
      }
    }
    return Arrays.stream(problem.targets()).allMatch(target -> target == 0);
  }

  /** Returns the greatest relative residual. */
  private double computeResiduals() {
    double weightNorm = Vectors.computeNorm(current.weights);
    double error = 0;
    for (int index = 0; index < columns.length; index++) {
      double target = index < riskCount ? multipliers[index] : problem.targets()[index - riskCount];
      double residual = Vectors.computeDotProduct(columns[index], current.weights) - target;
      residuals[index] =
          Math.abs(residual) <= ROUNDING_ERROR * columnNorms[index] * weightNorm ? 0 : residual;
      if (residuals[index] != 0) {
        error = Math.max(error, Math.abs(residuals[index]) / (columnNorms[index] * weightNorm));
      }
    }
    return error;
  }

  /**
   * Leaves {@link #trial} near the root of the dual's derivative along {@code step}, by secants and
   * bisection. Returns that length, or infinity if there is no root. It starts with a moderate
   * charge, because a large one would round the gains' low bits away.
   */
  private double searchLine(double[] step) {
    double unitLength = alphaScale * Math.sqrt(assetCount) / Vectors.computeNorm(charges);
    double maxLength = MAX_CHARGE_RATIO * unitLength;
    double initialSlope = -Vectors.computeDotProduct(step, residuals);
    double riskCurvature = Rows.computeProductSum(step, step, riskCount);
    double noise = 0;
    for (int index = 0; index < step.length; index++) {
      noise += 10 * ROUNDING_ERROR * Math.abs(step[index]) * columnNorms[index];
    }
    noise *= Vectors.computeNorm(current.weights);
    double low = 0;
    double lowSlope = initialSlope;
    double high = Double.POSITIVE_INFINITY;
    double highSlope = 0;
    double length = Math.min(1, 10 * unitLength);
    for (int trialCount = 1; ; trialCount++) {
      trial.computeWeights(current, length, charges);
      double slope =
          initialSlope
              + length * riskCurvature
              + Vectors.computeProductWithDifference(charges, current.weights, trial.weights);
      if (!(slope < 0.2 * initialSlope - noise || slope > noise - 1e-3 * initialSlope)
          || trialCount == MAX_TRIAL_COUNT) {
        return length;
      }
      if (slope < 0 && length >= maxLength) {
        return Double.POSITIVE_INFINITY;
      }
      if (slope < 0) {
        low = length;
        lowSlope = slope;
        highSlope /= 2;
      } else {
        high = length;
        highSlope = slope;
        lowSlope /= 2;
      }
      length =
          high == Double.POSITIVE_INFINITY
              ? Math.min(4 * length, maxLength)
              : trialCount > 4 && trialCount % 2 == 0
                  ? (low + high) / 2
                  : low + (high - low) * lowSlope / (lowSlope - highSlope);
    }
  }
}
