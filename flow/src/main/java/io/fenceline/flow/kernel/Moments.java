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

  public static int getPivotIndex(int variable) {
    return 1 + variable;
  }

  public int getSumIndex(int variable) {
    return 1 + variableCount + variable;
  }

  /** Needs {@code second <= first}. */
  public int getProductIndex(int first, int second) {
    return 1 + 2 * variableCount + first * (first + 1) / 2 + second;
  }

  /** Converts the components of one sample to a padded state. */
  public static double[][] createState(double[] components) {
    // An allocation of both dimensions at once is a slow call of the JVM.
    double[][] state = new double[components.length][];
    for (int component = 0; component < components.length; component++) {
      state[component] = new double[Lanes.MAX_COUNT];
      state[component][0] = components[component];
    }
    return state;
  }

  /** Adds the observations of the sample {@code newer} to the sample {@code merged}. */
  public void mergeSample(double[] merged, double[] newer) {
    if (merged[0] == 0) {
      System.arraycopy(newer, getPivotIndex(0), merged, getPivotIndex(0), variableCount);
    }
    merged[0] += newer[0];
    for (int first = 0; first < variableCount; first++) {
      double shift = newer[getPivotIndex(first)] - merged[getPivotIndex(first)];
      double shiftedSum = newer[getSumIndex(first)] + newer[0] * shift;
      merged[getSumIndex(first)] += shiftedSum;
      for (int second = 0; second <= first; second++) {
        double secondShift = newer[getPivotIndex(second)] - merged[getPivotIndex(second)];
        int product = getProductIndex(first, second);
        merged[product] +=
            newer[product] + shift * newer[getSumIndex(second)] + secondShift * shiftedSum;
      }
    }
  }

  /**
   * Returns the components of one sample: the first {@code count} observations, which have no null.
   */
  public double[] summarizeSample(double[][] variables, int count) {
    double[] state = new double[getComponentCount()];
    state[0] = count;
    var sums = new DeviationSums();
    for (int first = 0; first < variableCount && count > 0; first++) {
      state[getPivotIndex(first)] = variables[first][0];
      for (int second = 0; second < Math.max(first, 1); second += 2) {
        int third = Math.min(second + 1, first);
        sums.computeSums(variables[first], variables[second], variables[third], count);
        state[getProductIndex(first, second)] = sums.getSum(DeviationSums.FIRST_PRODUCTS);
        state[getProductIndex(first, third)] = sums.getSum(DeviationSums.SECOND_PRODUCTS);
      }
      state[getSumIndex(first)] = sums.getSum(DeviationSums.PLAIN);
      state[getProductIndex(first, first)] = sums.getSum(DeviationSums.SQUARES);
    }
    return state;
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
          computeComoment(products[index], firstSums[index], secondSums[index], counts[index]);
    }
    return result;
  }

  static double computeComoment(
      double productSum, double firstSum, double secondSum, double count) {
    return Nulls.toFiniteOrNull(productSum - firstSum * secondSum / count);
  }
}
