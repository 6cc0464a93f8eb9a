package io.fenceline.reference;

import io.fenceline.flow.kernel.FailureKernels;
import io.fenceline.flow.operator.Options;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code cs_optimize} by the alternating direction method of multipliers, on the dense covariance.
 * It takes any problem that does not converge to be infeasible.
 */
final class ReferencePortfolio {
  private static final int MAX_ITERATION_COUNT = 100_000;
  private static final int FIRST_EXPOSURE_INDEX = 7;
  private static final double EQUALITY_PENALTY_RATIO = 100;

  private final Options options;
  private final int factorCount;

  /** Each has alpha, specific variance, lower, upper, previous, cost and group, and the lists. */
  private final List<double[]> members;

  /** Each has a coefficient for each member, and then its target. */
  private final List<double[]> equations = new ArrayList<>();

  private ReferencePortfolio(Options options, List<double[]> members) {
    this.options = options;
    this.members = members;
    factorCount = options.getInt("factor_count");
    for (int index = FIRST_EXPOSURE_INDEX + factorCount; index < findCovariance(0, 0); index++) {
      int column = index;
      addEquation(row -> row[column], 0);
    }
    if (options.contains("budget")) {
      addEquation(_ -> 1, options.getDouble("budget"));
    }
    if (options.contains("neutral_groups")) {
      members.stream()
          .map(row -> row[6])
          .distinct()
          .forEach(group -> addEquation(row -> row[6] == group ? 1 : 0, 0));
    }
  }

  /** Maps each of {@code rows}, by identity, to its weight. */
  static ToDoubleFunction<double[]> optimizeRows(
      List<double[]> rows, Options options, boolean omitsNoise) {
    List<double[]> valid = rows.stream().filter(row -> row[1] > 0 && row[5] >= 0).toList();
    double maxVariance = valid.stream().mapToDouble(row -> row[1]).max().orElse(0);
    List<double[]> members =
        valid.stream()
            .filter(row -> !omitsNoise || row[1] > 1e-20 || row[1] > 1e-20 * maxVariance)
            .toList();
    double[] weights =
        members.isEmpty() ? null : new ReferencePortfolio(options, members).solveProblem();
    double failure =
        options.getInt("strict") == 0
            ? Double.NaN
            : FailureKernels.encodeFailure("cs_optimize has no solution");
    return row ->
        !members.contains(row)
            ? Double.NaN
            : weights == null ? failure : weights[members.indexOf(row)];
  }

  private void addEquation(ToDoubleFunction<double[]> coefficients, double target) {
    double[] equation =
        DoubleStream.concat(members.stream().mapToDouble(coefficients), DoubleStream.of(target))
            .toArray();
    double norm = Math.sqrt(ReferenceStatistics.computeDotProduct(equation, equation));
    equations.add(Arrays.stream(equation).map(value -> norm == 0 ? 0 : value / norm).toArray());
  }

  private int findCovariance(int first, int second) {
    int row = Math.max(first, second);
    return members.getFirst().length
        - factorCount * (factorCount + 1) / 2
        + row * (row + 1) / 2
        + Math.min(first, second);
  }

  private double computeCurvature(int left, int right) {
    double covariance = left == right ? members.get(left)[1] : 0;
    for (int first = 0; first < factorCount; first++) {
      for (int second = 0; second < factorCount; second++) {
        covariance +=
            members.get(left)[FIRST_EXPOSURE_INDEX + first]
                * members.get(left)[findCovariance(first, second)]
                * members.get(right)[FIRST_EXPOSURE_INDEX + second];
      }
    }
    return 2 * options.getDouble("risk_aversion") * covariance;
  }

  private double @Nullable [] solveProblem() {
    int size = members.size();
    if (members.stream().anyMatch(row -> row[2] > row[3])) {
      return null;
    }
    double penalty =
        IntStream.range(0, size)
            .mapToDouble(index -> computeCurvature(index, index))
            .average()
            .orElseThrow();
    double[][] inverse = invertMatrix(createMatrix(penalty));
    double[] weights = new double[size];
    double[] duals = new double[size];
    double[] equationDuals = new double[equations.size()];
    for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
      double[] right = new double[size];
      for (int index = 0; index < size; index++) {
        right[index] = members.get(index)[0] + penalty * (weights[index] - duals[index]);
        for (int row = 0; row < equationDuals.length; row++) {
          right[index] +=
              EQUALITY_PENALTY_RATIO
                  * penalty
                  * equations.get(row)[index]
                  * (equations.get(row)[size] - equationDuals[row]);
        }
      }
      double[] smooth = new double[size];
      double change = 0;
      for (int index = 0; index < size; index++) {
        smooth[index] = multiplyVectors(right, inverse[index]);
        double weight =
            applyCostAndBounds(members.get(index), smooth[index] + duals[index], penalty);
        duals[index] += smooth[index] - weight;
        change += Math.abs(weight - weights[index]) + Math.abs(smooth[index] - weight);
        weights[index] = weight;
      }
      for (int row = 0; row < equationDuals.length; row++) {
        double residual = multiplyVectors(smooth, equations.get(row)) - equations.get(row)[size];
        equationDuals[row] += residual;
        change += Math.abs(residual);
      }
      if (change < 1e-12 * (1 + Math.sqrt(multiplyVectors(weights, weights)))) {
        return weights;
      }
    }
    return null;
  }

  private static double applyCostAndBounds(double[] member, double target, double penalty) {
    double trade = target - member[4];
    double reducedTrade = Math.signum(trade) * Math.max(0, Math.abs(trade) - member[5] / penalty);
    return Math.clamp(member[4] + reducedTrade, member[2], member[3]);
  }

  private double[][] createMatrix(double penalty) {
    double[][] matrix = new double[members.size()][members.size()];
    for (int row = 0; row < matrix.length; row++) {
      for (int column = 0; column < matrix.length; column++) {
        matrix[row][column] = computeCurvature(row, column) + (row == column ? penalty : 0);
        for (double[] equation : equations) {
          matrix[row][column] +=
              EQUALITY_PENALTY_RATIO * penalty * equation[row] * equation[column];
        }
      }
    }
    return matrix;
  }

  /** Inverts a positive definite matrix in place, by Gauss-Jordan elimination. */
  private static double[][] invertMatrix(double[][] matrix) {
    for (int pivot = 0; pivot < matrix.length; pivot++) {
      double[] pivotRow = matrix[pivot];
      double divisor = pivotRow[pivot];
      pivotRow[pivot] = 1;
      Arrays.setAll(pivotRow, column -> pivotRow[column] / divisor);
      for (int index = 0; index < matrix.length; index++) {
        double[] row = matrix[index];
        double factor = row[pivot];
        if (index != pivot) {
          row[pivot] = 0;
          Arrays.setAll(row, column -> row[column] - factor * pivotRow[column]);
        }
      }
    }
    return matrix;
  }

  private static double multiplyVectors(double[] x, double[] y) {
    double sum = 0;
    for (int index = 0; index < x.length; index++) {
      sum += x[index] * y[index];
    }
    return sum;
  }
}
