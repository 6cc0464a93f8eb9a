package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static io.fenceline.testing.api.ApiCluster.runCliAs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests whose effects need more access than their routes. */
@Timeout(180)
class IndirectAccessIT {
  private static final String HEADER = "symbol,event_time,known_time,record_id,price\n";

  @AutoClose private static TestCluster cluster;
  private static Path alice;
  private static Path bob;

  @BeforeAll
  static void startCluster() {
    cluster = ApiCluster.createSmallCluster().withoutFaults().start();
    alice = ApiCluster.addUser(cluster, "alice", "analyst,producer");
    bob = ApiCluster.addUser(cluster, "bob", "analyst");
    cluster.runCli("feed", "send", "ticks", writeRows(1)).requireOutput();
  }

  @Test
  void readerStartsAStreamOnlyOverADatasetThatAWriterHasOpened() {
    runCliAs(alice, "import", "held", writeRows(1)).requireOutput();
    Path flow = writeLiveFlow("held");

    assertFailure(
        runCliAs(bob, "live", "start", flow), 1, "PERMISSION_DENIED", "dataset open held");
    assertThat(cluster.getClient().getDataset("held").frontier()).isNull();
    runCliAs(alice, "live", "start", flow).requireOutput();
    runCliAs(bob, "live", "start", flow).requireOutput();
    assertThat(runCliAs(alice, "audit", "held", "--action=open").requireOutput())
        .contains("alice")
        .doesNotContain("bob");

    assertFailure(
        runCliAs(bob, "dataset", "close", "held", "--stop-streams"), 1, "PERMISSION_DENIED");
    runCliAs(alice, "dataset", "close", "held", "--stop-streams").requireOutput();
    assertThat(runCliAs(alice, "audit", "held", "--action=close").requireOutput())
        .contains("alice");
    assertFailure(runCliAs(bob, "live", "start", flow), 1, "PERMISSION_DENIED");
    runCliAs(alice, "live", "start", flow).requireOutput();
    runCliAs(alice, "dataset", "revert", "held", "--to=empty", "--stop-streams").requireOutput();
    runCliAs(alice, "import", "held", writeRows(2)).requireOutput();
    assertFailure(runCliAs(bob, "live", "start", flow), 1, "PERMISSION_DENIED");
  }

  @Test
  void analystClosesTheDatasetThatAnOwnStreamOpened() {
    runCliAs(bob, "import", "streamed", writeRows(1)).requireOutput();
    runCliAs(bob, "live", "start", writeLiveFlow("streamed")).requireOutput();

    runCliAs(bob, "dataset", "close", "streamed", "--stop-streams").requireOutput();

    assertThat(cluster.getClient().getDataset("streamed").isLive()).isFalse();
  }

  @Test
  void ownerSeesWhoClosedTheDataset() {
    runCliAs(alice, "import", "closed", writeRows(1)).requireOutput();
    runCliAs(alice, "dataset", "open", "closed").requireOutput();

    cluster.runCli("dataset", "close", "closed").requireOutput();

    assertThat(runCliAs(alice, "audit", "closed", "--action=close").requireOutput())
        .contains("admin");
  }

  @Test
  void retryOfAStoppedStreamMovesNoFrontier() {
    runCliAs(alice, "import", "stopped", writeRows(1)).requireOutput();
    String runId = runCliAs(alice, "live", "start", writeLiveFlow("stopped")).requireOutput();
    FencelineClient client = cluster.getClient();
    client.stopStream(runId);
    var expected = client.closeDataset("stopped", false);

    assertThat(client.retryRun(runId).state()).isEqualTo(Run.State.SUCCEEDED);
    assertFailure(runCliAs(alice, "runs", "retry", runId), 1, "live start --from");
    assertThat(client.getDataset("stopped")).isEqualTo(expected);
  }

  @Test
  void verificationOfAStreamSealsNothing() {
    runCliAs(alice, "import", "verified", writeRows(1)).requireOutput();
    runCliAs(alice, "snapshot", "seal", "verified").requireOutput();
    runCliAs(alice, "snapshot", "seal", "verified", "--frontier=2024-02-01").requireOutput();
    String runId = runCliAs(alice, "live", "start", writeLiveFlow("verified")).requireOutput();
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> cluster.getClient().getRun(runId).publishedWindowCount() > 0);
    String expected = cluster.runCli("snapshot", "list").requireOutput();

