package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.ZstdInputStream;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.agent.NodeConditions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.examples.Expander;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tools.jackson.databind.JsonNode;

/**
 * Starts this build on each release's data: a cluster that was killed under load, and a backup.
 * {@code bin/create-upgrade-fixture} writes a release's archives, which then never change.
 */
@Timeout(600)
class UpgradeIT {
  static final List<String> RELEASES =
      List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0");
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  /** An archive's nodes have the ports that follow this one. Binding it excludes other builds. */
  private static final int LOCK_PORT = 10_700;

  @ParameterizedTest
  @FieldSource("RELEASES")
  void opensReleasedDataAndContinuesItsWork(String release) throws IOException {
    try (var _ = lockPorts();
        TestCluster cluster = extractCluster(release)) {
      cluster.startAllNodes();

      assertRecordedOutputs(cluster);
      assertUserKeepsToken(cluster);
      assertOnlyStoppedStreamHasStopTime(cluster);
      List<Run> releasedRuns = listSnapshotRuns(cluster);
      // The sixth has recomputed the evicted rows of the fifth.
      assertThat(releasedRuns).hasSize(hasLanguageVersion5(release) ? 6 : 4);
      assertResubmissionsKeepIdsAndHashes(
          cluster, releasedRuns, hasLanguageVersion5(release), false);
      cluster.runCli("cluster", "upgrade", "--dir", cluster.getDirectory().path()).requireOutput();
      assertResubmissionsKeepIdsAndHashes(
          cluster, releasedRuns, hasLanguageVersion5(release), true);
      assertRepeatedBatchGetsFirstResponse(cluster);
      continueFeedAndStream(cluster);
      // The seventh is the evicted flow, or else the resubmission of the flow with cs_mean.
      // The eighth is that flow in language version 6.
      assertRecomputationsAgree(cluster, _ -> true, 8);

      cluster.runCli("dataset", "compact", "prices").requireOutput();
      cluster.killAllNodes();
      cluster.startAllNodes();
      assertRecordedData(cluster);
      assertRecomputationsAgree(cluster, _ -> true, 8);
    }
  }

  @ParameterizedTest
  @FieldSource("RELEASES")
  void restoresReleasedBackup(String release) throws IOException {
    try (TestCluster cluster = ApiCluster.createSmallCluster().create()) {
      Path directory = cluster.getDirectory().path();
      extractArchive(release + "-backup", directory);

      cluster
          .runCli(
              "cluster",
              "restore",
              directory.resolve("backup"),
              "--dir",
              directory,
              "--keep-tokens")
          .requireOutput();

      assertRecordedData(cluster);
      assertUserKeepsToken(cluster);
      assertThat(cluster.runCli("cluster", "status").requireOutput()).doesNotContain("upgrade");
      if (hasLanguageVersion5(release)) {
        // A new version at this known time would be behind the frontier.
        String network = "../flow/src/test/resources/models/tanh.onnx";
        cluster
            .runCli(
                "model",
                "add",
                "network",
                Path.of(network).toAbsolutePath(),
                "--known-time=2024-01-10")
            .requireOutput();
      }
      // A live run has no snapshot, and a restore replaces the generation that it read.
      assertRecomputationsAgree(
          cluster, mode -> !mode.equals("live"), hasLanguageVersion5(release) ? 3 : 2);
      cluster
          .runCli("cluster", "backup", directory.resolve("backup"), "--dir", directory)
          .requireOutput();
    }
  }

