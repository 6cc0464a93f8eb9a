package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static io.fenceline.testing.api.ApiCluster.runCliAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@code --private} takes effect or fails, and no status of a run quotes a private dataset. */
class PrivacyIT {
  private static final String HEADER = "symbol,event_time,known_time,amount\n";
  private static final String ROW = "%s,2024-01-0%dT12:00Z,2024-01-0%2$dT12:00Z,%d\n";

  @AutoClose private static TestCluster cluster;
  private static Path alice;
  private static Path carol;

  @BeforeAll
  static void startCluster() {
    cluster = ApiCluster.createSmallCluster().start();
    alice = ApiCluster.addUser(cluster, "alice", "analyst,producer");
    carol = ApiCluster.addUser(cluster, "carol", "reader");
  }

  @Test
  void importWithoutRowsMakesADatasetPrivateOrFails() {
    Path empty = cluster.writeFile("empty.csv", HEADER);

    assertFailure(
        runCliAs(alice, "import", "positions", empty, "--private"),
        2,
        "--private cannot take effect");
    Path rows = cluster.writeFile("rows.csv", HEADER + ROW.formatted("A", 2, 1));
    runCliAs(alice, "import", "positions", rows).requireOutput();
    runCliAs(alice, "import", "positions", empty, "--private").requireOutput();
    assertIsPrivate("positions");
  }

  @Test
  void feedWithoutRowsMakesADatasetPrivate() {
    Path empty = cluster.writeFile("ticks.csv", "symbol,event_time,price\n");

    runCliAs(alice, "feed", "send", "quiet", empty, "--private").requireOutput();

    assertIsPrivate("quiet");
    runCliAs(
            alice,
            "import",
            "history",
            cluster.writeFile("rows.csv", HEADER + ROW.formatted("A", 2, 1)))
        .requireOutput();
    runCliAs(alice, "feed", "send", "history", empty, "--private").requireOutput();
    assertIsPrivate("history");
    assertThat(cluster.getClient().getDataset("history").isLive()).isFalse();
  }

  @Test
  void repeatOfASealedModelMakesItPrivate() {
    Path model =
        Path.of("../flow/src/test/resources/models/xgboost_logistic.json").toAbsolutePath();
    runCliAs(alice, "model", "add", "alpha", model, "--known-time=2024-01-01", "--missing=NaN")
        .requireOutput();
    runCliAs(alice, "snapshot", "seal", "alpha").requireOutput();

    runCliAs(
            alice,
            "model",
            "add",
            "alpha",
            model,
            "--known-time=2024-01-01",
            "--missing=NaN",
            "--private")
        .requireOutput();

    assertIsPrivate("alpha");
  }

  @Test
  void renewalOfAProducerKeepsADatasetPublic() {
    String path = "/v1/datasets/renewed/producers/feed/open";
    String body = "{\"session_id\": \"a\", \"is_private\": true, \"resume\": %s}";
    assertThat(sendRequest(alice, "POST", path, body.formatted(false))).contains("fence_token");
    runCliAs(alice, "dataset", "update", "renewed", "--no-private").requireOutput();

    assertThat(sendRequest(alice, "POST", path, body.formatted(true))).contains("fence_token");

    runCliAs(carol, "dataset", "show", "renewed").requireOutput();
  }

  @Test
  void onlyReadersSeeTheErrorOfARun() {
    Path rows =
        cluster.writeFile(
            "orders.csv",
            HEADER + ROW.formatted("TARGET", 2, 1704196800000000123L) + ROW.formatted("B", 4, 7));
    runCliAs(alice, "import", "orders", rows, "--private").requireOutput();
    runCliAs(alice, "snapshot", "seal", "orders").requireOutput();
    var client = new FencelineClient(ClientConfig.read(alice));
    String runId =
        client
            .submitRun(
                RunRequest.builder("input orders\nbar 1d\noutput x = last(orders.amount)").build())
            .runId();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.getRun(runId).state() == Run.State.FAILED);
    List<String> paths =
        List.of("/v1/runs", "/v1/runs/" + runId, "/v1/runs/" + runId + "/attempts");

    for (String path : paths) {
      assertThat(sendRequest(alice, "GET", path, "")).contains("TARGET");
      assertThat(sendRequest(carol, "GET", path, "")).contains("failed").doesNotContain("TARGET");
    }
    runCliAs(alice, "dataset", "grant", "orders", "carol", "--read").requireOutput();
    paths.forEach(path -> assertThat(sendRequest(carol, "GET", path, "")).contains("TARGET"));
  }

  private static void assertIsPrivate(String dataset) {
    assertFailure(runCliAs(carol, "dataset", "show", dataset), 1, "PERMISSION_DENIED");
  }

  private static String sendRequest(Path user, String method, String path, String body) {
    return ApiCluster.sendRequest(cluster, ClientConfig.read(user).token(), method, path, body)
        .body();
  }
}
