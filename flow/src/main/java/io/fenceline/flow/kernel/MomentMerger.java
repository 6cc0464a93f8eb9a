package io.fenceline.flow.kernel;

import java.util.List;

/**
 * Merges states of {@link Moments}, from the oldest to the newest. The first merge reads the oldest
 * state in place, which saves copying it. Each loop is as large as the JIT still vectorizes. Not
 * thread-safe.
 */
public final class MomentMerger {
  /** The most states that {@link #addObservations} accepts. */
  public static final int MAX_OBSERVATION_COUNT = 4;

  private final Moments moments;
  private final int count;
  private final boolean hasEmptySamples;
  private final double[][] merged;

  /** The oldest state, and after the first merge {@link #merged}. */
  private double[][] older;

  /**
   * Starts from the read-only state {@code oldest}. Unless {@code hasEmptySamples}, the result
   * shares its pivots, and has no counts.
   */
  public MomentMerger(double[][] oldest, boolean hasEmptySamples, Workspace workspace) {
    moments = Moments.ofState(oldest);
    this.hasEmptySamples = hasEmptySamples;
    count = workspace.getCount();
    older = oldest;
    merged = oldest.clone();
    for (int index = hasEmptySamples ? 0 : moments.getSumIndex(0); index < merged.length; index++) {
      merged[index] = workspace.allocateRow();
    }
  }

  /** Returns the merged state, whose rows are read-only. */
  public double[][] getState() {
    return older.clone();
  }

  public void mergeState(double[][] newer) {
    mergePivotsAndCounts(newer);
    for (int first = 0; first < moments.variableCount(); first++) {
      mergeSquares(newer, first);
      for (int second = 0; second < first; second++) {
        mergeProducts(newer, first, second);
      }
    }
    older = merged;
  }

  /** A faster {@link #mergeState} for samples of at most one observation in {@code newer}. */
  public void addOptionalObservation(double[][] newer) {
    mergePivotsAndCounts(newer);
    for (int first = 0; first < moments.variableCount(); first++) {
      addOptionalSquare(newer, first);
      for (int second = 0; second < first; second++) {
        addOptionalProduct(newer, first, second);
      }
    }
    older = merged;
  }

  /** Merges states of exactly one observation in every sample, in fewer passes. */
  public void addObservations(List<double[][]> newer) {
    double[][][] values = new double[moments.variableCount()][][];
    for (int first = 0; first < values.length; first++) {
      // An observation that equals the pivots adds only zeros.
      double[] pivots = moments.getPivots(merged, first);
      values[first] = new double[][] {pivots, pivots, pivots, pivots};
      for (int position = 0; position < newer.size(); position++) {
        values[first][position] = moments.getPivots(newer.get(position), first);
      }
      if (newer.size() > 2) {
        addFourSquares(values[first], first);
      } else {
        addTwoSquares(values[first], first);
      }
      for (int second = 0; second < first; second++) {
        for (int position = 0; position < newer.size(); position += 2) {
          addTwoProducts(values, first, second, position);
        }
      }
    }
    older = merged;
  }

  private void mergePivotsAndCounts(double[][] newer) {
    if (hasEmptySamples) {
      for (int variable = 0; variable < moments.variableCount(); variable++) {
        mergePivots(newer, variable);
      }
      Rows.addTwoRows(older[0], newer[0], merged[0], count);
    }
  }

  /** An empty sample takes the pivot of {@code newer}. */
  private void mergePivots(double[][] newer, int variable) {
    double[] olderCounts = older[0];
    double[] olderPivots = moments.getPivots(older, variable);
    double[] newerPivots = moments.getPivots(newer, variable);
    double[] pivots = moments.getPivots(merged, variable);
    for (int index = 0; index < count; index++) {
      double isPresent = Math.signum(olderCounts[index]);
      pivots[index] = isPresent * olderPivots[index] + (1 - isPresent) * newerPivots[index];
    }
  }

  private void mergeSquares(double[][] newer, int variable) {
    double[] pivots = moments.getPivots(merged, variable);
    double[] newerCounts = newer[0];
    double[] newerPivots = moments.getPivots(newer, variable);
    Sums added = getSums(newer, variable);
    Sums source = getSums(older, variable);
    Sums target = getSums(merged, variable);
    for (int index = 0; index < count; index++) {
      double shift = newerPivots[index] - pivots[index];
      double newerSum = added.values[index];
      double shiftedSum = newerSum + newerCounts[index] * shift;
      double squareSum =
          source.squares[index] + (added.squares[index] + shift * newerSum + shift * shiftedSum);
      target.values[index] = source.values[index] + shiftedSum;
      target.squares[index] = squareSum;
    }
  }

