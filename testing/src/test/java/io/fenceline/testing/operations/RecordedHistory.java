package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.TestCluster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Imports prices and publishes a flow through the CLI, and remembers what was acknowledged. */
final class RecordedHistory {
  private static final String FLOW =
      "flow closes\ninput prices\nbar 1d\noutput close = last(prices.price)\n";

  private final Map<List<String>, String> expectedOutputs = new LinkedHashMap<>();
  private int dayCount;

  /** Imports one more day, seals it and runs the flow. */
  void publishNextDay(TestCluster cluster) {
    dayCount++;
    String time = "2024-01-%02dT00:00:00Z".formatted(dayCount);
    String rows =
        "symbol,event_time,known_time,price\nA,%s,%s,%d.5\n".formatted(time, time, dayCount);
    cluster.runCli("import", "prices", cluster.writeFile("prices.csv", rows)).requireOutput();
    String snapshotId = cluster.runCli("snapshot", "seal").requireOutput();
    String runId =
        cluster
            .runCli("run", cluster.writeFile("closes.flow", FLOW), "--json")
            .requireJson()
            .get("run_id")
            .asString();

    assertThat(recordOutput(cluster, "dataset", "export", "prices", "--snapshot", snapshotId))
        .hasLineCount(1 + dayCount);
    assertThat(recordOutput(cluster, "results", "get", runId))
        .hasLineCount(1 + dayCount)
        .endsWith(",A," + dayCount + ".5");
  }

  /**
   * Checks that every earlier snapshot and run reads as before, and that the cluster takes work.
   */
  void verifyAndExtend(TestCluster cluster) {
    verifyOutputs(cluster);
    publishNextDay(cluster);
  }

  void verifyOutputs(TestCluster cluster) {
    expectedOutputs.forEach((arguments, expected) ->
        assertThat(cluster.runCli(arguments.toArray()).requireOutput()).isEqualTo(expected));
  }

  private String recordOutput(TestCluster cluster, String... arguments) {
    String output = cluster.runCli((Object[]) arguments).requireOutput();
    expectedOutputs.put(List.of(arguments), output);
    return output;
  }
}
