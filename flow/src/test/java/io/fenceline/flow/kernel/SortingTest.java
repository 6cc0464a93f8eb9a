package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortingTest {
  private static List<double[]> generateSamples(int count) {
    var random = new SplittableRandom(count);
    double[] extremes = {
      0.0, -0.0, Double.MIN_VALUE, -Double.MIN_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE
    };
    List<DoubleSupplier> distributions =
        List.of(
            () -> 0,
            random::nextGaussian,
            () -> 1e9 + random.nextDouble(),
            () -> random.nextInt(-3, 4),
            () -> -random.nextDouble(),
            () -> extremes[random.nextInt(extremes.length)],
            () -> Math.scalb(random.nextGaussian(), random.nextInt(-1070, 1020)),
            () -> random.nextInt(50) == 0 ? 1e12 : 1 + random.nextInt(100) * Math.ulp(1.0));
    return distributions.stream()
        .map(distribution -> DoubleStream.generate(distribution).limit(count).toArray())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 13, 100, 1000, 20_000})
  void indexSorterEqualsStableComparisonSort(int count) {
    var sorter = new IndexSorter();
    for (double[] values : generateSamples(count)) {
      int[] expected =
          IntStream.range(0, count)
              .boxed()
              .sorted(Comparator.comparingDouble(index -> 0.0 - values[index]))
              .mapToInt(Integer::intValue)
              .toArray();

      assertThat(sorter.sortDescending(values, count)).isEqualTo(expected);
      assertThat(sorter.getSortedValues())
          .isEqualTo(Arrays.stream(expected).mapToDouble(index -> values[index]).toArray());
      assertThat(sorter.hasTies())
          .isEqualTo(Arrays.stream(values).map(value -> value + 0.0).distinct().count() < count);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 13, 100, 1000, 20_000})
  void orderStatisticsEqualThoseOfASort(int count) {
    var random = new SplittableRandom(count);
    for (double[] values : generateSamples(count)) {
      double[] expected = Arrays.stream(values).map(value -> value + 0.0).sorted().toArray();
      int from = random.nextInt(count);
      int to = Math.min(count, from + random.nextInt(1, 40));

      OrderStatistics.sortPositions(values, count, from, to);

      assertThat(Arrays.stream(values, from, to).map(value -> value + 0.0).toArray())
          .isEqualTo(Arrays.copyOfRange(expected, from, to));
    }
  }
}