  /** {@code bin/create-hold-fixture} writes the archive. */
  @Test
  void keepsTheViewsOfDeferredRowsAndReadsThemAsStated() throws IOException {
    try (TestCluster cluster = ApiCluster.createSmallCluster().create()) {
      Path directory = cluster.getDirectory().path();
      extractArchive("0.5.0-holds", directory);
      cluster
          .runCli("cluster", "restore", directory.resolve("backup"), "--dir", directory)
          .requireOutput();
      List<String> views = Files.readAllLines(directory.resolve("views.txt"));

      assertViews(cluster, views);
      assertThat(cluster.getClient().getDataset("held").isLive()).isTrue();
      assertThat(cluster.getClient().getDataset("released").isLive()).isFalse();
      for (String dataset : List.of("held", "released", "reverted")) {
        String rows = "symbol,event_time,known_time,price\nA,2024-01-01T00:00Z,2024-01-04T00:00Z,4";
        cluster.runCli("import", dataset, cluster.writeFile("older.csv", rows)).requireOutput();
        assertThat(cluster.runCli("import", dataset, directory.resolve(dataset + ".csv")).stderr())
            .contains("No new rows");
        cluster.runCli("snapshot", "seal", dataset, "--frontier=2024-01-05").requireOutput();
        String flow =
            "input %s as p as stated keys [\"A\"]\nbar 1d\noutput x = latest(p.price, 9d)"
                .formatted(dataset);
        for (Run.Mode mode : List.of(Run.Mode.BATCH, Run.Mode.REPLAY)) {
          Run run = cluster.getClient().runFlow(RunRequest.builder(flow).setMode(mode).build());
          assertThat(cluster.runCli("results", "get", run.runId()).requireOutput().lines().skip(1))
              .map(line -> line.substring(line.lastIndexOf(',') + 1))
              .containsExactly("1.0", "2.0", "3.0", "4.0", "5.0");
          cluster.runCli("dataset", "compact", dataset).requireOutput();
        }
        cluster.runCli("snapshot", "seal", dataset).requireOutput();
        assertThat(
                readView(
                    cluster,
                    dataset,
                    cluster.getClient().getDataset(dataset).frontier().toString()))
            .startsWith("A=5");
        String next = rows.replace("01-04", "01-08");
        assertThat(cluster.runCli("import", dataset, cluster.writeFile("next.csv", next)).stderr())
            .as("The delivery after a default seal of %s", dataset)
            .contains("Imported 1 rows");
      }
      assertViews(cluster, views);
    }
  }

  /** Each of {@code views} is a dataset, an as-of time and the result of {@link #readView}. */
  private static void assertViews(TestCluster cluster, List<String> views) {
    for (String view : views) {
      String[] fields = view.split(" ", 3);
      assertThat(readView(cluster, fields[0], fields[1])).as(view).isEqualTo(fields[2]);
    }
  }

  private static String readView(TestCluster cluster, String dataset, String asOf) {
    return cluster
        .runCli("dataset", "read", dataset, "--as-of", asOf)
        .requireOutput()
        .lines()
        .skip(1)
        .map(line -> line.replaceAll(",.*,", "="))
        .collect(Collectors.joining(" "));
  }

  @Test
  void refusesToReplaceReleasedBackupOfAnotherCluster() throws IOException {
    try (TestCluster cluster = ApiCluster.createSmallCluster().start()) {
      Path directory = cluster.getDirectory().path();
      extractArchive("0.4.0-backup", directory);
      // The cluster must have issued more fence tokens than the backup's.
      for (int tokenCount = 0; tokenCount < 100; tokenCount++) {
        new CatalogClient(cluster.getContext()).acquireImportLease();
      }

      assertThat(
              cluster
                  .runCli("cluster", "backup", directory.resolve("backup"), "--dir", directory)
                  .stderr())
          .contains("another cluster");
    }
  }

  /** Such a release's archives also have a run whose rows are evicted. */
  private static boolean hasLanguageVersion5(String release) {
    return RELEASES.indexOf(release) >= RELEASES.indexOf("0.6.0");
  }

  private static void extractArchive(String name, Path directory) throws IOException {
    try (var archive =
        new TarArchiveInputStream(
            new ZstdInputStream(
                UpgradeIT.class.getResourceAsStream("/upgrade/" + name + ".tar.zst")))) {
      new Expander().expand(archive, directory);
    }
  }

