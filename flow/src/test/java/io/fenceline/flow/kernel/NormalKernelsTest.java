package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NormalKernelsTest {
  /** The expected values are erfc(-x / sqrt(2)) / 2 of the C library. */
  @ParameterizedTest
  @CsvSource({
    "0.0, 0.5",
    "0.0078, 0.5031117182342763",
    "-0.3, 0.3820885778110474",
    "1.0, 0.8413447460685429",
    "-1.4921, 0.06783646594923862",
    "-1.5078, 0.06580286108349419",
    "1.96, 0.9750021048517795",
    "-2.9999, 0.0013503412829549248",
    "-8.0078, 5.838930650119032e-16",
    "-20.0078, 2.354902879172591e-89",
    "-37.0078, 4.28920507896531e-300",
    "-1e+300, 0.0",
    "1e+300, 1.0"
  })
  void probabilityHasASmallRelativeError(double x, double expected) {
    double[] result = new double[1];

    NormalKernels.computeProbability(new double[][] {{x}}, result, 1);

    assertThat(result[0]).isCloseTo(expected, within(1e-12 * expected));
  }
}
