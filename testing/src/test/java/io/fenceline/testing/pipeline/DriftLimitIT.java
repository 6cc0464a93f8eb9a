package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class DriftLimitIT {
  @Test
  void refusesAFlowWhoseKeysExceedTheMemoryLimit() {
    try (TestCluster cluster =
        TestCluster.builder()
            .withoutFaults()
            .coordinators(1)
            .stores(1)
            .workers(1)
            .gateways(1)
            .start()) {
      var pipelines = new Pipelines(cluster);
      pipelines.importRows("bars", List.of("A,2024-01-20T12:00Z,2024-01-20T12:00Z,1"));
      cluster.runCli("snapshot", "seal", "bars", "--frontier=2024-01-20T12:01Z").requireOutput();
      String runId =
          pipelines
              .runFlow(
                  "input bars\nbar 1m\nlet close = latest(bars.price, 100d)\noutput x = ts_std(log(close / lag(close, 1)), 10000, min_count = 2)")
              .runId();
      // Only the drift report reads these keys, which keeps the run small.
      pipelines.importRows(
          "bars",
          IntStream.range(0, 8_000)
              .mapToObj("K%d,2024-01-20T12:00Z,2024-01-20T13:00Z,1"::formatted)
              .toList());

      assertThat(cluster.runCli("results", "drift", runId).stderr())
          .contains("LIMIT_EXCEEDED", "bytes of memory");
    }
  }
}
