package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/**
 * The fits of variable 0 on the other variables of {@link Moments}, for all samples of a state.
 * Every matrix entry is a row with an element for each sample, so the solver is vectorized across
 * keys. A singular fit has null slopes. The fits are valid as long as the workspace's rows are.
 */
public final class Regression {
  public static final double MIN_PIVOT_RATIO = 1e-10;

  /** The options of a fit. */
  public record Model(boolean hasIntercept, double ridge, boolean hasNoiseFloor) {
    public static Model of(Options options) {
      return new Model(
          options.getInt("intercept") != 0,
          options.getDouble("ridge"),
          NoiseFloor.isApplied(options));
    }
  }

  private final Model model;
  private final Moments moments;
  private final double[][] state;
  private final Workspace workspace;
  private final int count;
  private final double[][] means;
  private final double[][] slopes;

  public Regression(Model model, Moments moments, double[][] state, Workspace workspace) {
    this.model = model;
    this.moments = moments;
    this.state = state;
    this.workspace = workspace;
    count = workspace.getCount();
    means = new double[moments.variableCount()][];
    for (int variable = 0; variable < means.length; variable++) {
      means[variable] = moments.computeMeanOffsets(state, variable, workspace);
      Rows.addRow(means[variable], moments.getPivots(state, variable), count);
    }
    slopes = new double[means.length - 1][];
    solveNormalEquations(factorizeNormalMatrix());
  }

  /** Returns the lower Cholesky factor. */
  private double[][][] factorizeNormalMatrix() {
    double[][][] factor = new double[slopes.length][][];
    for (int row = 0; row < slopes.length; row++) {
      factor[row] = new double[row + 1][];
      for (int column = 0; column < row; column++) {
        double[] entry = computeMeanProducts(row + 1, column + 1);
        subtractDotProducts(entry, factor[row], factor[column], column);
        Rows.divideRows(entry, factor[column][column], entry, count);
        factor[row][column] = entry;
      }
      double[] diagonal = computeMeanProducts(row + 1, row + 1);
      Rows.subtractValue(diagonal, -model.ridge, count);
      double[] pivots = workspace.copyRow(diagonal);
      subtractDotProducts(pivots, factor[row], factor[row], row);
      nullifySingularPivots(pivots, diagonal, means[row + 1]);
      Rows.computeSquareRoots(pivots, pivots, count);
      factor[row][row] = pivots;
    }
    return factor;
  }

  private void nullifySingularPivots(double[] pivots, double[] diagonal, double[] regressorMeans) {
    for (int index = 0; index < count; index++) {
      if (!(diagonal[index] > 0 && pivots[index] >= MIN_PIVOT_RATIO * diagonal[index])
          || (model.hasNoiseFloor && NoiseFloor.isNoise(pivots[index], regressorMeans[index]))) {
        pivots[index] = Double.NaN;
      }
    }
  }

  private void solveNormalEquations(double[][][] factor) {
    for (int row = 0; row < slopes.length; row++) {
      slopes[row] = computeMeanProducts(row + 1, 0);
      subtractDotProducts(slopes[row], factor[row], slopes, row);
      Rows.divideRows(slopes[row], factor[row][row], slopes[row], count);
    }
    for (int row = slopes.length - 1; row >= 0; row--) {
      Rows.divideRows(slopes[row], factor[row][row], slopes[row], count);
      for (int column = 0; column < row; column++) {
        addProducts(slopes[column], -1, factor[row][column], slopes[row]);
      }
    }
  }

  private double[] computeMeanProducts(int first, int second) {
    double[] products = moments.computeComoments(state, first, second, workspace);
    Rows.divideRows(products, state[0], products, count);
    if (!model.hasIntercept) {
      addProducts(products, 1, means[first], means[second]);
    }
    return products;
  }

  private void subtractDotProducts(double[] minuends, double[][] x, double[][] y, int length) {
    for (int position = 0; position < length; position++) {
      addProducts(minuends, -1, x[position], y[position]);
    }
  }

  private void addProducts(double[] sums, double sign, double[] x, double[] y) {
    for (int index = 0; index < count; index++) {
      sums[index] += sign * x[index] * y[index];
    }
  }

  /** Returns the first sample's slope at {@code position}, from 1. */
  private double getSlope(int position) {
    return slopes[position - 1][0];
  }

  /** Returns the first sample's slopes. */
  double[] getSlopes() {
    return Arrays.stream(slopes).mapToDouble(row -> row[0]).toArray();
  }

  /** Returns each sample's slope at {@code position}, from 1, or its intercept for 0. */
  public double[] computeCoefficients(int position) {
    if (position > 0) {
      return slopes[position - 1];
    }
    double[][] origin = new double[means.length][];
    Arrays.fill(origin, workspace.getConstantRow(0));
    return predictForEachSample(origin);
  }

  /** Applies each sample's fit to that sample's element of the variables after the first. */
  public double[] predictForEachSample(double[][] variables) {
    double[] result = workspace.allocateFilledRow(0);
    double[] centered = workspace.allocateRow();
    for (int variable = 1; variable < means.length; variable++) {
      double[] x = variables[variable];
      if (model.hasIntercept) {
        ArithmeticKernels.subtract(new double[][] {x, means[variable]}, centered, count);
        x = centered;
      }
      addProducts(result, 1, slopes[variable - 1], x);
    }
    if (model.hasIntercept) {
      Rows.addRow(result, means[0], count);
    }
    return result;
  }

  /**
   * Applies the first sample's fit to {@code rowCount} elements of the variables after the first.
   */
  public void predictFromFirstSample(double[][] variables, double[] result, int rowCount) {
    Rows.fillValues(result, 0, rowCount, getCenter(0));
    for (int variable = 1; variable < means.length; variable++) {
      addTerm(result, getSlope(variable), variables[variable], 0, getCenter(variable), rowCount);
    }
  }

  /** Computes the residuals of {@code rowCount} observations from the first sample's fit. */
  void computeResiduals(double[][] variables, double[] result, int rowCount) {
    Rows.fillValues(result, 0, rowCount, 0);
    for (int variable = 0; variable < means.length; variable++) {
      double pivot = moments.getPivots(state, variable)[0];
      double center =
          model.hasIntercept ? moments.computeMeanOffsets(state, variable, workspace)[0] : -pivot;
      double slope = variable == 0 ? 1 : -getSlope(variable);
      addTerm(result, slope, variables[variable], pivot, center, rowCount);
    }
  }

  private double getCenter(int variable) {
    return model.hasIntercept ? means[variable][0] : 0;
  }

  private static void addTerm(
      double[] sums, double slope, double[] x, double pivot, double center, int rowCount) {
    // The JIT's own loop has scalar iterations at both ends, which outweigh a small group.
    int index = 0;
    for (; index < SPECIES.loopBound(rowCount); index += SPECIES.length()) {
      DoubleVector sum =
          DoubleVector.fromArray(SPECIES, sums, index)
              .add(DoubleVector.fromArray(SPECIES, x, index).sub(pivot).sub(center).mul(slope));
      sum.add(sum.mul(0.0).add(0.0)).intoArray(sums, index);
    }
    for (; index < rowCount; index++) {
      sums[index] = Nulls.toFiniteOrNull(sums[index] + slope * (x[index] - pivot - center));
    }
  }
}
