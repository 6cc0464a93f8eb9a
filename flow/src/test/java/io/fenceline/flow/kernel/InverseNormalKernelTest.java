package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InverseNormalKernelTest {
  @ParameterizedTest
  @CsvSource({
    "0.5, 0.0",
    "0.6, 0.2533471031357998",
    "0.1, -1.2815515655446008",
    "0.975, 1.9599639845400536",
    "0.0001, -3.71901648545568",
    "1e-10, -6.361340902404056",
    "1e-13, -7.3487961028006765",
    "1e-300, -37.0470962993612",
    "0, NaN",
    "1, NaN",
    "-1, NaN",
    "NaN, NaN"
  })
  void matchesKnownQuantiles(double p, double expected) {
    double[] result = new double[1];

    new InverseNormalKernel().apply(new double[][] {{p}}, result, 1);

    assertThat(result[0]).isCloseTo(expected, within(1e-13));
  }
}
