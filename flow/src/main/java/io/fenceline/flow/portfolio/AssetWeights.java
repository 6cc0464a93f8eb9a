package io.fenceline.flow.portfolio;

import java.util.Arrays;

/**
 * The best weights for given <em>net alphas</em>: each asset's alpha less what the multipliers of
 * risk and constraints charge for it. An asset is <em>free</em> if its weight moves with its net
 * alpha. Not thread-safe.
 */
final class AssetWeights {
  private static final int MAX_GROUP_ITERATION_COUNT = 200;

  /** The rounding error of a weight, relative to the terms from which it is computed. */
  private static final double ROUNDING_ERROR = 1e-15;

  final double[] netAlphas;
  final double[] weights;

  private final PortfolioProblem problem;
  private final double[] compliances;

  AssetWeights(PortfolioProblem problem) {
    this.problem = problem;
    netAlphas = problem.alphas().clone();
    weights = new double[netAlphas.length];
    compliances = new double[netAlphas.length];
    Arrays.setAll(compliances, asset -> 1 / problem.curvatures()[asset]);
  }

  /** Also shifts the net alphas of each group, so that its weights sum to 0. */
  void computeWeights() {
    computeRange(0, weights.length, 0);
    for (int group = 0; group < problem.groupEnds().length; group++) {
      balanceGroup(problem.getGroupStart(group), problem.groupEnds()[group]);
    }
  }

  /** Bounds the rounding error of a free asset's weight. */
  double estimateError(int asset) {
    return ROUNDING_ERROR * Math.abs(netAlphas[asset]) * compliances[asset];
  }

  private void computeRange(int start, int end, double decrement) {
    double[] costs = problem.costs();
    double[] previous = problem.previousWeights();
    double[] lower = problem.lowerBounds();
    double[] upper = problem.upperBounds();
    for (int asset = start; asset < end; asset++) {
      double netAlpha = netAlphas[asset] - decrement;
      netAlphas[asset] = netAlpha;
      double afterBuying = (netAlpha - costs[asset]) * compliances[asset];
      double afterSelling = (netAlpha + costs[asset]) * compliances[asset];
      double weight = Math.min(Math.max(previous[asset], afterBuying), afterSelling);
      weights[asset] = Math.min(Math.max(weight, lower[asset]), upper[asset]);
    }
  }

  /** Takes Newton steps within a bracket of the root, whose ends are relative to the last step. */
  private void balanceGroup(int start, int end) {
    double low = Double.NEGATIVE_INFINITY;
    double high = Double.POSITIVE_INFINITY;
    double decrement = 0;
    for (int iteration = 0; iteration < MAX_GROUP_ITERATION_COUNT; iteration++) {
      double sum = 0;
      double tolerance = 0;
      double slope = 0;
      for (int asset = start; asset < end; asset++) {
        sum += weights[asset];
        tolerance += ROUNDING_ERROR * Math.abs(weights[asset]);
        if (problem.isFree(asset, weights[asset])) {
          slope += compliances[asset];
          tolerance += estimateError(asset);
        }
      }
      if (!(Math.abs(sum) > tolerance)) {
        return;
      }
      low = sum > 0 ? 0 : low - decrement;
      high = sum > 0 ? high - decrement : 0;
      double newtonStep = sum / slope;
      if (newtonStep > low && newtonStep < high) {
        decrement = newtonStep;
      } else if (Double.isFinite(high - low)) {
        decrement = (low + high) / 2;
      } else {
        decrement =
            Math.copySign(Math.max(2 * Math.abs(decrement), estimateSpacing(start, end, sum)), sum);
      }
      computeRange(start, end, decrement);
    }
  }

  /** Estimates the change of the net alphas that frees an asset of a group which has none. */
  private double estimateSpacing(int start, int end, double weightSum) {
    double total = Math.abs(weightSum) / compliances[start];
    for (int asset = start; asset < end; asset++) {
      total += Math.abs(netAlphas[asset]) + problem.costs()[asset];
    }
    return total / (end - start) / (end - start);
  }
}
