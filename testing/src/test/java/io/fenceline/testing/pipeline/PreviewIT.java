package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.PreviewRequest;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Previews give the bytes of a run, and publish nothing. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PreviewIT {
  private static final String FLOW =
      "flow %s\ninput trades\nbar 5m\noutput x = %d * ts_mean(latest(trades.price, 1d), 5)";

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void importTrades(@TempDir Path directory) {
    cluster = TestCluster.builder().coordinators(1).stores(1).gateways(2).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
    cluster.runCli("generate", directory, "--rows", 40_000, "--days", 10).requireOutput();
    cluster.runCli("import", "trades", directory.resolve("trades.csv")).requireOutput();
    cluster.runCli("snapshot", "seal").requireOutput();
  }

  @AfterEach
  void restoreCluster() {
    cluster.startAllNodes();
  }

  private static String submitPreview(String text) {
    return client.runFlow(RunRequest.builder(text).setPreview(true).build()).runId();
  }

  private static Run publishDay(String text, int day) {
    Instant from = Instant.parse("2024-01-%02dT00:00:00Z".formatted(day));
    return client.runFlow(
        RunRequest.builder(text).setFrom(from).setTo(from.plus(Duration.ofDays(1))).build());
  }

  @Test
  void writesTheRowsOfARunAndPublishesNothing() {
    String text = FLOW.formatted("draft", 1);
    long publishedCount = client.getClusterStatus().publishedWindowCount();

    String rows =
        cluster.runCli("run", cluster.writeFile("draft.flow", text), "--preview").requireOutput();
    String previewId = submitPreview(text);
    var hashes = client.readHashes(previewId);

    assertThat(client.getClusterStatus().publishedWindowCount()).isEqualTo(publishedCount);
    assertThat(cluster.runCli("flow", "versions", "draft").stderr()).contains("no flow named");
    assertThat(cluster.runCli("results", "verify", previewId).stderr()).contains("is a preview");
    Run run = pipelines.runFlow(text);
    assertThat(run.computedWindowCount()).isEqualTo(hashes.size());
    assertThat(client.readHashes(run.runId())).isEqualTo(hashes);
    assertThat(cluster.runCli("results", "get", run.runId()).requireOutput()).isEqualTo(rows);
    assertThat(client.readHashes(previewId)).isEqualTo(hashes);
  }

  @Test
  void previewsTheMissingWindowsOfAChain() {
    String second =
        "flow second\ninput \"first@1\" as up\nbar 5m\noutput x = ts_sum(last(up.x), 3)";
    String third =
        "input \"first@1\" as a\ninput \"second@1\" as b\nbar 1h\noutput x = mean(a.x) - last(b.x)";
    publishDay(FLOW.formatted("first", 2), 1);
    publishDay(FLOW.formatted("first", 2), 5);
    publishDay(second, 1);
    publishDay(third, 1);
    long publishedCount = client.getClusterStatus().publishedWindowCount();

    var hashes = client.readHashes(submitPreview(third));

    assertThat(client.getClusterStatus().publishedWindowCount()).isEqualTo(publishedCount);
    assertThat(hashes)
        .hasSizeGreaterThan(200)
        .isEqualTo(client.readHashes(pipelines.runFlow(third).runId()));
  }

  @Test
  void replacesOutputFileOnlyWhenComplete(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("draft.csv"), "old");
    Path flow = cluster.writeFile("atomic.flow", FLOW.formatted("atomic", 6));
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::pause);
    var result =
        CompletableFuture.supplyAsync(
            () -> cluster.runCli("run", flow, "--preview", "-o", file), Thread::startVirtualThread);
    try {
      waitUntil(() -> directory.toFile().list().length > 1 || file.toFile().length() != 3);

      assertThat(file).hasContent("old");
    } finally {
      workers.forEach(NodeProcess::resume);
    }
    result.join().requireOutput();
    assertThat(Files.readAllLines(file)).hasSizeGreaterThan(1);
  }

  @Test
  void cancelsAPreviewThatNobodyReads() {
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::pause);
    try {
      submitPreview(FLOW.formatted("unread", 5));
      var request = RunApi.ListRunsRequest.ALL.withState(Run.State.CANCELLED);

      waitUntil(() ->
          client.getConnection().call(RunApi.LIST_RUNS, request).runs().stream()
              .anyMatch(run -> run.flowName().equals("unread")));

      assertThat(pipelines.listRunningRuns()).isEmpty();
    } finally {
      workers.forEach(NodeProcess::resume);
    }
  }

  @Test
  void survivesAPausedWorkerAndTheLossOfItsGateway() {
    String text = FLOW.formatted("faults", 3);
    var hashes = new TreeMap<Instant, ContentHash>();
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::pause);

    try (Subscription subscription = client.readWindows(submitPreview(text), null, null)) {
      waitUntil(() -> !pipelines.listRunningRuns().isEmpty());
      cluster.listNodes(NodeRole.GATEWAY).forEach(cluster::restartNode);
      workers.getFirst().resume();
      subscription.forEachRemaining(
          window -> assertThat(hashes.put(window.windowEnd(), window.contentHash())).isNull());
    } finally {
      workers.forEach(NodeProcess::resume);
    }

    waitUntil(() -> pipelines.listRunningRuns().isEmpty());
    assertThat(hashes).isEqualTo(client.readHashes(pipelines.runFlow(text).runId()));
  }

  @Test
  void repeatsAPreviewWhoseWorkersCouldNotReachItsGateway() {
    String text = FLOW.formatted("unreachable", 11);
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::pause);
    var hashes = new TreeMap<Instant, ContentHash>();

    try (Subscription subscription = client.readWindows(submitPreview(text), null, null)) {
      waitUntil(() -> !pipelines.listRunningRuns().isEmpty());
      for (Run run : pipelines.listRunningRuns()) {
        var failure = new RunFailure(ErrorCode.RUN_FAILED, PreviewRequest.UNREACHABLE_MESSAGE);
        cluster
            .getContext()
            .getGroupClient()
            .call(new GateCommand.FailRun(RunId.parse(run.runId()), 0, failure));
      }
      workers.forEach(NodeProcess::resume);
      subscription.forEachRemaining(window -> hashes.put(window.windowEnd(), window.contentHash()));
    } finally {
      workers.forEach(NodeProcess::resume);
    }

    assertThat(hashes).isEqualTo(client.readHashes(pipelines.runFlow(text).runId()));
  }

  @Test
  void failsThePreviewOfAChainWhoseGatewayIsUnreachable() {
    pipelines.runFlow(FLOW.formatted("source", 13));
    String text =
        "input \"source@1\" as up\nbar 5m\nstart 2024-01-02\nstate total = coalesce(prior(total), 0) + last(up.x)\noutput x = total";
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    waitUntil(() -> pipelines.listRunningRuns().isEmpty());
    workers.forEach(NodeProcess::pause);
    RunId runId;

    try (Subscription _ = client.readWindows(submitPreview(text), null, null)) {
      waitUntil(() -> !pipelines.listRunningRuns().isEmpty());
      runId = RunId.parse(pipelines.listRunningRuns().getFirst().runId());
      cluster.listNodes(NodeRole.GATEWAY).forEach(NodeProcess::kill);
    } finally {
      workers.forEach(NodeProcess::resume);
    }

    var groups = cluster.getContext().getGroupClient();
    waitUntil(() -> groups.call(new GateQuery.GetRun(runId, 0)).failure() != null);
    assertThat(groups.call(new GateQuery.GetRun(runId, 0)).failure().message())
        .contains(PreviewRequest.UNREACHABLE_MESSAGE);
  }

  @Test
  void repeatsAPreviewWhoseGatewayHasNoDiskSpace() throws IOException {
    String text = FLOW.formatted("spooled", 12);
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    var movedDirectories = new TreeMap<Path, Path>();
    var hashes = new TreeMap<Instant, ContentHash>();
    waitUntil(() -> pipelines.listRunningRuns().isEmpty());
    workers.forEach(NodeProcess::pause);

    try (Subscription subscription = client.readWindows(submitPreview(text), null, null)) {
      waitUntil(() -> !pipelines.listRunningRuns().isEmpty());
      // A missing directory has 0 usable bytes, until the next preview creates it again.
      for (NodeProcess gateway : cluster.listNodes(NodeRole.GATEWAY)) {
        Path directory = gateway.getDataDirectory();
        movedDirectories.put(directory, Files.move(directory, Path.of(directory + ".moved")));
      }
      workers.forEach(NodeProcess::resume);
      subscription.forEachRemaining(window -> hashes.put(window.windowEnd(), window.contentHash()));
    } finally {
      workers.forEach(NodeProcess::resume);
      for (var entry : movedDirectories.entrySet()) {
        Files.move(entry.getValue(), entry.getKey(), StandardCopyOption.REPLACE_EXISTING);
      }
    }

    assertThat(hashes).isEqualTo(client.readHashes(pipelines.runFlow(text).runId()));
  }

  @Test
  void refusesWindowsOfAnAttemptThatHasLostItsLease() {
    String text = FLOW.formatted("fenced", 4);
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::pause);
    var hashes = new TreeMap<Instant, ContentHash>();

    try (Subscription subscription = client.readWindows(submitPreview(text), null, null)) {
      waitUntil(() -> !pipelines.listRunningRuns().isEmpty());
      RunId runId = RunId.parse(pipelines.listRunningRuns().getFirst().runId());
      RunSpec spec = new GateClient(cluster.getContext()).getRunSpec(runId);
      var staleLease = new Lease(runId.getGroupId(), "task-0", workers.getFirst().getNodeId(), 0);
      var delivery =
          new PreviewRequest.DeliverPreview(
              runId, staleLease, spec.windows(), Payload.of(new byte[9]));

      assertThatThrownBy(
              () -> cluster.getContext().getTransport().call(spec.previewGateway(), delivery))
          .extracting("errorCode")
          .isEqualTo(ErrorCode.STALE_FENCE_TOKEN);
      workers.forEach(NodeProcess::resume);
      subscription.forEachRemaining(window -> hashes.put(window.windowEnd(), window.contentHash()));
    } finally {
      workers.forEach(NodeProcess::resume);
    }

    assertThat(hashes).isEqualTo(client.readHashes(pipelines.runFlow(text).runId()));
  }
}
