package io.fenceline.flow.portfolio;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A random problem whose alphas are derived from a chosen solution and its multipliers, by the
 * Karush-Kuhn-Tucker conditions. So its optimum is known without any solver.
 *
 * @param gradientScale the magnitude of the alphas, costs and multipliers
 */
record PlantedProblem(PortfolioProblem problem, double[] solution, double gradientScale) {
  static PlantedProblem generateProblem(SplittableRandom random) {
    int assetCount = 1 + random.nextInt(random.nextBoolean() ? 8 : 100);
    double weightScale = Math.scalb(1.0, random.nextInt(4) == 0 ? random.nextInt(-20, 20) : -6);
    double curvatureScale = Math.pow(10, random.nextDouble(-12, 8));
    double gradientScale = curvatureScale * weightScale * Math.pow(10, random.nextDouble(-6, 8));
    int[] groupEnds = random.nextBoolean() ? new int[0] : generateGroupEnds(random, assetCount);
    double[] solution = generateWeights(random, assetCount, weightScale, groupEnds);
    double[] curvatures = generateCurvatures(random, assetCount, curvatureScale);
    // An asset that nobody wants can have a huge variance.
    curvatures[0] *= solution[0] == 0 && random.nextInt(4) == 0 ? 1e12 : 1;
    double[] alphas = new double[assetCount];
    Arrays.setAll(alphas, asset -> curvatures[asset] * solution[asset]);

    double[][] riskColumns = new double[random.nextInt(4)][];
    for (int index = 0; index < riskColumns.length; index++) {
      double[] column = generateColumn(random, assetCount, Math.sqrt(curvatureScale));
      Vectors.addMultiple(alphas, Vectors.computeDotProduct(column, solution), column, assetCount);
      riskColumns[index] = column;
    }
    List<double[]> constraints = generateNeutralColumns(random, solution);
    boolean hasBudget = random.nextBoolean();
    double[] targets = new double[constraints.size() + (hasBudget ? 1 : 0)];
    if (hasBudget) {
      targets[constraints.size()] = groupEnds.length > 0 ? 0 : Arrays.stream(solution).sum();
      constraints.add(IntStream.range(0, assetCount).mapToDouble(_ -> 1).toArray());
    }
    for (double[] column : constraints) {
      double norm = Math.max(Double.MIN_NORMAL, Vectors.computeNorm(column));
      double[] direction = Arrays.stream(column).map(value -> value / norm).toArray();
      Vectors.addMultiple(alphas, gradientScale * random.nextGaussian(), direction, assetCount);
    }
    var problem =
        new PortfolioProblem(
            alphas,
            curvatures,
            new double[assetCount],
            new double[assetCount],
            new double[assetCount],
            new double[assetCount],
            riskColumns,
            constraints.toArray(double[][]::new),
            targets,
            groupEnds);
    var planted = new PlantedProblem(problem, solution, gradientScale);
    planted.plantLimits(random, weightScale);
    return planted;
  }

  private static int[] generateGroupEnds(SplittableRandom random, int assetCount) {
    int meanSize = random.nextInt(2, 12);
    return IntStream.rangeClosed(1, assetCount)
        .filter(end -> end == assetCount || random.nextInt(meanSize) == 0)
        .toArray();
  }

  /** Half are on a coarse grid, which makes ties and zeros frequent. */
  private static double[] generateWeights(
      SplittableRandom random, int assetCount, double scale, int[] groupEnds) {
    boolean isCoarse = random.nextBoolean();
    double[] weights = new double[assetCount];
    Arrays.setAll(weights, _ -> scale * (isCoarse ? random.nextInt(-1, 2) : random.nextGaussian()));
    int start = 0;
    for (int end : groupEnds) {
      weights[end - 1] = 0 - Arrays.stream(weights, start, end - 1).sum();
      start = end;
    }
    return weights;
  }

  /** All, a few or none are up to 1e20 times smaller than {@code scale}. */
  private static double[] generateCurvatures(SplittableRandom random, int count, double scale) {
    double smallFraction = new double[] {0, 0, 2.0 / count, 1}[random.nextInt(4)];
    double[] curvatures = new double[count];
    Arrays.setAll(
        curvatures,
        _ ->
            scale * Math.pow(0.1, random.nextDouble(random.nextDouble() < smallFraction ? 20 : 1)));
    return curvatures;
  }

  private static double[] generateColumn(SplittableRandom random, int count, double scale) {
    return IntStream.range(0, count).mapToDouble(_ -> scale * random.nextGaussian()).toArray();
  }

  /** The solution is neutral in each. Some repeat. */
  private static List<double[]> generateNeutralColumns(SplittableRandom random, double[] solution) {
    List<double[]> columns = new ArrayList<>();
    double square = Vectors.computeDotProduct(solution, solution);
    for (int count = solution.length == 1 ? 0 : random.nextInt(4); count > 0; count--) {
      double[] column =
          generateColumn(random, solution.length, Math.pow(10, random.nextInt(-4, 9)));
      for (int pass = 0; pass < 2 && square > 0; pass++) {
        double projection = Vectors.computeDotProduct(column, solution) / square;
        Vectors.addMultiple(column, -projection, solution, column.length);
      }
      columns.add(columns.isEmpty() || random.nextInt(8) > 0 ? column : columns.getLast());
    }
    return columns;
  }

  /** Adds the groups' multipliers, and puts some weights at a bound or at their previous value. */
  private void plantLimits(SplittableRandom random, double weightScale) {
    for (int group = 0; group < problem.groupEnds().length; group++) {
      double multiplier = gradientScale * random.nextGaussian();
      for (int asset = problem.getGroupStart(group); asset < problem.groupEnds()[group]; asset++) {
        problem.alphas()[asset] += multiplier;
      }
    }
    double boundFraction = random.nextInt(3) / 2.0;
    double heldFraction = random.nextInt(4) / 3.0;
    double cost = random.nextBoolean() ? 0 : gradientScale * Math.pow(10, random.nextInt(-2, 2));
    double range =
        random.nextInt(4) == 0
            ? Double.POSITIVE_INFINITY
            : weightScale * (random.nextInt(8) == 0 ? 1e6 : 1);
    for (int asset = 0; asset < solution.length; asset++) {
      double weight = solution[asset];
      int boundSide = random.nextDouble() < boundFraction ? 2 * random.nextInt(2) - 1 : 0;
      problem.lowerBounds()[asset] = boundSide < 0 ? weight : weight - range;
      problem.upperBounds()[asset] = boundSide > 0 ? weight : weight + range;
      double trade = random.nextDouble() < heldFraction ? 0 : weightScale * random.nextGaussian();
      problem.previousWeights()[asset] = weight - trade;
      problem.costs()[asset] = cost;
      problem.alphas()[asset] +=
          cost * (trade == 0 ? Math.clamp(random.nextGaussian(), -1, 1) : Math.signum(trade))
              + boundSide * gradientScale * Math.max(0, random.nextDouble(-0.2, 1));
    }
  }
}