  private static ServerSocket lockPorts() {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> new ServerSocket(LOCK_PORT, 1, InetAddress.getLoopbackAddress()),
            Objects::nonNull);
  }

  /**
   * The nodes' clocks resume at the crash, so that the running stream has few windows to catch up.
   */
  private static TestCluster extractCluster(String release) throws IOException {
    Path directory = Files.createTempDirectory("fenceline-");
    extractArchive(release, directory);
    Instant crashTime = Instant.parse(Files.readString(directory.resolve("crash_time")).strip());
    long offsetNanos = Duration.between(Instant.now(), crashTime).toNanos();
    return TestCluster.builder()
        .extraOptions(_ -> new ExtraOptions(List.of(), List.of("--snapshot-entries=100")))
        .withFaultAgent(NodeConditions.ofClockOffset(offsetNanos))
        .open(new ClusterDirectory(directory));
  }

  private static void assertRecordedOutputs(TestCluster cluster) throws IOException {
    assertRecordedData(cluster);
    for (RecordedCommand command : readCommands(cluster)) {
      if (command.printsJson()) {
        JsonNode actual = command.run(cluster).requireJson();
        if (command.arguments.startsWith("calendar list")
            && !command.output.contains("XNYS-2000")) {
          // Releases before 0.4.0 did not have this built-in calendar.
          assertThat(actual.asArray().remove(1).path("name").asString()).isEqualTo("XNYS-2000");
        }
        JsonNode expected = parseJson(command.output);
        if (expected.isObject()) {
          // A part of the path is kept only in the memory of the shard's leader.
          expected.asObject().remove("critical_path");
        }
        assertContainsFields(actual, expected, command.arguments);
      }
    }
  }

  private static void assertRecordedData(TestCluster cluster) throws IOException {
    for (RecordedCommand command : readCommands(cluster)) {
      if (!command.printsJson()) {
        assertThat(command.run(cluster).requireOutput())
            .as(command.arguments)
            .isEqualTo(command.output);
      }
    }
  }

  /** Later releases may add fields. */
  private static void assertContainsFields(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> assertContainsFields(actual.path(name), value, path + "/" + name));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContainsFields(actual.get(index), expected.get(index), path + "/" + index);
      }
    } else {
      assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }

  private static void assertUserKeepsToken(TestCluster cluster) {
    String token = ClientConfig.read(cluster.getDirectory().path().resolve("alice.json")).token();
    assertThat(ApiCluster.sendRequest(cluster, token, "GET", "/v1/whoami", "").body())
        .contains("alice");
  }

  private static void assertOnlyStoppedStreamHasStopTime(TestCluster cluster) {
    assertThat(cluster.runCli("runs", "list", "--json").requireJson())
        .filteredOn(run -> run.hasNonNull("stop_time"))
        .extracting(run -> run.get("flow_name").asString())
        .containsExactly("stopped");
  }

  private static List<Run> listSnapshotRuns(TestCluster cluster) {
    return cluster
        .getClient()
        .getConnection()
        .call(RunApi.LIST_RUNS, RunApi.ListRunsRequest.ALL.withLimit(100))
        .runs()
        .stream()
        .filter(run -> run.snapshotId() != null)
        .toList();
  }

  /**
   * Compiles each flow's source again. None has a null condition, a correlation or a long session.
   */
  private static void assertResubmissionsKeepIdsAndHashes(
      TestCluster cluster, List<Run> runs, boolean hasLanguageVersion5, boolean isUpgraded) {
    FencelineClient client = cluster.getClient();
    for (Run run : runs) {
      RunApi.RunFlow flow =
          client.getConnection().call(RunApi.GET_FLOW, new RunApi.RunReference(run.runId()));

      var request = RunRequest.builder(flow.flow()).setSnapshotId(run.snapshotId());
      flow.params().forEach(request::setParam);

      Run repeat = client.runFlow(request.setRecompute(true).build());

      boolean hasMean = flow.flow().text().contains("cs_mean");
      assertThat(repeat.flowId().equals(run.flowId()))
          .as(run.flowName())
          .isEqualTo(!hasMean || (hasLanguageVersion5 && !isUpgraded));
      if (hasMean && !hasLanguageVersion5) {
        assertOnlyMeansDiffer(cluster, repeat, run);
      } else {
        assertThat(client.readHashes(repeat.runId())).isEqualTo(client.readHashes(run.runId()));
      }
    }
  }

  /** The {@code cs_mean} of language version 5 is exact, which changes its last bits. */
  private static void assertOnlyMeansDiffer(TestCluster cluster, Run repeat, Run released) {
    List<String[]> actual = readCells(cluster, repeat);
    List<String[]> expected = readCells(cluster, released);
    int meanColumn = List.of(expected.getFirst()).indexOf("sector_return");
    assertThat(meanColumn).isPositive();
    assertThat(actual).hasSameSizeAs(expected).hasSizeGreaterThan(1);
    for (int row = 0; row < expected.size(); row++) {
      String[] cells = actual.get(row);
      String mean = expected.get(row)[meanColumn];
      if (!cells[meanColumn].equals(mean)) {
        assertThat(Double.parseDouble(cells[meanColumn]))
            .isCloseTo(Double.parseDouble(mean), within(1e-15));
        cells[meanColumn] = mean;
      }
      assertThat(cells).isEqualTo(expected.get(row));
    }
  }

  private static List<String[]> readCells(TestCluster cluster, Run run) {
    return cluster
        .runCli("results", "get", run.runId())
        .requireOutput()
        .lines()
        .map(line -> line.split(",", -1))
        .toList();
  }

  private static void assertRepeatedBatchGetsFirstResponse(TestCluster cluster) throws IOException {
    String token = ApiCluster.readConfig(cluster).token();
    String producer = "/v1/datasets/orders/producers/desk/";
    JsonNode session =
        parseJson(
            ApiCluster.sendRequest(
                    cluster,
                    token,
                    "POST",
                    producer + "open",
                    "{\"session_id\": \"fixture\", \"resume\": true}")
                .body());
    String target =
        "%sbatches?fence_token=%s&sequence=%d"
            .formatted(
                producer, session.get("fence_token"), session.get("next_sequence").asLong() - 1);

    String response =
        ApiCluster.sendRequest(cluster, token, "POST", target, readFile(cluster, "batch_body"))
            .body();

    assertContainsFields(
        parseJson(response), parseJson(readFile(cluster, "batch_response")), response);
    assertThat(cluster.getClient().getDataset("orders").rowCount()).isOne();
  }

  private static void continueFeedAndStream(TestCluster cluster) throws IOException {
    FencelineClient client = cluster.getClient();
    String runId = readFile(cluster, "running_stream").strip();
    String rows =
        "symbol,event_time,record_id,price\nNEW,%s,0,7.5\n"
            .formatted(client.getDataset("prices").frontier());
    cluster.runCli("feed", "send", "prices", cluster.writeFile("prices.csv", rows)).requireOutput();

    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(() ->
            assertThat(cluster.runCli("results", "get", runId, "--key", "NEW").requireOutput())
                .endsWith(",NEW,7.5"));
    assertThat(client.stopStream(runId).stoppedBy()).isEqualTo("admin");
    assertThat(cluster.runCli("runs", "show", runId).requireOutput())
        .containsPattern("state +succeeded \\(stopped\\)")
        .containsPattern("stopped by +admin");
    cluster.runCli("runs", "wait", runId).requireOutput();
    var hashes = client.readHashes(runId);
    assertThat(Duration.between(hashes.firstKey(), hashes.lastKey()))
        .isEqualTo(Duration.ofMillis(100).multipliedBy(hashes.size() - 1));
  }

  private static void assertRecomputationsAgree(
      TestCluster cluster, Predicate<String> modeFilter, int expectedFlowCount) {
    Map<String, String> runIdsByFlow = new HashMap<>();
    for (JsonNode run : cluster.runCli("runs", "list", "--json").requireJson()) {
      if (modeFilter.test(run.get("mode").asString())) {
        runIdsByFlow.put(run.get("flow_id").asString(), run.get("run_id").asString());
      }
    }
    assertThat(runIdsByFlow).hasSize(expectedFlowCount);
    runIdsByFlow
        .values()
        .forEach(runId -> cluster.runCli("results", "verify", runId).requireOutput());
  }

  private static List<RecordedCommand> readCommands(TestCluster cluster) throws IOException {
    List<RecordedCommand> commands = new ArrayList<>();
    try (Stream<Path> files = Files.list(cluster.getDirectory().path().resolve("expected"))) {
      for (Path file : files.sorted().toList()) {
        String[] parts = Files.readString(file).split("\n", 2);
        commands.add(new RecordedCommand(parts[0], parts[1].strip()));
      }
    }
    assertThat(commands).isNotEmpty();
    return commands;
  }

  private static String readFile(TestCluster cluster, String name) throws IOException {
    return Files.readString(cluster.getDirectory().path().resolve(name));
  }

  private static JsonNode parseJson(String text) {
    return Codec.getJsonMapper().readTree(text);
  }

  /** A command line, and what the release printed for it. */
  private record RecordedCommand(String arguments, String output) {
    boolean printsJson() {
      return arguments.endsWith("--json");
    }

    CliResult run(TestCluster cluster) {
      return cluster.runCli((Object[]) arguments.split(" "));
    }
  }
}
