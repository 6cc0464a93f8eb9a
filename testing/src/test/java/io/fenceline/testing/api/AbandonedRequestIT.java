package io.fenceline.testing.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.cluster.NodeApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.agent.NodeConditions;
import io.fenceline.testing.faults.agent.NodeConditions.Breakpoint;
import io.fenceline.testing.faults.agent.Step;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AbandonedRequestIT {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        ApiCluster.createSmallCluster().gateways(1).withFaultAgent(NodeConditions.HEALTHY).start();
  }

  @Test
  void ignoresRequestsWhoseClientDisconnectedDuringAPause() throws IOException {
    importDay("paused", 1);
    var expected = cluster.getClient().getDataset("paused");

    sendAbandonedRequest("/v1/snapshots", "{\"datasets\": [\"paused\"]}");
    sendAbandonedRequest("/v1/datasets/paused/access", "{\"is_private\": true}");
    sendAbandonedRequest("/v1/datasets/paused/open", "{}");
    sendAbandonedRequest("/v1/datasets/paused/import", createRows(2));

    assertThat(cluster.getClient().getDataset("paused")).isEqualTo(expected);
  }

  @Test
  void refusesAnImportThatALaterRevertOvertookInsideItsHandler() throws IOException {
    importDay("delayed", 1);
    String rows = createRows(2);
    try (Socket socket = sendHeaders("/v1/datasets/delayed/import", rows)) {
      socket.getOutputStream().write(rows.substring(0, 1).getBytes(UTF_8));
      await().until(() -> cluster.runCli("audit", "delayed", "--json").requireJson().size() == 2);
      // Exceeds the interval within which requests count as concurrent.
      Futures.sleep(Duration.ofSeconds(5));
      cluster.runCli("dataset", "revert", "delayed", "--to=empty").requireOutput();
      socket.getOutputStream().write(rows.substring(1).getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("a later request has changed");
    }
    assertThat(cluster.getClient().getDataset("delayed").rowCount()).isZero();
  }

  @Test
  void delayedImportDoesNotHideALaterCorrection() throws IOException {
    String target = "/v1/datasets/corrected/import?repeats=revisions&ties=last";
    String correction = createRows(1).replace(",1\n", ",2\n");

    assertOvertaken(target, createRows(1), () -> sendPost(target, correction));

    assertThat(cluster.getClient().getDataset("corrected").rowCount()).isEqualTo(1);
    assertThat(sendPost(target, createRows(1)).statusCode()).isEqualTo(200);
  }

  @Test
  void delayedImportDoesNotRestoreAReplacedSpecification() throws IOException {
    String target = "/v1/datasets/vendor/import?spec=a&options=%%7B%%22timezone%%22:%%22%s%%22%%7D";
    assertThat(sendPost(target.formatted("UTC"), createRows(1)).statusCode()).isEqualTo(200);

    assertOvertaken(
        target.formatted("UTC"),
        createRows(1),
        () -> sendPost(target.formatted("Asia/Tokyo"), createRows(2)));

    assertThat(cluster.getClient().listSpecs("vendor").getFirst().flags()).contains("Asia/Tokyo");
  }

  @Test
  void delayedModelDoesNotReplaceALaterVersion() throws IOException {
    String target = "/v1/models/ranker?known_time=2024-02-01";

    assertOvertaken(target, createModel(999), () -> sendPost(target, createModel(2)));

    assertThat(cluster.getClient().getDataset("ranker").rowCount()).isEqualTo(1);
  }

  private static String createModel(int score) {
    return """
    tree
    version=v4
    num_class=1
    max_feature_idx=0
    objective=regression

    Tree=0
    num_leaves=1
    split_feature=
    threshold=
    decision_type=
    left_child=
    right_child=
    leaf_value=%d

    end of trees
    """
        .formatted(score);
  }

  @Test
  void datesARequestFromItsArrivalAndNotFromItsAuditEntry() throws IOException {
    importDay("late", 1);
    String body = "{\"datasets\": [\"late\"]}";
    // The body delays the audit entry, as a partition from the catalog would.
    try (Socket socket = sendHeaders("/v1/snapshots", body)) {
      Futures.sleep(Duration.ofSeconds(5));
      importDay("late", 2);
      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("a later request has changed");
    }
    assertThat(cluster.getClient().getDataset("late").frontier()).isNull();
  }

  @Test
  void delayedStreamDoesNotHoldADatasetThatWasRevertedSince() throws IOException {
    importDay("ticks", 1);
    cluster.getClient().openDataset("ticks");
    importDay("held", 1);
    String snapshotId = cluster.runCli("snapshot", "seal", "held").requireOutput();
    String text =
        "input ticks\ninput held\nbar 1s\noutput x = last(ticks.price) - last(held.price)";
    String body = Codec.toJson(RunRequest.builder(text).setMode(Run.Mode.LIVE).build());
    try (Socket socket = sendHeaders("/v1/runs", body)) {
      Futures.sleep(Duration.ofSeconds(5));
      cluster.runCli("dataset", "revert", "held", "--to", snapshotId).requireOutput();
      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("a later request has changed");
    }
    assertThat(cluster.getClient().getDataset("held").frontier()).isEqualTo("2024-01-01T00:00:00Z");
  }

  @Test
  void startsNoRunWhoseClientDisconnectedWhileTheCatalogWasUnreachable() throws IOException {
    importDay("planned", 1);
    cluster.runCli("snapshot", "seal", "planned").requireOutput();
    String text = "flow abandoned\ninput planned\nbar 1d\noutput x = last(planned.price)";
    String body = Codec.toJson(RunRequest.builder(text).build());
    NodeProcess coordinator = cluster.getNode("coordinator-1");
    NodeProcess gateway = cluster.getNode("gateway-1");
    long requestCount = cluster.readMetric(gateway, "http_requests_total");

    coordinator.pause();
    try (Socket socket = sendHeaders("/v1/runs", body)) {
      socket.getOutputStream().write(body.getBytes(UTF_8));
      await().until(() -> cluster.readMetric(gateway, "http_requests_total") > requestCount);
      // Lets the request pass the connection check at its start.
      Futures.sleep(Duration.ofSeconds(1));
      socket.shutdownOutput();
      coordinator.resume();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("UNAVAILABLE");
    }
    assertThat(cluster.runCli("runs", "list").requireOutput()).doesNotContain("abandoned");
  }

  @Test
  void startsNoStreamWhoseClientDisconnectedDuringItsAdmission() throws IOException {
    importDay("admitted", 1);
    cluster.getClient().openDataset("admitted");
    String text = "flow orphaned\ninput admitted\nbar 1s\noutput x = last(admitted.price)";
    String body = Codec.toJson(RunRequest.builder(text).setMode(Run.Mode.LIVE).build());
    NodeProcess gateway = cluster.getNode("gateway-1");
    Path marker = cluster.getAgentControl().createTemporaryPath();
    var breakpoint = new Breakpoint(Step.RUN_ADMISSION, false, false, marker.toString());
    cluster
        .getAgentControl()
        .setConditions(
            gateway.getNodeId(),
            new NodeConditions(0, NodeConditions.Disk.HEALTHY, breakpoint, false));
    // A new process has read its conditions.
    cluster.restartNode(gateway);

    try (Socket socket = sendHeaders("/v1/runs", body)) {
      socket.getOutputStream().write(body.getBytes(UTF_8));
      await().until(() -> isStopped(gateway));
      socket.shutdownOutput();
      gateway.resume();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("UNAVAILABLE");
    }
    assertThat(cluster.runCli("runs", "list").requireOutput()).doesNotContain("orphaned");
  }

  private static boolean isStopped(NodeProcess node) throws IOException {
    String pid = Long.toString(node.findProcess().orElseThrow().pid());
    Process command = new ProcessBuilder("ps", "-o", "stat=", "-p", pid).start();
    return new String(command.getInputStream().readAllBytes(), UTF_8).strip().startsWith("T");
  }

  @Test
  void delayedSubmissionDoesNotBecomeTheLatestVersion() throws IOException {
    importDay("edited", 1);
    cluster.runCli("snapshot", "seal", "edited").requireOutput();
    String text = "flow edited\ninput edited\nbar 1d\noutput x = last(edited.price) * ";

    assertOvertaken(
        "/v1/runs",
        Codec.toJson(RunRequest.builder(text + 2).build()),
        () -> cluster.getClient().runFlow(RunRequest.builder(text + 3).build()));

    assertThat(cluster.runCli("results", "get", "edited@latest").requireOutput()).endsWith(",3.0");
  }

  @Test
  void delayedSubmissionOfAnEarlierVersionDoesNotBecomeTheLatest() throws IOException {
    importDay("undone", 1);
    cluster.runCli("snapshot", "seal", "undone").requireOutput();
    String text = "flow undone\ninput undone\nbar 1d\noutput x = last(undone.price) * ";
    cluster.getClient().runFlow(RunRequest.builder(text + 2).build());
    cluster.getClient().runFlow(RunRequest.builder(text + 3).build());

    assertOvertaken(
        "/v1/runs",
        Codec.toJson(RunRequest.builder(text + 2).build()),
        () -> cluster.getClient().runFlow(RunRequest.builder(text + 3).build()));

    assertThat(cluster.runCli("results", "get", "undone@latest").requireOutput()).endsWith(",3.0");
    assertThat(
            cluster
                .runCli("runs", "list", "--flow=undone")
                .requireOutput()
                .lines()
                .filter(line -> line.contains("undone")))
        .as("The overtaken run has started, so its repeat needs no planning")
        .hasSize(4);
  }

  @Test
  void delayedSweepAddsVersionsOnlyIfItsClientRepeatsIt() throws IOException {
    importDay("swept", 1);
    cluster.runCli("snapshot", "seal", "swept").requireOutput();
    String text = "flow swept\ninput swept\nbar 1d\nparam n = 3\noutput x = last(swept.price) * n";
    RunRequest request = RunRequest.builder(text).setIdempotencyKey("sweep").build();
    var grid = Map.of("n", List.of(7.0, 5.0, 7.0, 6.0));
    var client = cluster.getClient();

    assertOvertaken(
        "/v1/sweeps",
        Codec.toJson(new RunApi.SweepRequest(request, grid)),
        () -> client.runFlow(RunRequest.builder(text).build()));

    assertThat(cluster.runCli("results", "get", "swept@latest").requireOutput()).endsWith(",3.0");
    List<Run> runs = client.submitSweep(request, grid);
    runs.forEach(run -> client.awaitRun(run.runId()));
    assertThat(runs.stream().map(run -> run.params().get("n"))).isEqualTo(grid.get("n"));
    assertThat(runs).extracting(Run::runId).doesNotHaveDuplicates();
    assertThat(cluster.runCli("results", "get", "swept@2").requireOutput()).endsWith(",7.0");
    assertThat(cluster.runCli("results", "get", "swept@latest").requireOutput()).endsWith(",6.0");
  }

  @Test
  void refusesASweepThatAProxyHeldOpenDuringAPause() throws IOException {
    importDay("proxied", 1);
    cluster.runCli("snapshot", "seal", "proxied").requireOutput();
    String text =
        "flow proxied\ninput proxied\nbar 1d\nparam n = 3\noutput x = last(proxied.price) * n";
    String body =
        Codec.toJson(
            new RunApi.SweepRequest(
                RunRequest.builder(text).build(), Map.of("n", List.of(5.0, 6.0))));
    NodeProcess gateway = cluster.getNode("gateway-1");

    gateway.pause();
    try (Socket socket =
        sendHeaders("POST", "/v1/sweeps", body, "X-Forwarded-For: 127.0.0.1\r\n")) {
      socket.getOutputStream().write(body.getBytes(UTF_8));
      Futures.sleep(Duration.ofSeconds(5));
      gateway.resume();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("UNAVAILABLE", "was paused");
    }
    assertThat(cluster.runCli("runs", "list").requireOutput()).doesNotContain("proxied");
  }

  @Test
  void delayedStreamDoesNotUndoALaterStop() throws IOException {
    importDay("stopped", 1);
    var client = cluster.getClient();
    client.openDataset("stopped");
    var request =
        RunRequest.builder("input stopped\nbar 1s\noutput x = last(stopped.price)")
            .setMode(Run.Mode.LIVE);
    String runId = client.submitRun(request.build()).runId();

    assertOvertaken("/v1/runs", Codec.toJson(request.build()), () -> client.stopStream(runId));

    assertThat(cluster.runCli("runs", "list", "--state=running", "--json").requireJson()).isEmpty();
    client.stopStream(client.submitRun(request.build()).runId());
  }

  @Test
  void delayedStreamDoesNotFollowItsRepeatOverAnotherGeneration() throws IOException {
    importDay("clock", 1);
    importDay("backfilled", 2);
    var client = cluster.getClient();
    client.openDataset("clock");
    cluster.runCli("snapshot", "seal", "backfilled").requireOutput();
    var request =
        RunRequest.builder(
                "flow repeated\ninput clock\ninput backfilled\nbar 1s\n"
                    + "output x = last(clock.price) - last(backfilled.price)")
            .setMode(Run.Mode.LIVE);
    client.stopStream(client.submitRun(request.build()).runId());
    RunRequest repeatedRequest = request.setIdempotencyKey("restart").build();

    assertOvertaken(
        "/v1/runs",
        Codec.toJson(repeatedRequest),
        () -> {
          client.stopStream(client.submitRun(repeatedRequest).runId());
          var file = cluster.writeFile("backfill.csv", createRows(1));
          cluster.runCli("import", "backfilled", file, "--backfill").requireOutput();
        });

    assertThat(cluster.runCli("runs", "list", "--state=running", "--json").requireJson()).isEmpty();
  }

  @Test
  void endsAWaitWhoseClientHasDisconnected() throws IOException {
    importDay("awaited", 1);
    var client = cluster.getClient();
    client.openDataset("awaited");
    String text = "input awaited\nbar 1s\noutput x = last(awaited.price)";
    String runId =
        client.submitRun(RunRequest.builder(text).setMode(Run.Mode.LIVE).build()).runId();

    try (Socket socket = sendHeaders("GET", "/v1/runs/" + runId + "?wait_millis=30000", "", "")) {
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("UNAVAILABLE");
    } finally {
      client.stopStream(runId);
    }
  }

  @Test
  void delayedDrainDoesNotUndoALaterAdd() throws IOException {
    assertOvertaken(
        NodeApi.DRAIN_NODE.path().replace("{node}", "worker-1"),
        "{}",
        () -> cluster.runCli("cluster", "add", "worker-1").requireOutput());
  }

  /** Delays a request's body until after {@code laterChange}, and expects its refusal. */
  private static void assertOvertaken(String target, String body, Runnable laterChange)
      throws IOException {
    try (Socket socket = sendHeaders(target, body)) {
      Futures.sleep(Duration.ofSeconds(5));
      laterChange.run();
      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("a later request has changed");
    }
  }

  @Test
  void acceptsConcurrentImportsOfConnectedClients() {
    assertThat(
            IntStream.rangeClosed(1, 9)
                .boxed()
                .gather(
                    Gatherers.mapConcurrent(
                        9,
                        day ->
                            sendPost("/v1/datasets/concurrent/import", createRows(day))
                                .statusCode())))
        .containsOnly(200);
    assertThat(cluster.getClient().getDataset("concurrent").rowCount()).isEqualTo(9);
  }

  @Test
  void repeatOfARevertWithoutAKeyKeepsALaterImport() {
    String target = "/v1/datasets/reverted/revert";
    String body = "{\"to\": \"empty\"}";
    importDay("reverted", 1);
    String firstResponse = sendPost(target, body).body();
    String secondResponse = sendPost(target, body).body();
    importDay("reverted", 2);

    assertThat(sendPost(target, body).body()).contains("INVALID_ARGUMENT", "idempotency_key");
    assertThat(cluster.getClient().getDataset("reverted").rowCount()).isEqualTo(1);
    assertThat(secondResponse).isEqualTo(firstResponse).contains("snapshot_id");
  }

  /** Returns when the gateway has finished with the request. */
  private static void sendAbandonedRequest(String target, String body) throws IOException {
    NodeProcess gateway = cluster.getNode("gateway-1");
    gateway.pause();
    try (Socket socket = sendHeaders(target, body)) {
      socket.getOutputStream().write(body.getBytes(UTF_8));
      socket.shutdownOutput();
      gateway.resume();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("UNAVAILABLE");
    }
  }

  private static Socket sendHeaders(String target, String body) throws IOException {
    return sendHeaders("POST", target, body, "");
  }

  private static Socket sendHeaders(String method, String target, String body, String extraHeaders)
      throws IOException {
    var config = ApiCluster.readConfig(cluster);
    URI gateway = URI.create(config.gateways().getFirst());
    var socket = new Socket(gateway.getHost(), gateway.getPort());
    socket
        .getOutputStream()
        .write(
            "%s %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n"
                .formatted(method, target, config.token(), body.length(), extraHeaders)
                .getBytes(UTF_8));
    return socket;
  }

  private static HttpResponse<String> sendPost(String target, String body) {
    return ApiCluster.sendRequest(
        cluster, ApiCluster.readConfig(cluster).token(), "POST", target, body);
  }

  private static void importDay(String dataset, int day) {
    assertThat(sendPost("/v1/datasets/" + dataset + "/import", createRows(day)).statusCode())
        .isEqualTo(200);
  }

  private static String createRows(int day) {
    return "symbol,event_time,known_time,price\nA,2024-01-0%1$dT00:00Z,2024-01-0%1$dT00:00Z,%1$d\n"
        .formatted(day);
  }
}
