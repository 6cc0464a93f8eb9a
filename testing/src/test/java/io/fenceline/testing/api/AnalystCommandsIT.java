package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Runs the analyst's commands on five record versions, whose results are derived by inspection. */
@Timeout(120)
class AnalystCommandsIT {
  private static final String EXPECTED_ROWS =
      """
      window_end,as_of,key,close,total
      2024-01-02T00:01:00Z,2024-01-02T00:01:00Z,A,10.0,10.0
      2024-01-02T00:01:00Z,2024-01-02T00:01:00Z,B,20.0,20.0
      2024-01-02T00:02:00Z,2024-01-02T00:02:00Z,A,11.0,21.0
      2024-01-02T00:02:00Z,2024-01-02T00:02:00Z,B,,20.0
      2024-01-02T00:03:00Z,2024-01-02T00:03:00Z,A,,21.0
      2024-01-02T00:03:00Z,2024-01-02T00:03:00Z,B,,25.0
      """;

  @AutoClose private static TestCluster cluster;
  private static Path flowFile;
  private static String snapshotId;
  private static String runId;

  @BeforeAll
  static void runFlow() {
    cluster = ApiCluster.createSmallCluster().start();
    flowFile = cluster.writeFile("totals.flow", ApiCluster.FLOW);
    assertFailure(cluster.runCli("run", flowFile), 2, "Unknown dataset 'ticks'");
    snapshotId = ApiCluster.importTicks(cluster);
    runId = cluster.runCli("run", flowFile).requireOutput();
  }

  private static CliResult runOnSnapshot(Path file, String... options) {
    return cluster.runCli(
        Stream.concat(Stream.of("run", file, "--snapshot", snapshotId), Stream.of(options))
            .toArray());
  }

  private static String readHashes(String source) {
    return cluster.runCli("results", "hashes", source).requireOutput();
  }

  @Test
  void printsPointInTimeRowsAndAHashForEveryWindow() {
    assertThat(cluster.runCli("results", "get", runId).stdout()).isEqualTo(EXPECTED_ROWS);
    assertThat(cluster.runCli("results", "get", runId, "--follow").stdout())
        .isEqualTo(EXPECTED_ROWS);
    assertThat(readHashes(runId).lines())
        .hasSize(5)
        .allMatch(line -> line.matches("2024-01-02T00:0[1-5]:00Z [0-9a-f]{64}"));
    assertThat(cluster.runCli("results", "hashes", runId, "--follow").requireOutput())
        .isEqualTo(readHashes(runId));
  }

