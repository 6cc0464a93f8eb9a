package io.fenceline.flow.kernel;

import java.util.List;

/**
 * Adds up to four observations to every sample of {@link Moments}, with the same operations as one
 * at a time but with fewer passes over the state.
 */
public final class CompleteObservations {
  private CompleteObservations() {}

  /** Each of {@code others} is a state with exactly one observation in every sample. */
  public static void addObservations(
      Moments moments, double[][] state, List<double[][]> others, int count) {
    double[][][] values = new double[moments.variableCount()][][];
    for (int first = 0; first < values.length; first++) {
      // An observation that equals the pivots adds only zeros.
      double[] pivots = moments.getPivots(state, first);
      values[first] = new double[][] {pivots, pivots, pivots, pivots};
      for (int position = 0; position < others.size(); position++) {
        values[first][position] = moments.getPivots(others.get(position), first);
      }
      addSquares(
          values[first],
          pivots,
          state[moments.getSumIndex(first)],
          state[moments.getProductIndex(first, first)],
          count);
      for (int second = 0; second < first; second++) {
        for (int position = 0; position < others.size(); position += 2) {
          addProducts(
              values[first],
              pivots,
              values[second],
              moments.getPivots(state, second),
              position,
              state[moments.getProductIndex(first, second)],
              count);
        }
      }
    }
    Rows.subtractValue(state[0], -others.size(), count);
  }

  private static void addSquares(
      double[][] x, double[] pivots, double[] sums, double[] squares, int count) {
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
  private static void addProducts(
      double[][] x,
      double[] xPivots,
      double[][] y,
      double[] yPivots,
      int position,
      double[] products,
      int count) {
    double[] x0 = x[position];
    double[] x1 = x[position + 1];
    double[] y0 = y[position];
    double[] y1 = y[position + 1];
    for (int index = 0; index < count; index++) {
      double xPivot = xPivots[index];
      double yPivot = yPivots[index];
      products[index] =
          products[index]
              + (x0[index] - xPivot) * (y0[index] - yPivot)
              + (x1[index] - xPivot) * (y1[index] - yPivot);
    }
  }
}
