package io.fenceline.flow.portfolio;

import io.fenceline.flow.kernel.Rows;
import java.util.stream.Stream;

/**
 * The solver of language version 5, which reproduces the bytes of stored flows and can miss its
 * constraints. {@link ProximalSolver} supersedes it.
 *
 * <p>It solves a {@link PortfolioProblem} by a damped Newton's method on its dual, which has a
 * multiplier for each risk column and constraint. {@link AssetWeights} solves for the groups'
 * multipliers at every trial point.
 *
 * <p>The net alphas are updated by each step and never recomputed, so rounding perturbs the alphas
 * and not the constraints. The result depends only on the problem. Not thread-safe.
 */
final class PortfolioSolver implements Solver {
  private static final int MAX_ITERATION_COUNT = 1_000;
  private static final int MAX_TRIAL_COUNT = 60;

  /** Of a residual, relative to the norms of its column and of the weights. */
  private static final double TOLERANCE = 1e-12;

  private static final double INITIAL_DAMPING = 1e-2;
  private static final double MIN_DAMPING = 1e-13;

  /** The dual is unbounded if a multiplier exceeds the problem's scale by this factor. */
  private static final double MAX_MULTIPLIER_RATIO = 1e9;

  private final PortfolioProblem problem;
  private final int assetCount;
  private final int riskCount;

  /** The risk columns, and then the constraints. */
  private final double[][] columns;

  private final double[] columnNorms;
  private final double[] multipliers;

  /** The negative gradient of the dual. */
  private final double[] residuals;

  private final double[] netAlphaDecrements;
  private final int[] freeAssets;
  private AssetWeights current;
  private AssetWeights trial;

  PortfolioSolver(PortfolioProblem problem) {
    this.problem = problem;
    assetCount = problem.getAssetCount();
    riskCount = problem.riskColumns().length;
    columns = problem.listColumns();
    columnNorms = Stream.of(columns).mapToDouble(Vectors::computeNorm).toArray();
    multipliers = new double[columns.length];
    residuals = new double[columns.length];
    netAlphaDecrements = new double[assetCount];
    freeAssets = new int[assetCount];
    current = new AssetWeights(problem);
    trial = new AssetWeights(problem);
  }

  @Override
  public double[] getWeights() {
    return current.weights;
  }

  @Override
  public Outcome solveProblem() {
    if (!problem.hasFeasibleBounds()) {
      return Outcome.INFEASIBLE;
    }
    var system = new NewtonSystem(problem, columns);
    current.computeWeights();
    // A solution of 0 is reached only in the limit.
    double minWeightNorm = 1e-3 * Vectors.computeNorm(current.weights);
    double maxCharge = MAX_MULTIPLIER_RATIO * problem.estimateAlphaScale();
    double dampingFactor = INITIAL_DAMPING;
    for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
      int freeCount = problem.listFreeAssets(current.weights, freeAssets);
      double error = computeResiduals(freeCount, minWeightNorm);
      if (error <= TOLERANCE) {
        return Outcome.SOLVED;
      }
      if (Double.isNaN(error)) {
        break;
      }
      double damping = Math.max(MIN_DAMPING, dampingFactor * Math.min(1, error));
      double[] step =
          system.computeStep(residuals, freeAssets, freeCount, damping, netAlphaDecrements);
      double length = searchLine(step, findMaxLength(step, maxCharge));
      if (length == Double.POSITIVE_INFINITY) {
        return Outcome.INFEASIBLE;
      }
      dampingFactor = Math.clamp(dampingFactor / Math.clamp(2 * length, 0.25, 16), 1e-9, 1e3);
      Vectors.addMultiple(multipliers, length, step, step.length);
      AssetWeights previous = current;
      current = trial;
      trial = previous;
    }
    return Outcome.NOT_CONVERGED;
  }

  /** Returns the greatest relative residual. */
  private double computeResiduals(int freeCount, double minWeightNorm) {
    double weightScale = minWeightNorm + Vectors.computeNorm(current.weights);
    for (int index = 0; index < freeCount; index++) {
      weightScale = Math.max(weightScale, current.estimateError(freeAssets[index]) / TOLERANCE);
    }
    double error = 0;
    for (int index = 0; index < columns.length; index++) {
      double target = index < riskCount ? multipliers[index] : problem.targets()[index - riskCount];
      residuals[index] = Vectors.computeDotProduct(columns[index], current.weights) - target;
      if (residuals[index] != 0) {
        error = Math.max(error, Math.abs(residuals[index]) / (columnNorms[index] * weightScale));
      }
    }
    return error;
  }

  /** Returns the length at which a constraint charges a typical asset {@code maxCharge}. */
  private double findMaxLength(double[] step, double maxCharge) {
    double length = Double.POSITIVE_INFINITY;
    for (int index = riskCount; index < columns.length; index++) {
      if (step[index] != 0) {
        double limit =
            Math.copySign(maxCharge * Math.sqrt(assetCount) / columnNorms[index], step[index]);
        length = Math.min(length, (limit - multipliers[index]) / step[index]);
      }
    }
    return length;
  }

  /**
   * Leaves {@link #trial} near the root of the dual's derivative along {@code step}, which is
   * increasing and piecewise linear. Returns that length, or infinity if it exceeds {@code
   * maxLength}.
   */
  private double searchLine(double[] step, double maxLength) {
    double initialSlope = -Vectors.computeDotProduct(step, residuals);
    double riskCurvature = Rows.computeProductSum(step, step, riskCount);
    double low = 0;
    double lowSlope = initialSlope;
    double high = Double.POSITIVE_INFINITY;
    double highSlope = 0;
    double length = Math.min(1, maxLength);
    for (int trialCount = 1; ; trialCount++) {
      double slope = initialSlope + length * riskCurvature + evaluateTrial(length);
      if (slope < 0 && length >= maxLength) {
        return Double.POSITIVE_INFINITY;
      }
      if (!(slope < 0.2 * initialSlope || slope > -1e-3 * initialSlope)
          || trialCount == MAX_TRIAL_COUNT) {
        return length;
      }
      // Halving the slope at the end that stays keeps the secants from stalling.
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
              : low + (high - low) * lowSlope / (lowSlope - highSlope);
    }
  }

  /** Returns the assets' part of the increase of the derivative at {@code length}. */
  private double evaluateTrial(double length) {
    System.arraycopy(current.netAlphas, 0, trial.netAlphas, 0, assetCount);
    Vectors.addMultiple(trial.netAlphas, -length, netAlphaDecrements, assetCount);
    trial.computeWeights();
    return Vectors.computeProductWithDifference(netAlphaDecrements, current.weights, trial.weights);
  }
}
