package io.fenceline.flow.portfolio;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Maximize the sum over the assets of {@code alpha w - curvature w² / 2 - cost |w - previous|},
 * less half the squared product of w with each risk column. Each array has an element for each
 * asset.
 *
 * @param curvatures positive
 * @param lowerBounds can be infinite, like {@code upperBounds}
 * @param constraints the product of w with each must equal its element of {@code targets}
 * @param groupEnds the consecutive ranges of assets whose weights must sum to 0; empty for none
 */
record PortfolioProblem(
    double[] alphas,
    double[] curvatures,
    double[] lowerBounds,
    double[] upperBounds,
    double[] previousWeights,
    double[] costs,
    double[][] riskColumns,
    double[][] constraints,
    double[] targets,
    int[] groupEnds) {
  int getAssetCount() {
    return alphas.length;
  }

  int getGroupStart(int group) {
    return group == 0 ? 0 : groupEnds[group - 1];
  }

  /** Returns the risk columns, and then the constraints. */
  double[][] listColumns() {
    return Stream.concat(Stream.of(riskColumns), Stream.of(constraints)).toArray(double[][]::new);
  }

  /** Tells whether {@code weight} is neither at a bound nor held by its cost. */
  boolean isFree(int asset, double weight) {
    return weight > lowerBounds[asset]
        && weight < upperBounds[asset]
        && (weight != previousWeights[asset] || costs[asset] == 0);
  }

  /** Lists the free assets in ascending order, and returns their number. */
  int listFreeAssets(double[] weights, int[] assets) {
    int count = 0;
    for (int asset = 0; asset < weights.length; asset++) {
      assets[count] = asset;
      count += isFree(asset, weights[asset]) ? 1 : 0;
    }
    return count;
  }

  PortfolioProblem withCurvatures(double[] newCurvatures) {
    return new PortfolioProblem(
        alphas,
        newCurvatures,
        lowerBounds,
        upperBounds,
        previousWeights,
        costs,
        riskColumns,
        constraints,
        targets,
        groupEnds);
  }

  PortfolioProblem withConstraints(double[][] newConstraints, double[] newTargets) {
    return new PortfolioProblem(
        alphas,
        curvatures,
        lowerBounds,
        upperBounds,
        previousWeights,
        costs,
        riskColumns,
        newConstraints,
        newTargets,
        groupEnds);
  }

  /** Tells whether the bounds leave each asset a weight, and let each group sum to 0. */
  boolean hasFeasibleBounds() {
    for (int asset = 0; asset < alphas.length; asset++) {
      if (lowerBounds[asset] > upperBounds[asset]) {
        return false;
      }
    }
    for (int group = 0; group < groupEnds.length; group++) {
      if (isSumCertainly(1, lowerBounds, group) || isSumCertainly(-1, upperBounds, group)) {
        return false;
      }
    }
    return true;
  }

  /** Tells whether the sum of a group's bounds has {@code sign} by more than its rounding. */
  private boolean isSumCertainly(int sign, double[] bounds, int group) {
    double sum = 0;
    for (int asset = getGroupStart(group); asset < groupEnds[group]; asset++) {
      sum += sign * bounds[asset] - 1e-15 * Math.abs(bounds[asset]);
    }
    return sum > 0;
  }

  /** Returns the magnitude of the terms of the objective's gradient, at any plausible weights. */
  double estimateAlphaScale() {
    double weightScale = Arrays.stream(targets).map(Math::abs).max().orElse(0);
    double alphaScale = Double.MIN_NORMAL;
    double curvatureScale = 0;
    for (int asset = 0; asset < alphas.length; asset++) {
      weightScale = Math.max(weightScale, Math.max(lowerBounds[asset], -upperBounds[asset]));
      alphaScale = Math.max(alphaScale, Math.abs(alphas[asset]) + costs[asset]);
      curvatureScale = Math.max(curvatureScale, curvatures[asset]);
    }
    for (double[] column : riskColumns) {
      curvatureScale += Vectors.computeDotProduct(column, column);
    }
    return alphaScale + curvatureScale * weightScale;
  }
}
