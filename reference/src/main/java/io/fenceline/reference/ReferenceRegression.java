package io.fenceline.reference;

import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A least-squares fit to rows of the form (y, x1, x2, ...). */
record ReferenceRegression(double intercept, double[] slopes) {
  /** The fit of a singular regression, all of whose values are null. */
  static final ReferenceRegression UNDEFINED = new ReferenceRegression(Double.NaN, new double[0]);

  private static final double MIN_PIVOT_RATIO = 1e-10;

  /** With the option {@code weight}, each row ends with its weight. */
  static ReferenceRegression fitRows(List<double[]> allRows, Options options) {
    boolean isWeighted = options.contains("weight");
    List<double[]> rows =
        allRows.stream().filter(row -> !isWeighted || row[row.length - 1] > 0).toList();
    if (rows.isEmpty()) {
      return UNDEFINED;
    }
    double[] weights =
        rows.stream().mapToDouble(row -> isWeighted ? row[row.length - 1] : 1).toArray();
    boolean hasIntercept = options.getInt("intercept") != 0;
    int size = rows.getFirst().length - (isWeighted ? 2 : 1);
    double[][] columns =
        IntStream.rangeClosed(0, size)
            .mapToObj(index -> ReferenceStatistics.getColumn(rows, index))
            .map(column -> hasIntercept ? centerValues(column, weights) : column)
            .toArray(double[][]::new);
    double[][] equations = new double[size][size + 1];
    for (int row = 0; row < size; row++) {
      for (int column = 0; column <= size; column++) {
        double[] x = columns[row + 1];
        double[] y = columns[column == size ? 0 : column + 1];
        equations[row][column] = computeMean(index -> x[index] * y[index], weights);
      }
      equations[row][row] += options.getDouble("ridge");
    }
    double[] minPivots =
        IntStream.rangeClosed(1, size)
            .mapToDouble(column ->
                ReferenceStatistics.computeMinVariance(
                    computeMean(index -> rows.get(index)[column], weights), options))
            .toArray();
    double[] slopes = solveEquations(equations, minPivots);
    if (slopes == null) {
      return UNDEFINED;
    }
    var throughOrigin = new ReferenceRegression(0, slopes);
    double meanResidual =
        computeMean(
            index -> rows.get(index)[0] - throughOrigin.predictValue(rows.get(index)), weights);
    return hasIntercept ? new ReferenceRegression(meanResidual, slopes) : throughOrigin;
  }

  private static double computeMean(IntToDoubleFunction values, double[] weights) {
    return IntStream.range(0, weights.length)
            .mapToDouble(index -> weights[index] * values.applyAsDouble(index))
            .sum()
        / Arrays.stream(weights).sum();
  }

  /** The value of the greatest weight is subtracted first, so a constant sample gives zeros. */
  private static double[] centerValues(double[] x, double[] weights) {
    double pivot =
        x[
            IntStream.range(0, x.length)
                .reduce((left, right) -> weights[right] > weights[left] ? right : left)
                .orElseThrow()];
    double offset = computeMean(index -> x[index] - pivot, weights);
    return Arrays.stream(x).map(value -> value - pivot - offset).toArray();
  }

  /** Gauss-Jordan elimination without row exchanges, whose pivots are the Cholesky pivots. */
  private static double @Nullable [] solveEquations(double[][] equations, double[] minPivots) {
    int size = equations.length;
    double[] diagonal = IntStream.range(0, size).mapToDouble(row -> equations[row][row]).toArray();
    for (int pivot = 0; pivot < size; pivot++) {
      if (diagonal[pivot] == 0
          || equations[pivot][pivot]
              < Math.max(MIN_PIVOT_RATIO * diagonal[pivot], minPivots[pivot])) {
        return null;
      }
      for (int row = 0; row < size; row++) {
        double factor = row == pivot ? 0 : equations[row][pivot] / equations[pivot][pivot];
        for (int column = pivot; column <= size; column++) {
          equations[row][column] -= factor * equations[pivot][column];
        }
      }
    }
    return IntStream.range(0, size)
        .mapToDouble(row -> equations[row][size] / equations[row][row])
        .toArray();
  }

  double getSlope(int position) {
    return slopes.length == 0 ? Double.NaN : slopes[position - 1];
  }

  /** Applies the fit to the x of {@code row}. */
  double predictValue(double[] row) {
    return intercept
        + ReferenceStatistics.computeDotProduct(slopes, Arrays.copyOfRange(row, 1, row.length));
  }
}
