package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexSorterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 13, 100, 1000, 20_000})
  void equalsStableComparisonSort(int count) {
    var random = new SplittableRandom(count);
    double[] extremes = {
      0.0, -0.0, Double.MIN_VALUE, -Double.MIN_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE
    };
    List<DoubleSupplier> distributions =
        List.of(
            () -> 0,
            random::nextGaussian,
            () -> random.nextInt(-3, 4),
            () -> -random.nextDouble(),
            () -> extremes[random.nextInt(extremes.length)],
            () -> Math.scalb(random.nextGaussian(), random.nextInt(-1070, 1020)),
            () -> random.nextInt(50) == 0 ? 1e12 : 1 + random.nextInt(100) * Math.ulp(1.0));
    var sorter = new IndexSorter();
    for (DoubleSupplier distribution : distributions) {
      double[] values = DoubleStream.generate(distribution).limit(count).toArray();
      int[] expected =
          IntStream.range(0, count)
              .boxed()
              .sorted(Comparator.comparingDouble(index -> 0.0 - values[index]))
              .mapToInt(Integer::intValue)
              .toArray();

      assertThat(sorter.sortDescending(values, count)).isEqualTo(expected);
    }
  }
}
