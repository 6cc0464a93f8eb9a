package io.fenceline.testing.reference;

import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A least-squares fit to rows of the form (y, x1, x2, ...). */
record ReferenceRegression(double intercept, double[] slopes) {
  /** The fit of a singular regression, all of whose values are null. */
  static final ReferenceRegression UNDEFINED = new ReferenceRegression(Double.NaN, new double[0]);

  private static final double MIN_PIVOT_RATIO = 1e-10;

  static ReferenceRegression fitRows(List<double[]> rows, Options options) {
    boolean hasIntercept = options.getInt("intercept") != 0;
    int size = rows.getFirst().length - 1;
    double[][] columns =
        IntStream.rangeClosed(0, size)
            .mapToObj(index -> ReferenceStatistics.getColumn(rows, index))
            .map(column -> hasIntercept ? ReferenceStatistics.centerValues(column) : column)
            .toArray(double[][]::new);
    double[][] equations = new double[size][size + 1];
    for (int row = 0; row < size; row++) {
      for (int column = 0; column <= size; column++) {
        equations[row][column] =
            ReferenceStatistics.computeDotProduct(
                    columns[row + 1], columns[column == size ? 0 : column + 1])
                / rows.size();
      }
      equations[row][row] += options.getDouble("ridge");
    }
    double[] slopes = solveEquations(equations);
    if (slopes == null) {
      return UNDEFINED;
    }
    var throughOrigin = new ReferenceRegression(0, slopes);
    double meanResidual =
        rows.stream()
            .mapToDouble(row -> row[0] - throughOrigin.predictValue(row))
            .average()
            .orElseThrow();
    return hasIntercept ? new ReferenceRegression(meanResidual, slopes) : throughOrigin;
  }

  /** Gauss-Jordan elimination without row exchanges, whose pivots are the Cholesky pivots. */
  private static double @Nullable [] solveEquations(double[][] equations) {
    int size = equations.length;
    double[] diagonal = IntStream.range(0, size).mapToDouble(row -> equations[row][row]).toArray();
    for (int pivot = 0; pivot < size; pivot++) {
      if (diagonal[pivot] == 0 || equations[pivot][pivot] < MIN_PIVOT_RATIO * diagonal[pivot]) {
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
