package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Options;
import java.util.Arrays;

/**
 * Computes the regressions across keys whose last argument is a weight. A member whose weight is
 * not positive does not enter the fit.
 */
public final class WeightedRegressions {
  private WeightedRegressions() {}

  public static CrossSectionKernel.Fit createResidual(Options options) {
    var model = Regression.Model.of(options);
    return (members, memberCount) -> {
      Regression regression = fitRegression(model, members, memberCount);
      return (arguments, result, count) -> {
        regression.computeResiduals(arguments, result, count);
        double[] weights = arguments[arguments.length - 1];
        for (int index = 0; index < count; index++) {
          result[index] = Double.isNaN(weights[index]) ? Double.NaN : result[index];
        }
      };
    };
  }

  /** Sums the differences from the member of the greatest weight, so equal values are exact. */
  public static CrossSectionKernel.Statistic createMean() {
    return (members, count) -> {
      double[] x = members[0];
      double[] weights = members[1];
      double pivot = x[normalizeWeights(weights, count)];
      Rows.subtractValue(x, pivot, count);
      return pivot + Rows.computeProductSum(x, weights, count) / Rows.computeSum(weights, count);
    };
  }

  /** Scales the weights to [0, 1], or to null if none is positive. Returns the greatest's index. */
  private static int normalizeWeights(double[] weights, int count) {
    int maxIndex = findMaxIndex(weights, count);
    double maxWeight = Math.max(0, weights[maxIndex]);
    for (int index = 0; index < count; index++) {
      weights[index] = Math.max(0, weights[index]) / maxWeight;
    }
    return maxIndex;
  }

  static Regression fitRegression(Regression.Model model, double[][] members, int count) {
    normalizeWeights(members[members.length - 1], count);
    return new Regression(
        model,
        new Moments(members.length - 1),
        Moments.createState(summarizeSample(members, count)),
        Workspace.createScalar());
  }

  /**
   * Returns the {@link Moments} of {@code count} members, with the sum of the weights in the role
   * of the count, and then the number of positive weights. It overwrites {@code members}.
   *
   * <p>The pivots are the values of the member with the greatest weight, so that the error is
   * relative to the weighted spread.
   */
  public static double[] summarizeSample(double[][] members, int count) {
    var moments = new Moments(members.length - 1);
    double[] state = new double[moments.getComponentCount() + 1];
    double[] weights = members[members.length - 1];
    int positiveCount = 0;
    for (int index = 0; index < count; index++) {
      positiveCount += weights[index] > 0 ? 1 : 0;
      weights[index] = weights[index] > 0 ? weights[index] : 0;
    }
    if (positiveCount == 0) {
      return state;
    }
    int pivotIndex = findMaxIndex(weights, count);
    state[0] = Rows.computeSum(weights, count);
    state[state.length - 1] = positiveCount;
    double[] weighted = new double[weights.length];
    for (int first = 0; first < moments.variableCount(); first++) {
      double[] x = members[first];
      state[Moments.getPivotIndex(first)] = x[pivotIndex];
      Rows.subtractValue(x, x[pivotIndex], count);
      ArithmeticKernels.multiply(new double[][] {x, weights}, weighted, count);
      state[moments.getSumIndex(first)] = Rows.computeSum(weighted, count);
      for (int second = 0; second <= first; second++) {
        state[moments.getProductIndex(first, second)] =
            Rows.computeProductSum(weighted, members[second], count);
      }
    }
    return state;
  }

  private static int findMaxIndex(double[] values, int count) {
    int maxIndex = 0;
    for (int index = 1; index < count; index++) {
      maxIndex = values[index] > values[maxIndex] ? index : maxIndex;
    }
    return maxIndex;
  }

  /** Merges results of {@link #summarizeSample}, around the pivots of the greatest weight. */
  public static double[] mergeSamples(Moments moments, double[][] samples) {
    double[] weights = Arrays.stream(samples).mapToDouble(sample -> sample[0]).toArray();
    int firstIndex = findMaxIndex(weights, weights.length);
    double[] merged = samples[firstIndex].clone();
    for (int index = 0; index < samples.length; index++) {
      if (index != firstIndex && weights[index] > 0) {
        moments.mergeSample(merged, samples[index]);
        merged[merged.length - 1] += samples[index][merged.length - 1];
      }
    }
    return merged;
  }
}
