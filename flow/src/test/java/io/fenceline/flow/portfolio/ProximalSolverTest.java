package io.fenceline.flow.portfolio;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.flow.portfolio.Solver.Outcome;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProximalSolverTest {
  private static final int ASSET_COUNT = 100;
  private static final int GROUP_COUNT = 24;

  /** The curvatures range from 1e-32 to 1e20, and many groups have no free asset. */
  @Test
  void findsThePlantedSolutionAtAnyScale() {
    for (int seed = 0; seed < 5_000; seed++) {
      PlantedProblem planted = PlantedProblem.generateProblem(new SplittableRandom(seed));
      PortfolioProblem problem = planted.problem();

      double[] weights = solveFeasible(problem, "seed " + seed);

      double gradientScale =
          planted.gradientScale() + problem.costs()[0] + Vectors.computeNorm(problem.alphas());
      double weightScale =
          Vectors.computeNorm(planted.solution()) + Vectors.computeNorm(problem.previousWeights());
      assertThat(new PortfolioOracle(problem).measureLoss(weights, planted.solution()))
          .as("seed %d", seed)
          .isLessThanOrEqualTo(1e-10 * gradientScale * (weightScale + 1e-9));
    }
  }

  /** Each day starts from the last, so whole groups are held or at their bounds. */
  @ParameterizedTest
  @ValueSource(doubles = {1, 2})
  void solvesEachDayOfAnIndustryNeutralBacktest(double riskAversion) {
    var random = new SplittableRandom(1);
    double[] weights = new double[ASSET_COUNT];
    for (int day = 0; day < 2_500; day++) {
      double[] volatilities = createColumn(() -> random.nextDouble(0.01, 0.04));
      var problem =
          new PortfolioProblem(
              Arrays.stream(volatilities)
                  .map(each -> 0.05 * each * random.nextGaussian())
                  .toArray(),
              Arrays.stream(volatilities).map(each -> 2 * riskAversion * each * each).toArray(),
              createColumn(() -> -0.01),
              createColumn(() -> 0.01),
              weights,
              createColumn(() -> 5e-4),
              new double[][] {createColumn(() -> 0.02 * random.nextGaussian())},
              new double[][] {createColumn(() -> random.nextGaussian(1, 0.3))},
              new double[1],
              IntStream.rangeClosed(1, GROUP_COUNT)
                  .map(end -> end * ASSET_COUNT / GROUP_COUNT)
                  .toArray());

      weights = solveFeasible(problem, "day " + day);
    }
  }

  @Test
  void solvesNoProblemWhoseBudgetExceedsItsBounds() {
    for (int seed = 0; seed < 300; seed++) {
      PortfolioProblem problem =
          PlantedProblem.generateProblem(new SplittableRandom(seed)).problem();
      double maxSum = Arrays.stream(problem.upperBounds()).sum();
      double excess = 1e-6 * Vectors.computeNorm(problem.upperBounds());
      double[] ones = DoubleStream.generate(() -> 1).limit(problem.getAssetCount()).toArray();
      if (Double.isFinite(maxSum) && excess > 0) {
        var solver =
            new ProximalSolver(
                problem.withConstraints(new double[][] {ones}, new double[] {maxSum + excess}));

        assertThat(solver.solveProblem()).as("seed %d", seed).isNotEqualTo(Outcome.SOLVED);
      }
    }
  }

  private static double[] solveFeasible(PortfolioProblem problem, String description) {
    var solver = new ProximalSolver(problem);
    assertThat(solver.solveProblem()).as(description).isEqualTo(Outcome.SOLVED);
    assertThat(new PortfolioOracle(problem).measureViolation(solver.getWeights()))
        .as(description)
        .isLessThanOrEqualTo(1e-12);
    return solver.getWeights();
  }

  private static double[] createColumn(DoubleSupplier values) {
    return DoubleStream.generate(values).limit(ASSET_COUNT).toArray();
  }
}
