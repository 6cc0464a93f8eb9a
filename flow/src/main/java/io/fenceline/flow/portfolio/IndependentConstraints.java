package io.fenceline.flow.portfolio;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Replaces a problem's constraints by orthonormal ones that sum to 0 in each group. */
final class IndependentConstraints {
  /** A constraint follows from the others if they leave less than this fraction of its norm. */
  private static final double MIN_NORM_RATIO = 1e-13;

  private IndependentConstraints() {}

  /** Drops a dependent constraint even if it contradicts the others, so check the solution. */
  static PortfolioProblem reduceProblem(PortfolioProblem problem) {
    int count = problem.targets().length;
    double[][] columns = new double[count][];
    double[] targets = problem.targets().clone();
    for (int index = 0; index < count; index++) {
      columns[index] = problem.constraints()[index].clone();
      normalizeConstraint(columns, targets, index);
      centerGroups(problem, columns[index]);
    }
    List<Integer> remaining = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    List<Integer> basis = new ArrayList<>();
    while (!remaining.isEmpty()) {
      // The greatest remainder has the least rounding error, which it passes on to the others.
      Integer pivot =
          Collections.max(
              remaining, Comparator.comparingDouble(index -> Vectors.computeNorm(columns[index])));
      if (!(Vectors.computeNorm(columns[pivot]) > MIN_NORM_RATIO)) {
        break;
      }
      // A second pass removes what the rounding of the first has left.
      centerGroups(problem, columns[pivot]);
      basis.forEach(earlier -> subtractProjection(columns, targets, pivot, earlier));
      normalizeConstraint(columns, targets, pivot);
      remaining.remove(/* element */ pivot);
      basis.add(pivot);
      remaining.forEach(index -> subtractProjection(columns, targets, index, pivot));
    }
    return problem.withConstraints(
        basis.stream().map(index -> columns[index]).toArray(double[][]::new),
        basis.stream().mapToDouble(index -> targets[index]).toArray());
  }

  private static void normalizeConstraint(double[][] columns, double[] targets, int index) {
    double[] column = columns[index];
    double norm = Math.max(Double.MIN_NORMAL, Vectors.computeNorm(column));
    Arrays.setAll(column, asset -> column[asset] / norm);
    targets[index] /= norm;
  }

  private static void subtractProjection(
      double[][] columns, double[] targets, int index, int unitIndex) {
    double projection = Vectors.computeDotProduct(columns[index], columns[unitIndex]);
    Vectors.addMultiple(columns[index], -projection, columns[unitIndex], columns[index].length);
    targets[index] -= projection * targets[unitIndex];
  }

  private static void centerGroups(PortfolioProblem problem, double[] column) {
    for (int group = 0; group < problem.groupEnds().length; group++) {
      int start = problem.getGroupStart(group);
      int end = problem.groupEnds()[group];
      double sum = 0;
      for (int asset = start; asset < end; asset++) {
        sum += column[asset];
      }
      for (int asset = start; asset < end; asset++) {
        column[asset] -= sum / (end - start);
      }
    }
  }
}