  @Test
  void selectsWindowsAndKeys() {
    JsonNode row =
        cluster
            .runCli(
                "results",
                "get",
                runId,
                "--format",
                "jsonl",
                "--key",
                "B",
                "--from",
                "2024-01-02T00:01:00Z",
                "--to",
                "2024-01-02T00:02:00Z")
            .requireJson();

    assertThat(row.propertyNames()).containsExactly("window_end", "as_of", "key", "close", "total");
    assertThat(row.get("close").isNull()).isTrue();
    assertThat(row.get("total").asDouble()).isEqualTo(20);
    assertThat(cluster.runCli("results", "get", runId, "--from", "2025-01-01").stdout().lines())
        .hasSize(1);
    assertThat(
            cluster
                .runCli("results", "get", runId, "--to", "2020-01-01", "--follow")
                .requireOutput()
                .lines())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "--json, batch, 0",
    "--json --recompute, batch, 5",
    "--json --mode replay, replay, 5",
    "--json --mode replay --speed 600, replay, 5"
  })
  void reusesPublishedWindowsUnlessAskedToRecompute(
      String options, String expectedMode, long expectedComputedCount) {
    JsonNode json = runOnSnapshot(flowFile, options.split(" ", -1)).requireJson();

    assertThat(json.get("state").asString()).isEqualTo("succeeded");
    assertThat(json.get("mode").asString()).isEqualTo(expectedMode);
    assertThat(json.get("snapshot_id").asString()).isEqualTo(snapshotId);
    assertThat(json.get("window_count").asLong())
        .isEqualTo(5)
        .isEqualTo(json.get("published_window_count").asLong());
    assertThat(json.get("computed_window_count").asLong()).isEqualTo(expectedComputedCount);
    assertThat(readHashes(json.get("run_id").asString())).isEqualTo(readHashes(runId));
  }

  @Test
  void refusesInvalidRunsWithExitCodeTwo() {
    cluster
        .runCli(
            "import",
            "unsealed",
            cluster.writeFile("unsealed.csv", ApiCluster.TICKS),
            "--repeats",
            "revisions")
        .requireOutput();
    Path misspelledFlow =
        cluster.writeFile("misspelled.flow", ApiCluster.FLOW.replace("ts_sum", "ts_sun"));
    Path unsealedFlow =
        cluster.writeFile("unsealed.flow", ApiCluster.FLOW.replace("ticks", "unsealed"));

    assertFailure(
        cluster.runCli("flow", "check", misspelledFlow), 2, "misspelled.flow:6:16", "ts_sum");
    assertFailure(runOnSnapshot(unsealedFlow), 2, "'unsealed' is not in snapshot");
    assertFailure(runOnSnapshot(flowFile, "--to", "2024-01-02T00:06:00Z"), 2, "BEYOND_FRONTIER");
    assertFailure(runOnSnapshot(flowFile, "--param", "m=1"), 2, "m");
    assertFailure(runOnSnapshot(flowFile, "--speed", "2"), 2, "speed requires mode=replay");
    assertFailure(cluster.runCli("live", "start", flowFile), 2, "dataset open ticks");
    assertFailure(cluster.runCli("results", "get", "totals"), 2, "NOT_FOUND", "NAME@latest");
    assertFailure(
        cluster.runCli("run", unsealedFlow), 2, "'unsealed' is not in any", "snapshot seal");
  }

  @Test
  void defaultsToTheNewestSnapshotThatHoldsTheInputs() {
    cluster
        .runCli(
            "import",
            "other",
            cluster.writeFile("other.csv", ApiCluster.TICKS),
            "--repeats",
            "revisions")
        .requireOutput();
    cluster.runCli("snapshot", "seal", "other").requireOutput();

    assertThat(
            cluster.runCli("run", flowFile, "--json").requireJson().get("snapshot_id").asString())
        .isEqualTo(snapshotId);
    assertThat(cluster.runCli("dataset", "export", "ticks").requireOutput().lines()).hasSize(6);
  }

  @Test
  void refusesAFlowThatFitsNoWorkerWithTheFigure() {
    String keys =
        IntStream.range(0, 8_000)
            .mapToObj(index -> "\"K" + index + "\"")
            .collect(Collectors.joining(","));
    Path wideFlow =
        cluster.writeFile(
            "wide.flow", // A restated cross-section cannot be split by keys.
            ApiCluster.FLOW
                .replace("input ticks", "input ticks keys [" + keys + "]")
                .replace("ts_sum(close", "ts_sum(cs_rank(close)"));

    assertFailure(
        runOnSnapshot(wideFlow, "--param", "n=50000"),
        2,
        "MiB of memory, but the largest worker offers");
  }

  @Test
  void sweepsAFlowWithIncludesAndVersionsEachDefinition() {
    cluster.writeFile("shared.flow", "let close = last(ticks.price)\n");
    Path file =
        cluster.writeFile(
            "scaled.flow",
            """
            flow scaled
            input ticks
            bar 1m
            param a = 1
            param b = 0
            include "shared.flow"
            output value = a * close + b
            """);

    List<String> runIds =
        runOnSnapshot(file, "--sweep", "a=1:2", "--sweep", "b=0,0.5")
            .requireOutput()
            .lines()
            .toList();
    assertThat(readHashes("admin:scaled@latest")).isEqualTo(readHashes(runIds.get(3)));
    runOnSnapshot(file).requireOutput();

    assertThat(runIds)
        .map(id ->
            cluster
                .runCli("results", "get", id, "--key", "B", "--format", "jsonl")
                .requireJson()
                .get("value")
                .asDouble())
        .containsExactly(20.0, 20.5, 40.0, 40.5);
    assertThat(cluster.runCli("flow", "versions", "scaled", "--json").requireJson()).hasSize(4);
    assertThat(readHashes("scaled@2")).isEqualTo(readHashes(runIds.get(1)));
    assertThat(readHashes("admin:scaled@latest")).isEqualTo(readHashes(runIds.get(0)));
    assertFailure(cluster.runCli("results", "get", "scaled@5"), 2, "has no version 5");
  }

  @Test
  void followsAllBatchRunsOfAFlowVersionButNeverAcrossAGap() {
    Path file = cluster.writeFile("parts.flow", ApiCluster.FLOW.replace("total", "part"));
    runOnSnapshot(file, "--from", "2024-01-02T00:01:00Z", "--to", "2024-01-02T00:02:00Z")
        .requireOutput();
    runOnSnapshot(file, "--from", "2024-01-02T00:03:00Z").requireOutput();
    assertFailure(
        cluster.runCli("results", "hashes", "parts@1", "--follow"), 1, "No run has published");

    String wholeRunId = runOnSnapshot(file).requireOutput();

    assertThat(cluster.runCli("results", "hashes", "parts@1", "--follow").requireOutput())
        .isEqualTo(readHashes(wholeRunId));
  }

  @Test
  void returnsTheSameRunForARepeatedIdempotencyKey() {
    RunRequest.Builder request =
        RunRequest.builder(ApiCluster.FLOW)
            .setSnapshotId(ContentHash.parse(snapshotId))
            .setIdempotencyKey("nightly");

    Run first = cluster.getClient().runFlow(request.build());

    assertThat(cluster.getClient().submitRun(request.build()).runId()).isEqualTo(first.runId());
    assertThatThrownBy(() -> cluster.getClient().submitRun(request.setRecompute(true).build()))
        .hasMessageContaining("already used");
  }

  @Test
  void runsOnAnAddedCalendar() {
    Path sessions =
        cluster.writeFile("short.csv", "open,close\n2024-01-02T00:00:00Z,2024-01-02T00:01:45Z\n");
    cluster.runCli("calendar", "add", "SHORT", sessions).requireOutput();
    cluster.runCli("calendar", "add", "SHORT", sessions).requireOutput();
    Path file =
        cluster.writeFile(
            "short.flow", ApiCluster.FLOW.replace("bar 1m", "calendar SHORT\nbar 1m"));

    assertThat(readHashes(runOnSnapshot(file).requireOutput()).lines())
        .map(line -> line.substring(11, 20))
        .containsExactly("00:01:00Z", "00:01:45Z");
    assertFailure(runOnSnapshot(file, "--from", "2023-01-01"), 2, "OUTSIDE_CALENDAR");
    assertFailure(cluster.runCli("calendar", "add", "XNYS", sessions), 2, "ALREADY_EXISTS");
  }

  @ParameterizedTest
  @CsvSource({
    "cluster status, worker-1",
    "cluster status --dir DIR, worker-1",
    "runs list, totals(n=3)",
    "runs show RUN, succeeded",
    "runs attempts RUN, completed",
    "dataset list, ticks",
    "dataset show ticks, price",
    "snapshot list, ticks",
    "calendar list, XNYS",
    "flow list, totals",
    "flow check FILE, 2 bars",
    "user whoami, admin",
    "results explain RUN --window 2024-01-02T00:02:00Z --key A, deleted",
    "results drift RUN, 21.0 -> 10.0"
  })
  void printsTablesForPeople(String commandLine, String expectedText) {
    Object[] arguments =
        commandLine
            .replace("RUN", runId)
            .replace("DIR", cluster.getDirectory().path().toString())
            .replace("FILE", flowFile.toString())
            .split(" ", -1);

    assertThat(cluster.runCli(arguments).requireOutput()).contains(expectedText);
  }
}
