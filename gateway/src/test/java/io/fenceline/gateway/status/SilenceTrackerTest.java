package io.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilenceTrackerTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 0, 70", "5, 5, 900, 70", "5, 6, 900, 0", "5, 5, 20, 150"})
  void measuresSilenceWithOrWithoutPastKnownTime(
      long firstRowCount, long secondRowCount, long maxKnownTime, long expectedNanos) {
    var tracker = new SilenceTracker();
    tracker.measureSilence(ContentHash.ZERO, firstRowCount, maxKnownTime, 100);

    assertThat(tracker.measureSilence(ContentHash.ZERO, secondRowCount, maxKnownTime, 170))
        .hasNanos(expectedNanos);
  }
}
