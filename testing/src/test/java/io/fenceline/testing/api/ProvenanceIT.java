package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.results.DriftReport;
import io.fenceline.client.results.Explanation;
import io.fenceline.core.Codec;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
    cluster = ApiCluster.createSmallCluster().withoutFaults().start();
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

  @Test
  void measuresDriftOfAFirstReleaseBeforeTheFirstComparedWindow() {
    importPrices(
        "held",
        """
        A,2024-01-02T00:00Z,2024-01-02T00:00Z,2
        A,2024-01-03T00:00Z,2024-01-03T00:00Z,3
        A,2024-01-02T00:00Z,2024-01-03T12:00Z,100
        """);
    String heldRunId = runDailyFlow("held", "lag(first_release(last(held.close)), 1)");

    DriftReport report =
        Codec.fromJson(
            cluster.runCli("results", "drift", heldRunId, "--limit=1", "--json").requireOutput(),
            DriftReport.class);

    assertThat(report.columns().getFirst().largestChange())
        .isEqualTo(new DriftReport.ValueChange(Instant.parse("2024-01-03T00:00:00Z"), "A", 2, 100));
  }

  @Test
  void measuresDriftOfALookbackOfCenturies() {
    importPrices("summed", "A,2024-01-02T00:00Z,2024-01-02T00:00Z,2\n");
    String sumRunId = runDailyFlow("summed", "ts_sum(last(summed.close), 99000, min_count = 1)");

    DriftReport report =
        Codec.fromJson(
            cluster.runCli("results", "drift", sumRunId, "--json").requireOutput(),
            DriftReport.class);

    assertThat(report.columns().getFirst().largestChange()).isNull();
  }

  /** The first year overflows the delay, and the second only the later windows' as-of times. */
  @Test
  void refusesADriftOverCenturies() {
    for (int year : new int[] {1694, 1750}) {
      String dataset = "rates" + year;
      importPrices(
          dataset,
          "A,%1$d-01-02T00:00Z,%1$d-01-02T00:00Z,1\nA,2024-01-02T00:00Z,2024-01-02T00:00Z,2\n"
              .formatted(year));
      String text = "input %1$s\nbar 365d\noutput x = last(%1$s.close)".formatted(dataset);
      String ratesRunId =
          cluster
              .runCli("run", cluster.writeFile("rates.flow", text), "--from", year + "-01-01")
              .requireOutput();

      assertThat(cluster.runCli("results", "drift", ratesRunId).stderr())
          .contains("LIMIT_EXCEEDED", "--from");
      cluster.runCli("results", "drift", ratesRunId, "--from", "1800-01-01").requireOutput();
    }
  }

  private static void importPrices(String dataset, String rows, String... options) {
    var arguments =
        new ArrayList<Object>(
            List.of(
                "import",
                dataset,
                cluster.writeFile("prices.csv", "symbol,event_time,known_time,close\n" + rows),
                "--repeats",
                "revisions"));
    arguments.addAll(List.of(options));
    cluster.runCli(arguments.toArray()).requireOutput();
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
  }

  private static String runDailyFlow(String dataset, String expression) {
    String text = "input %s\nbar 1d\noutput x = %s".formatted(dataset, expression);
    return cluster.runCli("run", cluster.writeFile("daily.flow", text)).requireOutput();
  }

  private static String explainValue(String source, String windowEnd) {
    return cluster
        .runCli("results", "explain", source, "--window", windowEnd, "--key", "A")
        .requireOutput();
  }

  @Test
  void explainsTheSupersededVersionThatAFirstReleaseRead() {
    importPrices(
        "released",
        """
        A,2024-01-02T00:00Z,2024-01-02T00:00Z,11111
        A,2024-01-02T00:00Z,2024-01-02T06:00Z,22222
        A,2024-01-02T00:00Z,2024-01-03T06:00Z,33333
        A,2024-01-03T00:00Z,2024-01-03T00:00Z,44444
        A,2024-01-04T00:00Z,2024-01-04T00:00Z,55555
        """);

    String released = runDailyFlow("released", "lag(first_release(last(released.close)), 2)");
    String restated = runDailyFlow("released", "lag(last(released.close), 2)");

    // 22222 was current at the next bar's release, which does not read its record.
    assertThat(explainValue(released, "2024-01-04"))
        .contains("x=11111", "close=11111")
        .doesNotContain("=22222");
    assertThat(explainValue(restated, "2024-01-04")).doesNotContain("=11111", "=22222");
  }

  @Test
  void driftAndExplainReadTheCurrentGeneration() {
    importPrices(
        "backfilled",
        """
        A,2024-01-02T00:00Z,2024-01-02T00:00Z,11111
        A,2024-01-03T00:00Z,2024-01-03T00:00Z,22222
        """);
    String run = runDailyFlow("backfilled", "ts_sum(last(backfilled.close), 2)");
    importPrices("backfilled", "A,2024-01-02T00:00Z,2024-01-02T06:00Z,30000\n", "--backfill");
    importPrices("backfilled", "A,2024-01-03T00:00Z,2024-01-05T00:00Z,40000\n");

    String[] sections = explainValue(run, "2024-01-03").split("Known only later", 2);

    assertThat(sections[0]).contains("close=11111", "close=22222").doesNotContain("close=30000");
    assertThat(sections[1])
        .contains("close=30000", "close=40000")
        .doesNotContain("close=11111", "close=22222");
    assertThat(cluster.runCli("results", "drift", run).requireOutput())
        .contains("33333.0 -> 70000.0");
  }
}
