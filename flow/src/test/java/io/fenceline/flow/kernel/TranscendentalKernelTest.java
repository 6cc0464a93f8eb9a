package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TranscendentalKernelTest {
  @Test
  void logIsWithinTwoUlpsOfStrictMath() {
    assertAccuracy(new LogarithmKernel(), StrictMath::log, 2);
  }

  @Test
  void expIsWithinTwoUlpsOfStrictMath() {
    assertAccuracy(new ExponentialKernels()::computeExp, StrictMath::exp, 2);
  }

  @Test
  void tanhIsWithinFourUlpsOfStrictMath() {
    assertAccuracy(new ExponentialKernels()::computeTanh, StrictMath::tanh, 4);
  }

  @Test
  void fractionalPowerHasRelativeErrorBelowOneInTrillion() {
    assertAccuracy(
        (arguments, result, count) -> {
          double[] exponents = DoubleStream.generate(() -> 0.9).limit(count).toArray();
          new ExponentialKernels()
              .computePower(new double[][] {arguments[0], exponents}, result, count);
        },
        x -> StrictMath.pow(x, 0.9),
        4000);
  }

  @Test
  void powerPropagatesNullAndIsExactForSmallIntegers() {
    double[][] arguments = {
      {Double.NaN, 1, -2, 0, -8, 1e200, 4}, {0, Double.NaN, 3, -1, 0.5, 2, 1.5}
    };
    double[] result = new double[7];

    new ExponentialKernels().computePower(arguments, result, result.length);

    assertThat(result)
        .isEqualTo(
            new double[] {Double.NaN, Double.NaN, -8, Double.NaN, Double.NaN, Double.NaN, 8});
  }

  private static void assertAccuracy(
      ElementwiseKernel kernel, DoubleUnaryOperator reference, int maxUlpCount) {
    var random = new SplittableRandom(1);
    double[] x =
        Stream.of(
                DoubleStream.of(
                    0,
                    -0.0,
                    1,
                    -1,
                    Double.NaN,
                    Double.MIN_VALUE,
                    Double.MAX_VALUE,
                    -Double.MAX_VALUE),
                random.doubles(50_000, -3, 3),
                random.doubles(50_000, -760, 760),
                random.doubles(50_000, 1 - 1e-6, 1 + 1e-6),
                random
                    .doubles(50_000, -1, 1)
                    .map(value -> Math.scalb(value, random.nextInt(-1074, 1024))))
            .flatMapToDouble(Function.identity())
            .toArray();
    double[] actual = new double[x.length];

    kernel.apply(new double[][] {x}, actual, x.length);

    assertThat(
            IntStream.range(0, x.length)
                .filter(index ->
                    !isClose(actual[index], reference.applyAsDouble(x[index]), maxUlpCount))
                .mapToDouble(index -> x[index])
                .limit(5))
        .as("arguments with an inaccurate result")
        .isEmpty();
  }

  private static boolean isClose(double actual, double expected, int maxUlpCount) {
    return Double.isFinite(expected)
        ? Math.abs(actual - expected) <= maxUlpCount * Math.ulp(expected)
        : Double.isNaN(actual);
  }
}
