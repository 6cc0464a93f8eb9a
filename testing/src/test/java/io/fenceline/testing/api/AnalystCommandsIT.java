package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.results.DriftReport;
import io.fenceline.client.results.Explanation;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
    assertFailure(cluster.runCli("run", flowFile), 2, "snapshot seal");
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
    assertFailure(cluster.runCli("run", unsealedFlow), 2, "[unsealed]", "snapshot seal");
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
    sealDataset("other");

    assertThat(
            cluster.runCli("run", flowFile, "--json").requireJson().get("snapshot_id").asString())
        .isEqualTo(snapshotId);
  }

  @Test
  void refusesAFlowThatFitsNoWorkerWithTheFigure() {
    String keys =
        IntStream.range(0, 8_000)
            .mapToObj(index -> "\"K" + index + "\"")
            .collect(Collectors.joining(","));
    Path wideFlow =
        cluster.writeFile(
            "wide.flow", ApiCluster.FLOW.replace("input ticks", "input ticks keys [" + keys + "]"));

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
    assertThat(readHashes("admin:scaled@latest")).isEqualTo(readHashes(runIds.get(3)));
    assertFailure(cluster.runCli("results", "get", "scaled@5"), 2, "has no version 5");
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
  void runsOnAnAddedCalendarThatNeverChanges() {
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

  @Test
  void readsRecordsAsTheyWereKnown() {
    assertThat(readPrices("read", "ticks", "--as-of", "2024-01-02T00:02:29Z"))
        .containsExactly("10.0", "11.0", "20.0");
    assertThat(readPrices("read", "ticks", "--as-of", "2024-01-02T00:03:30Z"))
        .containsExactly("10.0", "25.0");
    assertThat(readPrices("history", "ticks", "--key", "A", "--event-time", "2024-01-02T00:01:30Z"))
        .containsExactly("11.0", "null");
    assertThat(readPrices("history", "ticks", "--key", "A", "--record-id", "1")).isEmpty();
    assertFailure(
        cluster.runCli("dataset", "read", "ticks", "--as-of", "2024-01-03"), 2, "BEYOND_FRONTIER");
  }

  private static List<String> readPrices(String... arguments) {
    Object[] command =
        Stream.of(List.of("dataset"), List.of(arguments), List.of("--format", "jsonl"))
            .flatMap(List::stream)
            .toArray();
    return cluster
        .runCli(command)
        .requireOutput()
        .lines()
        .map(line -> Codec.getJsonMapper().readTree(line).get("price"))
        .map(price -> price.isNull() ? "null" : Double.toString(price.asDouble()))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl", "arrow", "parquet"})
  void exportsWhatImportReadsBack(String format) {
    String versions =
        """
        symbol,event_time,known_time,record_id,deleted,price,size,halted,note
        0700,2024-01-02T00:00:02.000000001Z,2024-01-02T00:00:03Z,7,false,0.30000000000000004,9007199254740993,true,"10"
        "a,é",2024-01-02T00:00:01Z,2024-01-02T00:00:03Z,0,false,,,,
        NA,2024-01-02T00:00:01Z,2024-01-02T00:00:01Z,0,false,-1.0E-300,-1,false,""
        0700,2024-01-02T00:00:02.000000001Z,2024-01-02T00:00:03Z,7,true,,,,
        """;
    cluster
        .runCli("import", "original", cluster.writeFile("original.csv", versions))
        .requireOutput();
    Path exportFile = cluster.writeFile("export." + format, "");

    cluster
        .runCli(
            "dataset",
            "export",
            "original",
            "--snapshot",
            sealDataset("original"),
            "--output",
            exportFile)
        .requireOutput();
    // An import reads a JSON string that holds a number as that number, unless it is told the type.
    CliResult imported =
        format.equals("jsonl")
            ? cluster.runCli("import", format, exportFile, "--type", "note=string")
            : cluster.runCli("import", format, exportFile);
    imported.requireOutput();
    String copySnapshotId = sealDataset(format);
    cluster
        .runCli("import", format, cluster.writeFile("later.csv", versions.replace("2024", "2025")))
        .requireOutput();

    assertThat(cluster.runCli("dataset", "export", format, "--snapshot", copySnapshotId).stdout())
        .isEqualTo(versions);
  }

  private static String sealDataset(String name) {
    return cluster.runCli("snapshot", "seal", name).requireOutput();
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
    assertThat(readHashes(runId)).contains("2024-01-02T00:02:00Z " + explanation.contentHash());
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

  @ParameterizedTest
  @CsvSource({
    "cluster status, worker-1",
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
        commandLine.replace("RUN", runId).replace("FILE", flowFile.toString()).split(" ", -1);

    assertThat(cluster.runCli(arguments).requireOutput()).contains(expectedText);
  }
}
