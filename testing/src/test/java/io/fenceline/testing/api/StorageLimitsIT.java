package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static io.fenceline.testing.api.ApiCluster.runCliAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** The last test fills the only store, which holds 20 MB. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StorageLimitsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String HEADER = "symbol,event_time,known_time,record_id,price\n";

  @AutoClose private static TestCluster cluster;
  private static int fileCount;

  @BeforeAll
  static void importWideDataset() {
    cluster = startCluster();

    for (int part = 0; part < 10; part++) {
      cluster.runCli("import", "wide", writeRows(100 * part, 100)).requireOutput();
    }

    cluster.runCli("snapshot", "seal", "wide", "--frontier=2024-02-01").requireOutput();
  }

  @Test
  void estimatesTheKeysOfSeparateImports() {
    JsonNode summary =
        cluster
            .runCli("flow", "check", writeFlow("wide", "last(wide.price)"), "--json")
            .requireJson();

    assertThat(summary.get("estimated_key_count").asInt()).isBetween(730, 1_270);
  }

  @Test
  void refusesARunThatDoesNotFitUntilAShortOneMeasuresIt() {
    Path flow = writeFlow("wide", "last(wide.price)");

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readMetrics()).contains("node_free_bytes"));
    assertFailure(
        cluster.runCli("run", flow), 2, "LIMIT_EXCEEDED", "estimated 3", "have room for 1");
    cluster.runCli("run", flow, "--from=2024-01-05", "--to=2024-01-06").requireOutput();
    cluster.runCli("run", flow).requireOutput();
  }

  @Test
  void countsAndLimitsAUsersBytes() {
    Path user = ApiCluster.addUser(cluster, "quentin", "analyst", "--max-stored-bytes=100kB");
    runCliAs(user, "import", "small", writeRows(0, 10)).requireOutput();
    runCliAs(user, "snapshot", "seal", "--frontier=2024-02-01").requireOutput();
    Path flow = writeFlow("small", "latest(small.price, 40d)");
    runCliAs(user, "run", flow, "--to=2024-01-01T01:00Z").requireOutput();

    JsonNode usage = runCliAs(user, "user", "usage", "--json").requireJson();

    assertThat(usage.findValuesAsString("name")).containsExactly("quentin");
    assertThat(usage.get(0).get("dataset_bytes").asLong()).isBetween(80L, 5_000L);
    assertThat(usage.get(0).get("result_bytes").asLong()).isBetween(80L, 50_000L);
    assertFailure(runCliAs(user, "run", flow), 1, "QUOTA_EXCEEDED", "max_stored_bytes=100000");
    assertFailure(
        runCliAs(user, "import", "small", writeRows(10, 20_000), "--backfill"),
        1,
        "QUOTA_EXCEEDED");
    assertThat(cluster.getClient().getDataset("small").rowCount()).isEqualTo(10);
  }

  /** The trial's windows are empty, so the estimate admits the sweep. */
  @Test
  void chargesEachCommitToTheQuota() {
    Path user = ApiCluster.addUser(cluster, "ursula", "analyst", "--max-stored-bytes=100kB");
    runCliAs(user, "import", "few", writeRows(0, 10)).requireOutput();
    runCliAs(user, "snapshot", "seal", "few", "--frontier=2024-02-01").requireOutput();
    String outputs =
        IntStream.range(0, 20)
            .mapToObj(index ->
                "output x%d = sqrt(latest(few.price, 40d) + n * bar_index() + %1$d)\n"
                    .formatted(index))
            .collect(Collectors.joining());
    Path flow =
        cluster.writeFile("few.flow", "flow few\ninput few\nparam n = 1\nbar 1d\n" + outputs);
    runCliAs(user, "run", flow, "--sweep=n=1:8:1", "--from=2023-12-20", "--to=2023-12-25")
        .requireOutput();

    assertFailure(
        runCliAs(user, "run", flow, "--sweep=n=1:8:1"),
        1,
        "LIMIT_EXCEEDED",
        "max_stored_bytes=100000");

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            runCliAs(user, "runs", "list", "--owner=ursula", "--state=running", "--json")
                .requireJson()
                .isEmpty());
    assertThat(
            runCliAs(user, "user", "usage", "--json")
                .requireJson()
                .get(0)
                .get("result_bytes")
                .asLong())
        .isBetween(40_000L, 100_000L);
    String failedId =
        runCliAs(user, "runs", "list", "--owner=ursula", "--state=failed", "--json")
            .requireJson()
            .get(0)
            .get("run_id")
            .asString();
    cluster.runCli("user", "update", "ursula", "--max-stored-bytes=1MB").requireOutput();
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> {
          runCliAs(user, "runs", "retry", failedId).requireOutput();
          return runCliAs(user, "runs", "wait", failedId).requireOutput() != null;
        });
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void keepsFeedsAndStreamsRunningWhileBulkWritesAreRefused() throws IOException {
    // While a store copies a pack to reclaim the other tests' garbage, it briefly has less room.
    cluster.close();
    cluster = startCluster();
    cluster.runCli("feed", "send", "ticks", writeRows(0, 1)).requireOutput();
    Path flow =
        cluster.writeFile(
            "live.flow", "flow live\ninput ticks\nbar 1s\noutput n = count(ticks.price)");
    String runId = cluster.runCli("live", "start", flow).requireOutput();
    var client = new FencelineClient(ApiCluster.readConfig(cluster), Duration.ZERO);

    assertThatThrownBy(
            () -> {
              for (int part = 0; part < 1_000; part++) {
                client.importFiles(
                    ImportRequest.of("filler" + part), List.of(writeRows(0, 20_000)));
              }
            })
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);

    cluster.runCli("feed", "send", "ticks", writeRows(0, 70_000)).requireOutput();
    long windowCount = client.getRun(runId).publishedWindowCount();
    await()
        .atMost(TIMEOUT)
        .until(() -> client.getRun(runId).publishedWindowCount() > windowCount + 1);
    assertThat(client.getClusterStatus().warnings())
        .anyMatch(warning -> warning.matches("Store store-1 has only .* batch runs may use 0 B.*"));
    assertThat(readMetrics())
        .contains(
            "fenceline_usable_bytes{priority=\"bulk\"} 0.0\n",
            "fenceline_stream_failed{flow=\"live\",owner=\"admin\",run=\"%s\"} 0.0\n"
                .formatted(runId));
    assertThat(readMetrics()).contains(listAlertedMetrics());
    assertThat(readMetrics())
        .containsPattern("fenceline_live_window_seconds_count.*phase=\"fsync\"")
        .containsPattern("fenceline_feed_batch_seconds_count.*phase=\"commit\"")
        .contains(
            "fenceline_node_commit_within_25_ms_total{", "fenceline_node_commit_calls_total{");

    // The retries outlast the producer's lease.
    var retryingClient =
        new FencelineClient(ApiCluster.readConfig(cluster), Duration.ofSeconds(11));
    assertThatThrownBy(
            () -> {
              try (FeedProducer producer = retryingClient.openProducer("ticks", "filler")) {
                producer.appendBatch(createBatch(300_000));
              }
            })
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);
  }

  private static TestCluster startCluster() {
    return ApiCluster.createSmallCluster()
        .withoutFaults()
        .extraOptions(node ->
            new ExtraOptions(
                List.of(),
                node.role() == NodeRole.STORE ? List.of("--capacity-bytes=20000000") : List.of()))
        .start();
  }

  private static List<String> listAlertedMetrics() throws IOException {
    return Pattern.compile("fenceline_[a-z_]+")
        .matcher(Files.readString(Path.of("../examples/prometheus/alerts.yml")))
        .results()
        // This cluster has no TLS, so this metric has no samples.
        .filter(name -> !name.group().equals("fenceline_node_" + TlsFiles.EXPIRY_METRIC))
        .map(name -> "# TYPE " + name.group() + " ")
        .toList();
  }

  private static String readMetrics() {
    return ApiCluster.sendRequest(
            cluster, ApiCluster.readConfig(cluster).token(), "GET", "/v1/metrics", "")
        .body();
  }

  private static RecordBatch createBatch(int rowCount) {
    var random = new SplittableRandom(1);
    var batch = new RecordBatchBuilder(Schema.of(new Schema.Column("price", ColumnType.FLOAT64)));
    for (int row = 0; row < rowCount; row++) {
      batch
          .addRow("A", 1_704_067_200 * Times.SECOND + row, row, 0, false)
          .setDouble(0, random.nextDouble());
    }
    return batch.build();
  }

  private static Path writeRows(int firstKey, int keyCount) {
    var random = new SplittableRandom(fileCount);
    return cluster.writeFile(
        "rows-" + fileCount++ + ".csv",
        IntStream.range(firstKey, firstKey + keyCount)
            .mapToObj(key ->
                "K" + key + ",2024-01-01T00:00Z,2024-01-01T00:00Z,0," + random.nextDouble() + "\n")
            .collect(Collectors.joining("", HEADER, "")));
  }

  private static Path writeFlow(String dataset, String output) {
    return cluster.writeFile(
        dataset + ".flow",
        "flow %1$s\ninput %1$s\nbar 1m\noutput price = %2$s".formatted(dataset, output));
  }
}
