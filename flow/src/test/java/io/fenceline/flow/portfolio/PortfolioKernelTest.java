package io.fenceline.flow.portfolio;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PortfolioKernelTest {
  private static final int ASSET_COUNT = 3_000;
  private static final int FACTOR_COUNT = 10;
  private static final int SAMPLE_STRIDE = 10;

  static Stream<String> listExpectedLines() throws IOException {
    try (InputStream file =
        PortfolioKernelTest.class.getResourceAsStream("/portfolios/expected.txt")) {
      return new String(file.readAllBytes(), UTF_8).lines();
    }
  }

  /** generate_expected.py solves the same problems. */
  @ParameterizedTest(name = "{index}")
  @MethodSource("listExpectedLines")
  void agreesWithClarabel(String line) {
    String[] fields = line.split(" ", -1);
    boolean isLongOnly = Boolean.parseBoolean(fields[1]);
    var kernel =
        new PortfolioKernel(
            FACTOR_COUNT,
            Double.parseDouble(fields[0]),
            isLongOnly ? 1 : Double.NaN,
            !isLongOnly,
            true,
            false);
    double[] weights = new double[ASSET_COUNT];

    kernel.computeWeights(
        createRows(isLongOnly), IntStream.range(0, ASSET_COUNT).toArray(), weights);

    for (int asset = 0; asset < ASSET_COUNT; asset += SAMPLE_STRIDE) {
      assertThat(weights[asset])
          .isCloseTo(Double.parseDouble(fields[2 + asset / SAMPLE_STRIDE]), within(5e-9));
    }
    assertThat(Arrays.stream(weights).sum()).isCloseTo(isLongOnly ? 1 : 0, within(1e-10));
  }

  @Test
  void treatsAVarianceOfRoundingNoiseAsZero() {
    double[] weights = optimizeBesideCash(false);

    assertThat(weights[0]).isNaN();
    assertThat(Arrays.stream(weights).skip(1).sum()).isCloseTo(1, within(1e-12));
  }

  @Test
  void reproducesTheWeightsOfRelease060ForAStoredFlow() {
    assertThat(optimizeBesideCash(true))
        .containsExactly(2715712.8307912247, 0.010215053763440856, 0.0, 0.016129032258064516);
  }

  private static double[] optimizeBesideCash(boolean isSuperseded) {
    double[][] rows = {
      {1e-4, 3e-4, -2e-4, 5e-4},
      {1e-32, 2e-4, 3e-4, 4e-4},
      {0},
      {Double.MAX_VALUE},
      {0},
      {0},
      {0},
      {0, 1, 0.9, 1.2},
      {1e-4}
    };
    double[] weights = new double[4];
    new PortfolioKernel(1, 20, 1, false, true, isSuperseded)
        .computeWeights(rows, new int[] {0, 1, 2, 3}, weights);
    return weights;
  }

  static double[][] createRows(boolean isLongOnly) {
    List<double[]> rows =
        new ArrayList<>(
            List.of(
                createValues(0, value -> 2e-3 * value),
                createValues(1, value -> 4e-4 + 3e-4 * value),
                new double[] {isLongOnly ? 0 : -0.005},
                new double[] {0.005},
                createValues(2, value -> 0.005 * value),
                createValues(3, value -> 5e-4 + 2e-4 * value),
                createValues(4, value -> isLongOnly ? 0 : Math.floor(68 * (value * value)))));
    for (int factor = 0; factor <= FACTOR_COUNT; factor++) {
      // The last is the value to neutralize, which equals the first exposure.
      rows.add(createValues(10 + factor % FACTOR_COUNT, value -> value));
    }
    for (int row = 0; row < FACTOR_COUNT; row++) {
      for (int column = 0; column <= row; column++) {
        rows.add(new double[] {1e-5 / (1 << (row - column))});
      }
    }
    return rows.toArray(double[][]::new);
  }

  private static double[] createValues(int seed, DoubleUnaryOperator scaling) {
    return LongStream.range(7L * seed + 11, 7L * seed + 11 + ASSET_COUNT)
        .mapToDouble(
            base -> base * base * base * (2L * seed + 12_345) % 1_000_003 / 1_000_003.0 * 2 - 1)
        .map(scaling)
        .toArray();
  }
}
