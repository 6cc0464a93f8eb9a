package io.fenceline.flow.portfolio;

import io.fenceline.flow.kernel.FailureKernels;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.operator.Options;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The kernel of {@code cs_optimize}. Its arguments are {@link #ALPHA} to {@link #GROUP}, the
 * exposures, the values to neutralize, and last the lower triangle of the factors' covariance by
 * rows.
 *
 * @param budget the sum of the weights, or NaN if it is free
 * @param isStrict whether a problem without a solution gives a failure value, and not null
 * @param isSuperseded whether it computes what language version 5 did
 */
public record PortfolioKernel(
    int factorCount,
    double riskAversion,
    double budget,
    boolean hasGroups,
    boolean isStrict,
    boolean isSuperseded)
    implements Kernel {
  // The indexes of the first arguments. A bound of the greatest magnitude is none.
  static final int ALPHA = 0;
  static final int SPECIFIC_VARIANCE = 1;
  static final int LOWER = 2;
  static final int UPPER = 3;
  static final int PREVIOUS = 4;
  static final int COST = 5;
  static final int GROUP = 6;
  private static final int FIRST_EXPOSURE_INDEX = 7;

  /** Of a covariance, relative to the product of its factors' deviations. */
  private static final double COVARIANCE_TOLERANCE = 1e-9;

  public static PortfolioKernel of(Options options, boolean isSuperseded) {
    return new PortfolioKernel(
        options.getInt("factor_count"),
        options.getDouble("risk_aversion"),
        options.contains("budget") ? options.getDouble("budget") : Double.NaN,
        options.contains("neutral_groups"),
        options.getInt("strict") != 0,
        isSuperseded);
  }

  public static int countCovariances(int factorCount) {
    return factorCount * (factorCount + 1) / 2;
  }

  /**
   * Writes each member's weight to its slot of {@code result}, and null to the other slots.
   *
   * @param rows each argument's value by slot, or its one value if it is global
   * @param sortedSlots the slots of all keys, in key order
   */
  public void computeWeights(double[][] rows, int[] sortedSlots, double[] result) {
    Rows.fillValues(result, Double.NaN);
    int perKeyCount = rows.length - countCovariances(factorCount);
    double[] covariances =
        Arrays.stream(rows, perKeyCount, rows.length).mapToDouble(row -> row[0]).toArray();
    if (Arrays.stream(covariances).anyMatch(Double::isNaN)) {
      return;
    }
    double[][] perKeyRows = Arrays.copyOf(rows, perKeyCount);
    var members =
        PortfolioMembers.find(
            perKeyRows,
            sortedSlots,
            isSuperseded ? 0 : PortfolioMembers.findNoiseVariance(perKeyRows, sortedSlots));
    if (members.slots().length == 0) {
      return;
    }
    double[] weights =
        solveMembers(members.gatherValues(perKeyRows), members.groupEnds(), covariances);
    Rows.scatterValues(weights, members.slots(), 0, result, weights.length);
  }

  private double[] solveMembers(double[][] values, int[] groupEnds, double[] covariances) {
    int memberCount = values[0].length;
    double[][] riskColumns =
        computeRiskColumns(
            Arrays.copyOfRange(values, FIRST_EXPOSURE_INDEX, FIRST_EXPOSURE_INDEX + factorCount),
            covariances);
    if (riskColumns == null) {
      return createFailure(
          memberCount,
          "the covariance is not positive semidefinite. Estimate all its entries from the same bars");
    }
    PortfolioProblem problem = createProblem(values, riskColumns, groupEnds);
    Solver solver = isSuperseded ? new PortfolioSolver(problem) : new ProximalSolver(problem);
    return switch (solver.solveProblem()) {
      case SOLVED -> solver.getWeights();
      case INFEASIBLE ->
          createFailure(
              memberCount,
              "the constraints are infeasible for its %d members. Widen the bounds, or drop a constraint"
                  .formatted(memberCount));
      case NOT_CONVERGED ->
          createFailure(
              memberCount,
              "it found no weights that satisfy the constraints for its %d members. They are infeasible, or the values are too extreme"
                  .formatted(memberCount));
    };
  }

  private PortfolioProblem createProblem(
      double[][] values, double[][] riskColumns, int[] groupEnds) {
    List<double[]> constraints =
        new ArrayList<>(
            Arrays.asList(values).subList(FIRST_EXPOSURE_INDEX + factorCount, values.length));
    double[] targets = new double[constraints.size() + (Double.isNaN(budget) ? 0 : 1)];
    if (!Double.isNaN(budget)) {
      targets[constraints.size()] = budget;
      constraints.add(new double[values[0].length]);
      Arrays.fill(constraints.getLast(), 1);
    }
    double[] curvatures = values[SPECIFIC_VARIANCE];
    double[] lowerBounds = values[LOWER];
    double[] upperBounds = values[UPPER];
    for (int index = 0; index < curvatures.length; index++) {
      curvatures[index] *= 2 * riskAversion;
      lowerBounds[index] =
          lowerBounds[index] == -Double.MAX_VALUE ? Double.NEGATIVE_INFINITY : lowerBounds[index];
      upperBounds[index] =
          upperBounds[index] == Double.MAX_VALUE ? Double.POSITIVE_INFINITY : upperBounds[index];
    }
    return new PortfolioProblem(
        values[ALPHA],
        curvatures,
        lowerBounds,
        upperBounds,
        values[PREVIOUS],
        values[COST],
        riskColumns,
        constraints.toArray(double[][]::new),
        targets,
        hasGroups ? groupEnds : new int[0]);
  }

  /**
   * Returns the exposures to uncorrelated factors, by a pivoted Cholesky decomposition, or null if
   * the covariance is indefinite.
   */
  private double @Nullable [][] computeRiskColumns(double[][] exposures, double[] covariances) {
    double[][] remainder = new double[factorCount][factorCount];
    double[] variances = new double[factorCount];
    for (int row = 0, index = 0; row < factorCount; row++) {
      for (int column = 0; column <= row; column++, index++) {
        remainder[row][column] = covariances[index];
        remainder[column][row] = covariances[index];
      }
      variances[row] = Math.abs(remainder[row][row]);
    }
    List<double[]> columns = new ArrayList<>();
    for (int pivot = findPivot(remainder, variances);
        pivot >= 0;
        pivot = findPivot(remainder, variances)) {
      double[] loadings = new double[factorCount];
      Vectors.addMultiple(
          loadings, 1 / Math.sqrt(remainder[pivot][pivot]), remainder[pivot], factorCount);
      double[] column = new double[exposures[0].length];
      for (int row = 0; row < factorCount; row++) {
        Vectors.addMultiple(remainder[row], -loadings[row], loadings, factorCount);
        Vectors.addMultiple(
            column, Math.sqrt(2 * riskAversion) * loadings[row], exposures[row], column.length);
      }
      remainder[pivot][pivot] = 0;
      columns.add(column);
    }
    return isNegligible(remainder, variances) ? columns.toArray(double[][]::new) : null;
  }

  /** Returns the factor with the greatest fraction of its variance left, or -1. */
  private static int findPivot(double[][] remainder, double[] variances) {
    int pivot = -1;
    double maxFraction = 1e-3 * COVARIANCE_TOLERANCE;
    for (int row = 0; row < variances.length; row++) {
      if (remainder[row][row] / variances[row] > maxFraction) {
        pivot = row;
        maxFraction = remainder[row][row] / variances[row];
      }
    }
    return pivot;
  }

  private static boolean isNegligible(double[][] remainder, double[] variances) {
    for (int row = 0; row < variances.length; row++) {
      for (int column = 0; column <= row; column++) {
        if (!(Math.abs(remainder[row][column])
            <= COVARIANCE_TOLERANCE * Math.sqrt(variances[row]) * Math.sqrt(variances[column]))) {
          return false;
        }
      }
    }
    return true;
  }

  private double[] createFailure(int memberCount, String cause) {
    double[] values = new double[memberCount];
    Arrays.fill(
        values,
        isStrict
            ? FailureKernels.encodeFailure(
                "cs_optimize has no solution: %s. With strict = 0, the weights of such a bar are null"
                    .formatted(cause))
            : Double.NaN);
    return values;
  }
}