    runCliAs(bob, "results", "verify", runId).requireOutput();

    assertThat(cluster.runCli("snapshot", "list").requireOutput()).isEqualTo(expected);
    assertThat(expected.lines().filter(line -> line.contains("verified"))).hasSize(2);
    cluster.getClient().stopStream(runId);
  }

  @Test
  void refusesARetryAfterARevocation() {
    runCliAs(alice, "import", "retried", writeRows(1)).requireOutput();
    runCliAs(alice, "dataset", "open", "retried").requireOutput();
    String runId = runCliAs(bob, "live", "start", writeLiveFlow("retried")).requireOutput();
    runCliAs(bob, "runs", "cancel", runId).requireOutput();
    runCliAs(alice, "dataset", "update", "retried", "--private").requireOutput();

    assertFailure(runCliAs(bob, "runs", "retry", runId), 1, "PERMISSION_DENIED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/subscription"})
  void revocationEndsTheResponseOfASlowReader(String pathSuffix) throws IOException {
    String name = "slow" + pathSuffix.length();
    runCliAs(alice, "import", name, writeRows(2_000)).requireOutput();
    runCliAs(alice, "snapshot", "seal", name, "--frontier=2024-01-02").requireOutput();
    Path flow =
        cluster.writeFile(
            "slow.flow",
            "input %1$s\nbar 1m\noutput x = latest(%1$s.price, 2d) / 7".formatted(name));
    String runId = runCliAs(alice, "run", flow).requireOutput();
    ClientConfig config = ClientConfig.read(bob);
    URI gateway = URI.create(config.gateways().getFirst());

    try (var socket = new Socket()) {
      socket.setReceiveBufferSize(64 << 10);
      socket.connect(new InetSocketAddress(gateway.getHost(), gateway.getPort()));
      socket
          .getOutputStream()
          .write(
              "GET /v1/results/%s%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n"
                  .formatted(runId, pathSuffix, config.token())
                  .getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 200");
      runCliAs(alice, "dataset", "update", name, "--private").requireOutput();
      // The documented delay of a revocation.
      Futures.sleep(Duration.ofSeconds(3));

      String remainder = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(remainder.indexOf("2024-01-01T23:")).isNegative();
    }
  }

  @Test
  void smallModelCountsTowardTheQuota() {
    Path user = ApiCluster.addUser(cluster, "quentin", "analyst", "--max-stored-bytes=10");
    Path model =
        cluster.writeFile(
            "model.txt",
            "tree\nnum_class=1\nmax_feature_idx=0\nobjective=regression\nTree=0\nsplit_feature=0\nthreshold=1.5\ndecision_type=2\nleft_child=-1\nright_child=-2\nleaf_value=0 1\n\nend of trees\n");

    assertFailure(
        runCliAs(user, "model", "add", "small", model, "--known-time=2024-01-01"),
        1,
        "QUOTA_EXCEEDED");
    runCliAs(alice, "model", "add", "small", model, "--known-time=2024-01-01").requireOutput();
  }

  @Test
  void chainFailsIfItsUpstreamExceedsTheQuota() {
    Path user = ApiCluster.addUser(cluster, "carol", "analyst", "--max-stored-bytes=100kB");
    cluster.runCli("import", "wide", writeRows(2_000)).requireOutput();
    cluster.runCli("snapshot", "seal", "wide", "--frontier=2024-03-01").requireOutput();
    Path upstream =
        cluster.writeFile(
            "upstream.flow",
            "flow features\ninput wide\nbar 1d\noutput x = latest(wide.price, 90d)");
    cluster.runCli("run", upstream, "--to=2024-01-01").requireOutput();
    var client = new FencelineClient(ClientConfig.read(user));
    String runId =
        client
            .submitRun(
                RunRequest.builder(
                        "input \"admin:features@1\" as f\nbar 1d\noutput y = cs_mean(last(f.x))")
                    .build())
            .runId();

    await().atMost(Duration.ofSeconds(30)).until(() -> client.getRun(runId).error() != null);
    assertThat(client.getRun(runId).error().message()).contains("max_stored_bytes");
  }

  @Test
  void streamOverItsQuotaGetsAReplacementUpstream() {
    var client =
        new FencelineClient(
            ClientConfig.read(
                ApiCluster.addUser(cluster, "dave", "analyst", "--max-stored-bytes=300")));
    String upstreamId =
        cluster
            .runCli(
                "live",
                "start",
                cluster.writeFile(
                    "quotes.flow",
                    "flow quotes\ninput ticks\nbar 1s\noutput x = latest(ticks.price, 9000d)"))
            .requireOutput();
    String runId =
        client
            .submitRun(
                RunRequest.builder("input \"admin:quotes@1\" as q\nbar 1s\noutput y = last(q.x)")
                    .setMode(Run.Mode.LIVE)
                    .build())
            .runId();
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> client.listUsage().getFirst().resultBytes() > 300);

    cluster.getClient().stopStream(upstreamId);
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> cluster.getClient().getRun(upstreamId).state() == Run.State.SUCCEEDED);
    long upstreamWindowCount = cluster.getClient().getRun(upstreamId).publishedWindowCount();

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> client.getRun(runId).publishedWindowCount() > upstreamWindowCount + 2);
    client.stopStream(runId);
  }

  @Test
  void newUserInheritsNothingFromARemovedOne() {
    runCliAs(
            ApiCluster.addUser(cluster, "erin", "analyst"),
            "import",
            "owned",
            writeRows(1),
            "--private")
        .requireOutput();
    runCliAs(alice, "import", "granted", writeRows(1), "--private").requireOutput();
    runCliAs(alice, "dataset", "grant", "granted", "erin", "--read").requireOutput();
    cluster.runCli("user", "remove", "erin").requireOutput();

    assertFailure(cluster.runCli("user", "add", "erin", "--role=reader"), 2, "[granted, owned]");
    cluster.runCli("dataset", "update", "owned", "--owner=alice").requireOutput();
    runCliAs(alice, "dataset", "revoke", "granted", "erin").requireOutput();
    Path user = ApiCluster.addUser(cluster, "erin", "analyst");
    assertFailure(runCliAs(user, "dataset", "show", "owned"), 1, "PERMISSION_DENIED");

    String runId =
        runCliAs(
                user,
                "live",
                "start",
                cluster.writeFile("own.flow", "input ticks\nbar 1s\noutput x = last(ticks.price)"))
            .requireOutput();
    cluster.getClient().stopStream(runId);
    cluster.runCli("user", "remove", "erin").requireOutput();
    assertFailure(cluster.runCli("user", "add", "erin", "--role=analyst"), 2, "owns runs");
  }

  @Test
  void newUserReadsNeitherAuditEntriesNorGrantsOfARemovedOne() {
    Path removedUser = ApiCluster.addUser(cluster, "grace", "analyst");
    runCliAs(removedUser, "import", "deals", writeRows(1), "--private").requireOutput();
    runCliAs(removedUser, "dataset", "grant", "deals", "bob", "--read").requireOutput();
    runCliAs(removedUser, "dataset", "update", "deals", "--owner=alice").requireOutput();
    String transferTime =
        cluster.runCli("audit", "deals", "--json").requireJson().findValue("time").asString();
    cluster.runCli("user", "remove", "grace").requireOutput();
    Path user = ApiCluster.addUser(cluster, "grace", "analyst");
    runCliAs(user, "import", "drafts", writeRows(1)).requireOutput();

    assertThat(runCliAs(user, "audit").requireOutput()).contains("drafts").doesNotContain("deals");
    String token = ClientConfig.read(user).token();
    assertThat(
            ApiCluster.sendRequest(cluster, token, "GET", "/v1/audit?before=" + transferTime, "")
                .body())
        .isEqualTo("{\"changes\":[]}");
    assertThat(runCliAs(user, "dataset", "update", "deals", "--owner=alice").stdout())
        .doesNotContain("bob");
  }

  @Test
  void newUserCannotRepeatTheTransferOfARemovedOne() {
    Path removedUser = ApiCluster.addUser(cluster, "ivan", "analyst");
    runCliAs(removedUser, "import", "bids", writeRows(1), "--private").requireOutput();
    runCliAs(removedUser, "dataset", "update", "bids", "--owner=alice").requireOutput();
    runCliAs(removedUser, "dataset", "update", "bids", "--owner=alice").requireOutput();
    cluster.runCli("user", "remove", "ivan").requireOutput();
    Path stranger = ApiCluster.addUser(cluster, "judy", "analyst");
    String expected = runCliAs(stranger, "dataset", "update", "bids", "--owner=alice").stderr();

    Path user = ApiCluster.addUser(cluster, "ivan", "analyst");

    assertThat(runCliAs(user, "dataset", "update", "bids", "--owner=alice").stderr())
        .contains("PERMISSION_DENIED")
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "removed, analyst, user remove removed, 401",
    "replaced, analyst, user token replaced, 401",
    "demoted, analyst, user update demoted --role=reader, 403",
    "former_admin, admin, user update former_admin --role=analyst, 403"
  })
  void revocationRefusesAnImportInProgress(
      String name, String role, String command, int expectedStatus) throws IOException {
    String response =
        sendAroundRevocation(
            ApiCluster.addUser(cluster, name, role),
            "/v1/datasets/%s/import".formatted(name),
            Files.readString(writeRows(1)),
            command);

    assertThat(response).startsWith("HTTP/1.1 " + expectedStatus);
    assertFailure(cluster.runCli("dataset", "show", name), 2, "NOT_FOUND");
  }

  @Test
  void revocationRefusesAJsonRequestInProgress() throws IOException {
    String response =
        sendAroundRevocation(
            ApiCluster.addUser(cluster, "heidi", "admin"),
            "/v1/users",
            "{\"name\": \"ivan\", \"roles\": [\"admin\"]}",
            "user remove heidi");

    assertThat(response).startsWith("HTTP/1.1 401");
  }

  /**
   * Runs {@code command} between a request's authentication and its body. Returns the status line.
   */
  private static String sendAroundRevocation(Path user, String path, String body, String command)
      throws IOException {
    ClientConfig config = ClientConfig.read(user);
    URI gateway = URI.create(config.gateways().getFirst());
    try (var socket = new Socket(gateway.getHost(), gateway.getPort());
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
      String head =
          "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
              .formatted(path, config.token(), body.length());
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(reader.readLine()).startsWith("HTTP/1.1 100");
      assertThat(reader.readLine()).isEmpty();
      cluster.runCli((Object[]) command.split(" ", -1)).requireOutput();
      // A revocation takes effect within 2 seconds.
      Futures.sleep(Duration.ofMillis(2_100));
      socket.getOutputStream().write(body.getBytes(UTF_8));
      return reader.readLine();
    }
  }

  @Test
  void batchWithAnUnissuedTokenReachesNoStore() {
    String token = ClientConfig.read(alice).token();
    String path = "/v1/datasets/forged/producers/feed/";
    ApiCluster.sendRequest(
        cluster,
        token,
        "POST",
        path + "open",
        "{\"session_id\": \"a\", \"repeats\": \"revisions\"}");
    NodeProcess store = cluster.getNode("store-1");
    long byteCount = cluster.readMetric(store, "stored_bytes");
    var random = new Random(1);
    String rows =
        IntStream.range(0, 200_000)
            .mapToObj(key -> "K%d,2024-01-01T00:00Z,%s\n".formatted(key, random.nextDouble()))
            .collect(Collectors.joining("", "symbol,event_time,price\n", ""));

    assertThat(
            ApiCluster.sendRequest(
                    cluster,
                    token,
                    "POST",
                    path + "batches?fence_token=1000000000000&sequence=0",
                    rows)
                .body())
        .contains("STALE_FENCE_TOKEN");
    await()
        .during(Duration.ofSeconds(2))
        .until(() -> cluster.readMetric(store, "stored_bytes") < byteCount + 1_500_000);
  }

  private static Path writeRows(int keyCount) {
    return cluster.writeFile(
        "rows.csv",
        IntStream.range(0, keyCount)
            .mapToObj("K%d,2024-01-01T00:00Z,2024-01-01T00:00Z,0,1\n"::formatted)
            .collect(Collectors.joining("", HEADER, "")));
  }

  private static Path writeLiveFlow(String dataset) {
    return cluster.writeFile(
        dataset + ".flow",
        "input ticks\ninput %1$s\nbar 1s\noutput x = last(ticks.price) - last(%1$s.price)"
            .formatted(dataset));
  }
}
