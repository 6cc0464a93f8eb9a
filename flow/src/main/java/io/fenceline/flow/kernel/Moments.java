package io.fenceline.flow.kernel;

/**
 * Computes the second moments of several variables, in states with an element for each sample.
 *
 * <p>A state's components are the count; a pivot for each variable; the sums of x - pivot; and the
 * sums of their pairwise products. A pivot is the sample's first observation, so the error is
 * relative to the sample's spread and a constant variable gives exact zeros. An empty sample has
 * any finite pivots.
 */
public record Moments(int variableCount) {
  public int getComponentCount() {
    return getProductIndex(variableCount, 0);
  }

  private static int getPivotIndex(int variable) {
    return 1 + variable;
  }

  int getSumIndex(int variable) {
    return 1 + variableCount + variable;
  }

  /** Needs {@code second <= first}. */
  int getProductIndex(int first, int second) {
    return 1 + 2 * variableCount + first * (first + 1) / 2 + second;
  }

  /**
   * Returns the state of one sample: the first {@code count} observations, which have no null. It
   * subtracts the pivots from {@code variables}.
   */
  public double[][] summarizeSample(double[][] variables, int count) {
    double[][] state = Workspace.createScalar().allocateRows(getComponentCount());
    state[0][0] = count;
    for (int first = 0; first < variableCount && count > 0; first++) {
      double[] x = variables[first];
      state[getPivotIndex(first)][0] = x[0];
      Rows.subtractValue(x, x[0], count);
      state[getSumIndex(first)][0] = Rows.computeSum(x, count);
      for (int second = 0; second <= first; second++) {
        state[getProductIndex(first, second)][0] =
            Rows.computeProductSum(x, variables[second], count);
      }
    }
    return state;
  }

  /** Gives the empty samples of {@code state} the pivots of {@code other}, before a merge. */
  public void adoptPivots(double[][] state, double[][] other, int count) {
    for (int variable = 0; variable < variableCount; variable++) {
      replaceEmpty(state[0], state[getPivotIndex(variable)], other[getPivotIndex(variable)], count);
    }
  }

  private static void replaceEmpty(double[] counts, double[] pivots, double[] others, int count) {
    for (int index = 0; index < count; index++) {
      double isPresent = Math.signum(counts[index]);
      pivots[index] = isPresent * pivots[index] + (1 - isPresent) * others[index];
    }
  }

  /** Adds the samples of {@code other} to those of {@code state}, whose pivots it keeps. */
  public void mergeStates(double[][] state, double[][] other, Workspace workspace) {
    int count = workspace.getCount();
    double[][] shifts = workspace.allocateRows(variableCount);
    for (int first = 0; first < variableCount; first++) {
      mergeSums(state, other, first, shifts[first], count);
      for (int second = 0; second <= first; second++) {
        mergeProducts(state, other, first, second, shifts, count);
      }
    }
    Rows.addRow(state[0], other[0], count);
  }

  private void mergeSums(
      double[][] state, double[][] other, int variable, double[] shifts, int count) {
    double[] pivots = state[getPivotIndex(variable)];
    double[] otherPivots = other[getPivotIndex(variable)];
    double[] otherCounts = other[0];
    double[] sums = state[getSumIndex(variable)];
    double[] otherSums = other[getSumIndex(variable)];
    for (int index = 0; index < count; index++) {
      double shift = otherPivots[index] - pivots[index];
      sums[index] += otherSums[index] + otherCounts[index] * shift;
      shifts[index] = shift;
    }
  }

  private void mergeProducts(
      double[][] state, double[][] other, int first, int second, double[][] shifts, int count) {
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

  /** A faster {@link #mergeStates} for samples of at most one observation in {@code other}. */
  public void addObservations(double[][] state, double[][] other, Workspace workspace) {
    int count = workspace.getCount();
    double[][] deviations = workspace.allocateRows(variableCount);
    for (int first = 0; first < variableCount; first++) {
      addDeviations(state, other, first, deviations[first], count);
      for (int second = 0; second <= first; second++) {
        addProducts(
            state[getProductIndex(first, second)], deviations[first], deviations[second], count);
      }
    }
    Rows.addRow(state[0], other[0], count);
  }

  private void addDeviations(
      double[][] state, double[][] other, int variable, double[] deviations, int count) {
    double[] pivots = state[getPivotIndex(variable)];
    double[] values = other[getPivotIndex(variable)];
    double[] otherCounts = other[0];
    double[] sums = state[getSumIndex(variable)];
    for (int index = 0; index < count; index++) {
      double deviation = (values[index] - pivots[index]) * otherCounts[index];
      sums[index] += deviation;
      deviations[index] = deviation;
    }
  }

  private static void addProducts(double[] sums, double[] x, double[] y, int count) {
    for (int index = 0; index < count; index++) {
      sums[index] += x[index] * y[index];
    }
  }

  double[] getPivots(double[][] state, int variable) {
    return state[getPivotIndex(variable)];
  }

  /** Returns the means of a variable minus its pivots. */
  double[] computeMeanOffsets(double[][] state, int variable, Workspace workspace) {
    double[] offsets = workspace.allocateRow();
    Rows.divideRows(state[getSumIndex(variable)], state[0], offsets, workspace.getCount());
    return offsets;
  }

  /** Returns the sums of the products of two centered variables. Needs {@code second <= first}. */
  double[] computeComoments(double[][] state, int first, int second, Workspace workspace) {
    double[] result = workspace.allocateRow();
    double[] counts = state[0];
    double[] products = state[getProductIndex(first, second)];
    double[] firstSums = state[getSumIndex(first)];
    double[] secondSums = state[getSumIndex(second)];
    int count = workspace.getCount();
    for (int index = 0; index < count; index++) {
      result[index] =
          Nulls.toFiniteOrNull(
              products[index] - firstSums[index] * secondSums[index] / counts[index]);
    }
    return result;
  }
}
