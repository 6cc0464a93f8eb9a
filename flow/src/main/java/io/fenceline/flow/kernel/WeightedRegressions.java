package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Options;

/**
 * Creates the cross-sectional regressions whose last argument is a weight. A member whose weight is
 * not positive does not enter the fit.
 */
public final class WeightedRegressions {
  private WeightedRegressions() {}

  public static CrossSectionKernel.Statistic createSlope(Options options) {
    var model = Regression.Model.of(options);
    int position = options.getInt("i");
    return (members, count) -> fitRegression(model, members, count).getSlope(position);
  }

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

  /**
   * The pivots are the values of the member with the greatest weight, so that the error is relative
   * to the weighted spread. The sum of the weights takes the role of the count.
   */
  private static Regression fitRegression(Regression.Model model, double[][] members, int count) {
    var moments = new Moments(members.length - 1);
    double[] weights = members[members.length - 1];
    int pivotIndex = 0;
    for (int index = 1; index < count; index++) {
      pivotIndex = weights[index] > weights[pivotIndex] ? index : pivotIndex;
    }
    double maxWeight = Math.max(0, weights[pivotIndex]);
    for (int index = 0; index < count; index++) {
      weights[index] = Math.max(0, weights[index]) / maxWeight;
    }
    double[] state = new double[moments.getComponentCount()];
    state[0] = Rows.computeSum(weights, count);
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
    return new Regression(model, moments, Moments.createState(state), Workspace.createScalar());
  }
}
