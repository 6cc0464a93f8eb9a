package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row has whole vectors and a tail. */
class DecimalsTest {
  private static final int COUNT = 2 * Lanes.MAX_COUNT + 3;

  @Test
  void decodesEveryCodeThatItEncodes() {
    var random = new SplittableRandom(1);
    int[] extremes = {Integer.MIN_VALUE, -Integer.MAX_VALUE, Integer.MAX_VALUE, 0};
    for (int round = 0; round < 1_000; round++) {
      double divisor = Math.pow(10, round % 7);
      int[] expectedCodes = new int[COUNT];
      Arrays.setAll(
          expectedCodes,
          _ -> random.nextBoolean() ? random.nextInt() : extremes[random.nextInt(4)]);
      double[] values =
          Arrays.stream(expectedCodes)
              .mapToDouble(code -> code == Integer.MIN_VALUE ? Double.NaN : code / divisor)
              .toArray();
      int[] codes = new int[COUNT];
      double[] decoded = new double[COUNT + 1];

      assertThat(Decimals.encodeValues(values, divisor, codes, COUNT)).isTrue();
      Decimals.decodeValues(codes, divisor, decoded, 1, COUNT);

      assertThat(codes).isEqualTo(expectedCodes);
      assertThat(Arrays.copyOfRange(decoded, 1, COUNT + 1)).isEqualTo(values);
    }
  }

  @ParameterizedTest
  @ValueSource(
      doubles = {
        -0.0,
        0.125,
        0.30000000000000004,
        21_474_836.48,
        -21_474_836.48,
        1e300,
        Double.MIN_VALUE,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY
      })
  void refusesValueThatWouldChange(double value) {
    for (int index = 0; index < COUNT; index++) {
      double[] values = new double[COUNT];
      values[index] = value;

      assertThat(Decimals.encodeValues(values, 100, new int[COUNT], COUNT)).isFalse();
    }
  }
}