  private void mergeProducts(double[][] newer, int first, int second) {
    int component = moments.getProductIndex(first, second);
    double[] xPivots = moments.getPivots(merged, first);
    double[] yPivots = moments.getPivots(merged, second);
    double[] newerXPivots = moments.getPivots(newer, first);
    double[] newerYPivots = moments.getPivots(newer, second);
    double[] newerCounts = newer[0];
    double[] xSums = newer[moments.getSumIndex(first)];
    double[] ySums = newer[moments.getSumIndex(second)];
    double[] added = newer[component];
    double[] source = older[component];
    double[] target = merged[component];
    for (int index = 0; index < count; index++) {
      double xShift = newerXPivots[index] - xPivots[index];
      double yShift = newerYPivots[index] - yPivots[index];
      double shiftedSum = xSums[index] + newerCounts[index] * xShift;
      target[index] = source[index] + (added[index] + xShift * ySums[index] + yShift * shiftedSum);
    }
  }

  private void addOptionalSquare(double[][] newer, int variable) {
    double[] pivots = moments.getPivots(merged, variable);
    double[] x = moments.getPivots(newer, variable);
    double[] isObserved = newer[0];
    Sums source = getSums(older, variable);
    Sums target = getSums(merged, variable);
    for (int index = 0; index < count; index++) {
      double deviation = (x[index] - pivots[index]) * isObserved[index];
      double squareSum = source.squares[index] + deviation * deviation;
      target.values[index] = source.values[index] + deviation;
      target.squares[index] = squareSum;
    }
  }

  private void addOptionalProduct(double[][] newer, int first, int second) {
    double[] xPivots = moments.getPivots(merged, first);
    double[] yPivots = moments.getPivots(merged, second);
    double[] x = moments.getPivots(newer, first);
    double[] y = moments.getPivots(newer, second);
    double[] newerCounts = newer[0];
    double[] source = older[moments.getProductIndex(first, second)];
    double[] target = merged[moments.getProductIndex(first, second)];
    for (int index = 0; index < count; index++) {
      double xDeviation = (x[index] - xPivots[index]) * newerCounts[index];
      double yDeviation = (y[index] - yPivots[index]) * newerCounts[index];
      target[index] = source[index] + xDeviation * yDeviation;
    }
  }

  private void addTwoSquares(double[][] x, int variable) {
    double[] x0 = x[0];
    double[] x1 = x[1];
    double[] pivots = moments.getPivots(merged, variable);
    Sums source = getSums(older, variable);
    Sums target = getSums(merged, variable);
    for (int index = 0; index < count; index++) {
      double d0 = x0[index] - pivots[index];
      double d1 = x1[index] - pivots[index];
      double squareSum = source.squares[index] + d0 * d0 + d1 * d1;
      target.values[index] = source.values[index] + d0 + d1;
      target.squares[index] = squareSum;
    }
  }

  private void addFourSquares(double[][] x, int variable) {
    double[] x0 = x[0];
    double[] x1 = x[1];
    double[] x2 = x[2];
    double[] x3 = x[3];
    double[] pivots = moments.getPivots(merged, variable);
    Sums source = getSums(older, variable);
    Sums target = getSums(merged, variable);
    for (int index = 0; index < count; index++) {
      double pivot = pivots[index];
      double d0 = x0[index] - pivot;
      double d1 = x1[index] - pivot;
      double d2 = x2[index] - pivot;
      double d3 = x3[index] - pivot;
      double squareSum = source.squares[index] + d0 * d0 + d1 * d1 + d2 * d2 + d3 * d3;
      target.values[index] = source.values[index] + d0 + d1 + d2 + d3;
      target.squares[index] = squareSum;
    }
  }

  /** Adds the products of the two observations from {@code position} on. */
  private void addTwoProducts(double[][][] values, int first, int second, int position) {
    double[] xPivots = moments.getPivots(merged, first);
    double[] yPivots = moments.getPivots(merged, second);
    double[] source = (position == 0 ? older : merged)[moments.getProductIndex(first, second)];
    double[] target = merged[moments.getProductIndex(first, second)];
    double[] x0 = values[first][position];
    double[] x1 = values[first][position + 1];
    double[] y0 = values[second][position];
    double[] y1 = values[second][position + 1];
    for (int index = 0; index < count; index++) {
      double xPivot = xPivots[index];
      double yPivot = yPivots[index];
      target[index] =
          source[index]
              + (x0[index] - xPivot) * (y0[index] - yPivot)
              + (x1[index] - xPivot) * (y1[index] - yPivot);
    }
  }

  /** The sums of one variable's deviations from its pivot, and of their squares. */
  private record Sums(double[] values, double[] squares) {}

  private Sums getSums(double[][] state, int variable) {
    return new Sums(
        state[moments.getSumIndex(variable)], state[moments.getProductIndex(variable, variable)]);
  }
}
