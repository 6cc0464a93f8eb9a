package io.fenceline.flow.kernel;

import java.util.Arrays;

/**
 * Computes the second moments of several variables, in states with an element for each sample.
 *
 * <p>A state's components are the count; a pivot for each variable; the sums of x - pivot; and the
 * sums of their pairwise products. A pivot is the sample's first observation, so the error is
 * relative to the sample's spread and a constant variable gives exact zeros. An empty sample's
 * state is all zeros. Not thread-safe.
 */
public final class Moments {
  private final int variableCount;
  private double[][] shifts;

  public Moments(int variableCount) {
    this.variableCount = variableCount;
    this.shifts = new double[variableCount][0];
  }

  public int getVariableCount() {
    return variableCount;
  }

  public int getComponentCount() {
    return getProductIndex(variableCount, 0);
  }

  private static int getPivotIndex(int variable) {
    return 1 + variable;
  }

  private int getSumIndex(int variable) {
    return 1 + variableCount + variable;
  }

  /** Needs {@code second <= first}. */
  private int getProductIndex(int first, int second) {
    return 1 + 2 * variableCount + first * (first + 1) / 2 + second;
  }

  /** Makes each element a sample of one observation, or an empty one if any variable is null. */
  public void initializeState(double[][] variables, double[][] state, int count) {
    double[] counts = state[0];
    Arrays.fill(counts, 0, count, 1);
    for (double[] values : variables) {
      for (int index = 0; index < count; index++) {
        counts[index] *= Nulls.countValue(values[index]);
      }
    }
    for (int variable = 0; variable < variableCount; variable++) {
      double[] values = variables[variable];
      double[] pivots = state[getPivotIndex(variable)];
      for (int index = 0; index < count; index++) {
        pivots[index] = counts[index] * Nulls.replaceIfNull(values[index], values[index], 0);
      }
    }
    for (int component = getSumIndex(0); component < state.length; component++) {
      Arrays.fill(state[component], 0, count, 0);
    }
  }

  /** Returns the state of one sample: the first {@code count} observations, which have no null. */
  public double[][] summarizeSample(double[][] variables, int count) {
    double[][] state = new double[getComponentCount()][1];
    state[0][0] = count;
    for (int first = 0; first < variableCount && count > 0; first++) {
      double[] x = variables[first];
      state[getPivotIndex(first)][0] = x[0];
      for (int second = 0; second <= first; second++) {
        double[] y = variables[second];
        double sum = 0;
        double productSum = 0;
        for (int index = 0; index < count; index++) {
          sum += x[index] - x[0];
          productSum += (x[index] - x[0]) * (y[index] - y[0]);
        }
        state[getSumIndex(first)][0] = sum;
        state[getProductIndex(first, second)][0] = productSum;
      }
    }
    return state;
  }

  /** Adds the samples of {@code other} to those of {@code state}. */
  public void mergeStates(double[][] state, double[][] other, int count) {
    if (shifts[0].length < count) {
      shifts = new double[variableCount][count];
    }
    for (int first = 0; first < variableCount; first++) {
      mergeSums(state, other, first, count);
      for (int second = 0; second <= first; second++) {
        mergeProducts(state, other, first, second, count);
      }
    }
    ElementwiseKernels.add(new double[][] {state[0], other[0]}, state[0], count);
  }

  private void mergeSums(double[][] state, double[][] other, int variable, int count) {
    double[] counts = state[0];
    double[] pivots = state[getPivotIndex(variable)];
    double[] otherPivots = other[getPivotIndex(variable)];
    double[] shift = shifts[variable];
    for (int index = 0; index < count; index++) {
      // An empty sample takes the other's pivot.
      pivots[index] += otherPivots[index] * Math.max(1 - counts[index], 0);
      shift[index] = otherPivots[index] - pivots[index];
    }
    double[] otherCounts = other[0];
    double[] sums = state[getSumIndex(variable)];
    double[] otherSums = other[getSumIndex(variable)];
    for (int index = 0; index < count; index++) {
      sums[index] += otherSums[index] + otherCounts[index] * shift[index];
    }
  }

  private void mergeProducts(double[][] state, double[][] other, int first, int second, int count) {
    double[] products = state[getProductIndex(first, second)];
    double[] otherProducts = other[getProductIndex(first, second)];
    double[] otherCounts = other[0];
    double[] firstSums = other[getSumIndex(first)];
    double[] secondSums = other[getSumIndex(second)];
    double[] firstShift = shifts[first];
    double[] secondShift = shifts[second];
    for (int index = 0; index < count; index++) {
      products[index] +=
          otherProducts[index]
              + firstShift[index] * secondSums[index]
              + secondShift[index] * (firstSums[index] + otherCounts[index] * firstShift[index]);
    }
  }

  public double getMean(double[][] state, int variable, int index) {
    return state[getPivotIndex(variable)][index]
        + state[getSumIndex(variable)][index] / state[0][index];
  }

  /** Returns {@code value} minus the mean, without the rounding error of the mean itself. */
  public double centerValue(double[][] state, int variable, int index, double value) {
    return value
        - state[getPivotIndex(variable)][index]
        - state[getSumIndex(variable)][index] / state[0][index];
  }

  /** Returns the sum of the products of two centered variables. Needs {@code second <= first}. */
  public double getComoment(double[][] state, int first, int second, int index) {
    return Nulls.toFiniteOrNull(
        state[getProductIndex(first, second)][index]
            - state[getSumIndex(first)][index]
                * state[getSumIndex(second)][index]
                / state[0][index]);
  }
}
