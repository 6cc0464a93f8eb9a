package io.fenceline.flow.kernel;

import java.util.List;

/**
 * Merges states of {@link Moments} in which all samples have the same number of observations. It
 * gives the same bits as the general merge, with fewer passes and without reading rows of counts.
 * Not thread-safe.
 */
public final class CompleteMoments {
  /** The most states that {@link #addObservations} accepts. */
  public static final int MAX_OBSERVATION_COUNT = 4;

  private final Moments moments;
  private final int count;
  private final double[][] state;

  /** Starts from the state {@code first}, whose pivots it shares and never writes. */
  public CompleteMoments(Moments moments, double[][] first, Workspace workspace) {
    this.moments = moments;
    count = workspace.getCount();
    state = first.clone();
    for (int component = moments.getSumIndex(0); component < state.length; component++) {
      state[component] = workspace.copyRow(first[component]);
    }
  }

  /** Returns the merged state, with the total numbers of observations {@code counts}. */
  public double[][] finishState(double[] counts) {
    state[0] = counts;
    return state;
  }

  /** Each of {@code others} is a state with one observation in every sample. */
  public void addObservations(List<double[][]> others) {
    double[][][] values = new double[moments.variableCount()][][];
    for (int first = 0; first < values.length; first++) {
      // An observation that equals the pivots adds only zeros.
      double[] pivots = moments.getPivots(state, first);
      values[first] = new double[][] {pivots, pivots, pivots, pivots};
      for (int position = 0; position < others.size(); position++) {
        values[first][position] = moments.getPivots(others.get(position), first);
      }
      if (others.size() > 2) {
        addFourSquares(values[first], first);
      } else {
        addTwoSquares(values[first], first);
      }
      for (int second = 0; second < first; second++) {
        for (int position = 0; position < others.size(); position += 2) {
          addProducts(values, first, second, position);
        }
      }
    }
  }

  private void addTwoSquares(double[][] x, int variable) {
    double[] pivots = moments.getPivots(state, variable);
    double[] sums = state[moments.getSumIndex(variable)];
    double[] squares = state[moments.getProductIndex(variable, variable)];
    double[] x0 = x[0];
    double[] x1 = x[1];
    for (int index = 0; index < count; index++) {
      double pivot = pivots[index];
      double d0 = x0[index] - pivot;
      double d1 = x1[index] - pivot;
      double squareSum = squares[index] + d0 * d0 + d1 * d1;
      sums[index] = sums[index] + d0 + d1;
      squares[index] = squareSum;
    }
  }

  private void addFourSquares(double[][] x, int variable) {
    double[] pivots = moments.getPivots(state, variable);
    double[] sums = state[moments.getSumIndex(variable)];
    double[] squares = state[moments.getProductIndex(variable, variable)];
    double[] x0 = x[0];
    double[] x1 = x[1];
    double[] x2 = x[2];
    double[] x3 = x[3];
    for (int index = 0; index < count; index++) {
      double pivot = pivots[index];
      double d0 = x0[index] - pivot;
      double d1 = x1[index] - pivot;
      double d2 = x2[index] - pivot;
      double d3 = x3[index] - pivot;
      double squareSum = squares[index] + d0 * d0 + d1 * d1 + d2 * d2 + d3 * d3;
      sums[index] = sums[index] + d0 + d1 + d2 + d3;
      squares[index] = squareSum;
    }
  }

  /** Adds the products of the two observations from {@code position} on. */
  private void addProducts(double[][][] values, int first, int second, int position) {
    double[] xPivots = moments.getPivots(state, first);
    double[] yPivots = moments.getPivots(state, second);
    double[] products = state[moments.getProductIndex(first, second)];
    double[] x0 = values[first][position];
    double[] x1 = values[first][position + 1];
    double[] y0 = values[second][position];
    double[] y1 = values[second][position + 1];
    for (int index = 0; index < count; index++) {
      double xPivot = xPivots[index];
      double yPivot = yPivots[index];
      products[index] =
          products[index]
              + (x0[index] - xPivot) * (y0[index] - yPivot)
              + (x1[index] - xPivot) * (y1[index] - yPivot);
    }
  }

  /** {@code other} has {@code observationCount} observations in every sample. */
  public void mergeState(double[][] other, int observationCount) {
    for (int first = 0; first < moments.variableCount(); first++) {
      mergeSquares(other, observationCount, first);
      for (int second = 0; second < first; second++) {
        mergeProducts(other, observationCount, first, second);
      }
    }
  }

  private void mergeSquares(double[][] other, double observationCount, int variable) {
    double[] pivots = moments.getPivots(state, variable);
    double[] sums = state[moments.getSumIndex(variable)];
    double[] squares = state[moments.getProductIndex(variable, variable)];
    double[] otherPivots = moments.getPivots(other, variable);
    double[] otherSums = other[moments.getSumIndex(variable)];
    double[] otherSquares = other[moments.getProductIndex(variable, variable)];
    for (int index = 0; index < count; index++) {
      double shift = otherPivots[index] - pivots[index];
      double otherSum = otherSums[index];
      double shiftedSum = otherSum + observationCount * shift;
      double squareSum =
          squares[index] + (otherSquares[index] + shift * otherSum + shift * shiftedSum);
      sums[index] += shiftedSum;
      squares[index] = squareSum;
    }
  }

  private void mergeProducts(double[][] other, double observationCount, int first, int second) {
    double[] xPivots = moments.getPivots(state, first);
    double[] yPivots = moments.getPivots(state, second);
    double[] products = state[moments.getProductIndex(first, second)];
    double[] otherXPivots = moments.getPivots(other, first);
    double[] otherYPivots = moments.getPivots(other, second);
    double[] xSums = other[moments.getSumIndex(first)];
    double[] ySums = other[moments.getSumIndex(second)];
    double[] otherProducts = other[moments.getProductIndex(first, second)];
    for (int index = 0; index < count; index++) {
      double xShift = otherXPivots[index] - xPivots[index];
      double yShift = otherYPivots[index] - yPivots[index];
      products[index] +=
          otherProducts[index]
              + xShift * ySums[index]
              + yShift * (xSums[index] + observationCount * xShift);
    }
  }
}
