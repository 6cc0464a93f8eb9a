package io.fenceline.core.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySketchTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "120, 0", "8000, 27", "500000, 27"})
  void countsTheKeysOfOverlappingSegments(int keyCount, double maxErrorPercent) {
    KeySketch merged =
        IntStream.range(0, Math.ceilDiv(keyCount, 20))
            .mapToObj(segment ->
                IntStream.range(20 * segment, 20 * segment + 40)
                    .mapToObj(index -> "K" + index % keyCount)
                    .toArray(String[]::new))
            .map(KeySketch::of)
            .reduce(KeySketch::merge)
            .orElseThrow();

    assertThat(merged.estimateCount()).isCloseTo(keyCount, withinPercentage(maxErrorPercent));
  }
}
