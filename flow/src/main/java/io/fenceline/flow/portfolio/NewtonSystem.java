package io.fenceline.flow.portfolio;

import io.fenceline.flow.kernel.Rows;
import java.util.Arrays;

/**
 * Solves for the Newton step of the dual. The groups keep their sums, so each column enters the
 * Hessian less its mean over the free assets of each group. Not thread-safe.
 */
final class NewtonSystem {
  private final PortfolioProblem problem;
  private final double[][] columns;

  /** The square root of the reciprocal of each asset's curvature. */
  private final double[] scales;

  /** Each column's diagonal entry if all assets were free, and there were no groups. */
  private final double[] fullDiagonal;

  private final double[][] freeColumns;
  private final double[] freeScales;
  private final double[][] groupMeans;
  private final double[][] factor;

  NewtonSystem(PortfolioProblem problem, double[][] columns) {
    this.problem = problem;
    this.columns = columns;
    scales = new double[problem.getAssetCount()];
    Arrays.setAll(scales, asset -> 1 / Math.sqrt(problem.curvatures()[asset]));
    freeColumns = new double[columns.length][scales.length];
    freeScales = new double[scales.length];
    groupMeans = new double[problem.groupEnds().length][columns.length];
    factor = new double[columns.length][columns.length];
    fullDiagonal = new double[columns.length];
    for (int column = problem.riskColumns().length; column < columns.length; column++) {
      double[] values = columns[column];
      Arrays.setAll(freeScales, asset -> values[asset] * scales[asset]);
      fullDiagonal[column] =
          Math.max(Double.MIN_NORMAL, Vectors.computeDotProduct(freeScales, freeScales));
    }
  }

  /**
   * Returns the step of the multipliers.
   *
   * @param damping the fraction of the full diagonal that is added for each constraint
   * @param netAlphaDecrements receives the step's effect on each asset
   */
  double[] computeStep(
      double[] residuals,
      int[] freeAssets,
      int freeCount,
      double damping,
      double[] netAlphaDecrements) {
    gatherColumns(freeAssets, freeCount);
    centerGroups(freeAssets, freeCount);
    double[] step = solveEquations(residuals, freeCount, damping);
    Arrays.fill(netAlphaDecrements, 0);
    for (int group = 0; group < groupMeans.length; group++) {
      Arrays.fill(
          netAlphaDecrements,
          problem.getGroupStart(group),
          problem.groupEnds()[group],
          -Vectors.computeDotProduct(groupMeans[group], step));
    }
    for (int column = 0; column < columns.length; column++) {
      Vectors.addMultiple(netAlphaDecrements, step[column], columns[column], scales.length);
    }
    return step;
  }

  private void gatherColumns(int[] freeAssets, int freeCount) {
    Rows.gatherValues(scales, freeAssets, freeScales, freeCount);
    for (int column = 0; column < columns.length; column++) {
      double[] values = columns[column];
      double[] scaled = freeColumns[column];
      for (int index = 0; index < freeCount; index++) {
        scaled[index] = values[freeAssets[index]] * freeScales[index];
      }
    }
  }

  private void centerGroups(int[] freeAssets, int freeCount) {
    for (int group = 0, end = 0; group < groupMeans.length; group++) {
      int start = end;
      double complianceSum = 0;
      for (; end < freeCount && freeAssets[end] < problem.groupEnds()[group]; end++) {
        complianceSum += freeScales[end] * freeScales[end];
      }
      for (int column = 0; column < columns.length; column++) {
        double[] scaled = freeColumns[column];
        double sum = 0;
        for (int index = start; index < end; index++) {
          sum += scaled[index] * freeScales[index];
        }
        double mean =
            start == end ? columns[column][problem.getGroupStart(group)] : sum / complianceSum;
        for (int index = start; index < end; index++) {
          scaled[index] -= mean * freeScales[index];
        }
        groupMeans[group][column] = mean;
      }
    }
  }

  /** Solves by the Hessian's Cholesky factor. */
  private double[] solveEquations(double[] residuals, int freeCount, double damping) {
    double[] step = new double[columns.length];
    for (int row = 0; row < columns.length; row++) {
      double[] entries = factor[row];
      for (int column = 0; column <= row; column++) {
        double entry =
            Rows.computeProductSum(freeColumns[row], freeColumns[column], freeCount)
                - Rows.computeProductSum(entries, factor[column], column);
        double addend = row < problem.riskColumns().length ? 1 : damping * fullDiagonal[row];
        entries[column] =
            column < row ? entry / factor[column][column] : Math.sqrt(Math.max(0, entry) + addend);
      }
      step[row] = (residuals[row] - Rows.computeProductSum(entries, step, row)) / entries[row];
    }
    for (int row = columns.length - 1; row >= 0; row--) {
      step[row] /= factor[row][row];
      Vectors.addMultiple(step, -step[row], factor[row], row);
    }
    return step;
  }
}
