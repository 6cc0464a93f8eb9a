package io.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.gateway.status.LiveMonitor.DatasetState;
import io.fenceline.gateway.status.LiveMonitor.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LiveMonitorTest {
  @Test
  void warnsOnlyOfWhatNeedsAnOperator() {
    var observation =
        new LiveMonitor.Observation(
            List.of(
                new StreamState("r1", "alice", "prompt", false, Duration.ofSeconds(1)),
                new StreamState("r2", "alice", "late", false, Duration.ofSeconds(11)),
                new StreamState("r3", "bob", "broken", true, Duration.ZERO)),
            List.of(
                new DatasetState("busy", Duration.ofSeconds(1), true),
                new DatasetState("silent", Duration.ofSeconds(61), true),
                new DatasetState("closed", Duration.ofHours(9), false)),
            Map.of(
                "past",
                Duration.ofDays(-1),
                "soon",
                Duration.ofDays(89),
                "far",
                Duration.ofDays(91)));

    assertThat(observation.listWarnings())
        .satisfiesExactly(
            warning -> assertThat(warning).isEqualTo("Stream r2 (alice:late) lags by 11 s"),
            warning -> assertThat(warning).startsWith("Stream r3 (bob:broken) has failed"),
            warning ->
                assertThat(warning).isEqualTo("Live dataset 'silent' has had no row for 61 s"),
            warning -> assertThat(warning).startsWith("Calendar soon ends in 89 days"));
  }
}
