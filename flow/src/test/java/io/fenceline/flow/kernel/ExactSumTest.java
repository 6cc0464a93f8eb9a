package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.flow.operator.Options;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactSumTest {
  /** More than the digits of any sum of doubles, so that a tie stays one. */
  private static final MathContext CONTEXT = new MathContext(1_500);

  @ParameterizedTest
  @CsvSource({
    "-3, 3",
    "-70, 0",
    "-1000, 1000",
    "1010, 1023",
    "-960, -940",
    "52, 54",
    "-1024, -1021",
    "-1074, -1068"
  })
  void roundsTheExactSumAndMeanAfterAnyReplacements(int minExponent, int maxExponent) {
    var random = new SplittableRandom(minExponent);
    var sum = new ExactSum();
    for (int round = 0; round < 60; round++) {
      double[] values = new double[random.nextInt(1, round % 2 == 0 ? 8 : 100)];
      Arrays.setAll(values, _ -> drawValue(random, minExponent, maxExponent));
      sum.setValues(Arrays.copyOf(values, Lanes.padLength(values.length)), values.length);
      for (int replacement = 0; replacement < 4; replacement++) {
        assertRoundsExactly(sum, values);
        int index = random.nextInt(values.length);
        double added =
            switch (random.nextInt(4)) {
              case 0 -> Double.NaN;
              case 1 -> -values[random.nextInt(values.length)];
              default -> drawValue(random, minExponent, maxExponent);
            };
        sum.replaceValue(values[index], added);
        values[index] = added;
      }
    }
  }

  @Test
  void roundsATieToEvenUnlessAFarSmallerValueBreaksIt() {
    var sum = new ExactSum();
    sum.setValues(new double[] {-1, -0x1p-53}, 2);
    assertThat(sum.computeQuotient(1, true)).isEqualTo(-1);

    sum.replaceValue(Double.NaN, -Double.MIN_VALUE);

    assertThat(sum.computeQuotient(1, true)).isEqualTo(Math.nextDown(-1.0));
  }

  @Test
  void meanOfEqualValuesIsThatValue() {
    for (double value : new double[] {0.1, -Double.MAX_VALUE, Double.MIN_VALUE, 0}) {
      double[] values = new double[48];
      Arrays.fill(values, value);

      assertThat(new SumKernel(true, Options.NONE).computeValue(new double[][] {values}, 43))
          .isEqualTo(value);
    }
  }

  private static double drawValue(SplittableRandom random, int minExponent, int maxExponent) {
    return Math.scalb(random.nextDouble(-2, 2), random.nextInt(minExponent, maxExponent + 1));
  }

  private static void assertRoundsExactly(ExactSum sum, double[] values) {
    double[] members = Arrays.stream(values).filter(Double::isFinite).toArray();
    BigDecimal expected =
        Arrays.stream(members).mapToObj(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
    int divisor = Math.max(1, members.length);
    assertThat(sum.getCount()).isEqualTo(members.length);
    assertThat(sum.computeQuotient(1, true)).isEqualTo(expected.doubleValue());
    assertThat(sum.computeQuotient(divisor, true))
        .isEqualTo(expected.divide(BigDecimal.valueOf(divisor), CONTEXT).doubleValue());
  }
}
