package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.results.DriftReport;
import io.fenceline.client.results.Explanation;
import io.fenceline.core.Codec;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Explains, verifies and measures the drift of a run through the command line. */
class ProvenanceIT {
  @AutoClose private static TestCluster cluster;
  private static String snapshotId;
  private static String runId;

  @BeforeAll
  static void runFlow() {
    cluster = ApiCluster.createSmallCluster().start();
    snapshotId = ApiCluster.importTicks(cluster);
    runId =
        cluster.runCli("run", cluster.writeFile("totals.flow", ApiCluster.FLOW)).requireOutput();
  }

  @Test
  void explainsAValueAndTheRevisionThatItDidNotSee() {
    String json =
        cluster
            .runCli(
                "results",
                "explain",
                runId,
                "--window",
                "2024-01-02T00:02:00Z",
                "--key",
                "B",
                "--column",
                "total",
                "--json")
            .requireOutput();
    Explanation explanation = Codec.fromJson(json, Explanation.class);
    Explanation.InputUsage input = explanation.inputs().getFirst();

    assertThat(explanation.values()).isEqualTo(Map.of("total", 20.0));
    assertThat(explanation.flow().text()).isEqualTo(ApiCluster.FLOW);
    assertThat(explanation.snapshotId()).hasToString(snapshotId);
    assertThat(cluster.runCli("results", "hashes", runId).requireOutput())
        .contains("2024-01-02T00:02:00Z " + explanation.contentHash());
    assertThat(cluster.getClient().listAttempts(runId))
        .anyMatch(attempt ->
            attempt.fenceToken() == explanation.fenceToken()
                && attempt.workerId().equals(explanation.workerId()));
    assertThat(input.visibleVersions())
        .map(version -> version.knownTime().toString())
        .containsExactly("2024-01-02T00:00:41Z");
    assertThat(input.laterVersions())
        .map(version -> version.knownTime().toString())
        .containsExactly("2024-01-02T00:02:30Z");
    assertFailure(
        cluster.runCli(
            "results", "explain", runId, "--window", "2024-01-02T00:02:01Z", "--key", "B"),
        2,
        "no published window");
  }

  @Test
  void verifiesByRecomputing() {
    assertThat(
            cluster
                .runCli("results", "verify", runId, "--from", "2024-01-02T00:02:00Z", "--json")
                .requireJson()
                .get("computed_window_count")
                .asLong())
        .isEqualTo(3);
  }

  @Test
  void measuresDriftWithoutPublishing() {
    long commitCount = cluster.getClient().getClusterStatus().commitCount();

    DriftReport report =
        Codec.fromJson(
            cluster.runCli("results", "drift", runId, "--json").requireOutput(), DriftReport.class);

    // In hindsight A totals 10 and B 25 in each of the first three windows.
    assertThat(report.columns())
        .containsExactly(
            new DriftReport.ColumnDrift(
                "close",
                3,
                2,
                1,
                2.5,
                new DriftReport.ValueChange(Instant.parse("2024-01-02T00:01:00Z"), "B", 20, 25)),
            new DriftReport.ColumnDrift(
                "total",
                6,
                4,
                0,
                32.0 / 6,
                new DriftReport.ValueChange(Instant.parse("2024-01-02T00:02:00Z"), "A", 21, 10)));
    assertThat(cluster.getClient().getClusterStatus().commitCount()).isEqualTo(commitCount);
  }
}
