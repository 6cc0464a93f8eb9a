package io.fenceline.flow.kernel.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SortingNetworkTest {
  @Test
  void sortsEveryColumnOfAnyHeight() {
    var random = new SplittableRandom(1);
    for (int rowCount = 1; rowCount <= 64; rowCount++) {
      long[][] rows =
          Stream.generate(() -> random.longs(200, -40, 40).toArray())
              .limit(rowCount)
              .toArray(long[][]::new);
      long[][] expected = transposeRows(rows);
      Arrays.stream(expected).forEach(Arrays::sort);

      new SortingNetwork(rowCount).sortColumns(rows);

      assertThat(transposeRows(rows)).isDeepEqualTo(expected);
    }
  }

  private static long[][] transposeRows(long[][] rows) {
    return IntStream.range(0, rows[0].length)
        .mapToObj(index -> Arrays.stream(rows).mapToLong(row -> row[index]).toArray())
        .toArray(long[][]::new);
  }
}
