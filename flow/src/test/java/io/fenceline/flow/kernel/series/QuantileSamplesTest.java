package io.fenceline.flow.kernel.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.flow.kernel.Quantile;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantileSamplesTest {
  @ParameterizedTest
  @CsvSource({"5, 0.5", "64, 0.9", "65, 0.5", "90, 0.05", "250, 0", "250, 0.5", "250, 1"})
  void equalsTheQuantileOfTheSortedSample(int sampleSize, double q) {
    var random = new SplittableRandom(sampleSize);
    List<IntToDoubleFunction> series =
        List.of(
            _ -> random.nextGaussian(),
            _ -> random.nextInt(3),
            bar -> Math.sin(bar / 100.0),
            bar -> bar % 700 > 400 || random.nextBoolean() ? Double.NaN : random.nextInt(50));
    series.forEach(values -> checkSeries(new Quantile(q), sampleSize, values));
  }

  private static void checkSeries(Quantile quantile, int sampleSize, IntToDoubleFunction values) {
    double[][] rows = new double[sampleSize][];
    Arrays.setAll(rows, bar -> new double[] {values.applyAsDouble(bar)});
    QuantileSamples samples = new QuantileKernel(quantile).createSamples(rows);
    samples.setWidth(1);
    samples.loadSample(0);
    for (int bar = sampleSize; bar < 2_000; bar++) {
      double value = values.applyAsDouble(bar);
      samples.replaceValue(0, rows[bar % sampleSize][0], value);
      rows[bar % sampleSize][0] = value;

      double[] sorted =
          Arrays.stream(rows)
              .mapToDouble(row -> row[0])
              .filter(Double::isFinite)
              .sorted()
              .toArray();
      int size = sorted.length;
      assertThat(samples.getSize(0)).isEqualTo(size);
      if (size > 0) {
        assertThat(samples.computeQuantile(0))
            .as("bar=%s", bar)
            .isEqualTo(
                quantile.interpolateValues(
                    sorted[quantile.getLowPosition(size)],
                    sorted[quantile.getHighPosition(size)],
                    size));
      }
    }
  }
}
