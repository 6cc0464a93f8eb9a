package io.fenceline.flow.kernel.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class FoldTest {
  @Test
  void sumIsTheExactSumRoundedOnce() {
    checkFold(
        SumFold.createSum(),
        values ->
            values
                .mapToObj(BigDecimal::new)
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .doubleValue());
  }

  @Test
  void extremesFollowReplacements() {
    checkFold(ExtremeFold.createMinimum(), values -> values.min().orElseThrow());
    checkFold(ExtremeFold.createMaximum(), values -> values.max().orElseThrow());
  }

  @Test
  void countFollowsReplacements() {
    checkFold(new CountFold(), values -> (double) values.count());
  }

  /** Reuses one kernel, so that state left by an earlier fold would show. */
  private static void checkFold(
      AggregateKernel.Fold kernel, ToDoubleFunction<DoubleStream> oracle) {
    for (int seed = 0; seed < 1500; seed++) {
      var random = new SplittableRandom(seed);
      DoubleSupplier numbers = chooseNumbers(random);
      DoubleSupplier source = () -> random.nextInt(5) == 0 ? Double.NaN : numbers.getAsDouble();
      double[] values =
          DoubleStream.generate(source)
              .limit(1 + random.nextInt(1 << random.nextInt(11)))
              .toArray();
      double actual = kernel.fold(values, 0, values.length);
      for (int change = 0; change < 6; change++) {
        double[] present = Arrays.stream(values).filter(Double::isFinite).toArray();
        double expected =
            present.length == 0 ? Double.NaN : oracle.applyAsDouble(Arrays.stream(present));
        assertThat(format(actual))
            .as("seed %d, change %d", seed, change)
            .isEqualTo(format(expected));
        int index = random.nextInt(values.length);
        double newValue = source.getAsDouble();
        kernel.replace(values[index], newValue);
        values[index] = newValue;
        actual = kernel.refold(values, 0, values.length);
      }
    }
  }

  private static String format(double value) {
    return Double.isFinite(value) ? Double.toHexString(value + 0.0) : "null";
  }

  private static DoubleSupplier chooseNumbers(SplittableRandom random) {
    int exponent = random.nextInt(-1070, 900);
    int spread = 1 + random.nextInt(120);
    double[] specialValues = {0, 1, -1, 0x1p53, 0x1p-53, 1e-40, 1e40, -1e40, 1.7e308, -1.7e308};
    return switch (random.nextInt(5)) {
      case 0 -> () -> random.nextInt(50_000) / 100.0 * random.nextInt(1000);
      case 1 -> () -> Math.scalb(random.nextDouble(-1, 1), exponent + random.nextInt(spread));
      case 2 -> () -> Math.scalb(random.nextBoolean() ? 1.0 : -1.0, random.nextInt(spread));
      case 3 -> () -> Math.scalb(-random.nextDouble(0.99, 1), spread / 12);
      default -> () -> specialValues[random.nextInt(1 + spread % specialValues.length)];
    };
  }
}
