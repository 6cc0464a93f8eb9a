package io.fenceline.testing.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.ParquetApi.ResultUrlRequest;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.ProvenanceBlob;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.testing.cluster.FeedSeeder;
import io.fenceline.testing.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RetentionIT {
  private static final Instant END = Instant.parse("2024-01-02T12:00:00Z");
  private static final Duration RETENTION = Duration.ofSeconds(1);

  /** Its blobs are large enough to have an index. */
  private static final String FLOW =
      "flow %s\ninput quotes\nbar 1s\ndelay 0s\noutput mean = ts_mean(latest(quotes.bid, 5m), 7) / %d\n";

  @AutoClose private static final TestCluster CLUSTER = createCluster();

  @BeforeAll
  static void importQuotes() {
    CLUSTER.startAllNodes();
    importRows("quotes");
  }

  @Test
  void parquetUrlKeepsItsBytesAfterAnEviction() throws IOException {
    FencelineClient client = CLUSTER.getClient();
    Run run = client.runFlow(createRequest("linked", 101).build());
    URL url = URI.create(client.createParquetUrl(ResultUrlRequest.of(run.runId()))).toURL();
    ContentHash expected = ContentHash.of(IOUtils.toByteArray(url));

    awaitEviction(CLUSTER, run);
    CLUSTER.listNodes(NodeRole.GATEWAY).forEach(CLUSTER::restartNode);

    assertThat(ContentHash.of(IOUtils.toByteArray(url))).isEqualTo(expected);
  }

  @Test
  void everyKindOfReadRecomputesEvictedWindows() {
    FencelineClient client = CLUSTER.getClient();
    Run run = client.runFlow(createRequest("scratch", 3).build());
    assertThat(run.expireTime()).isEqualTo(run.finishTime().plus(RETENTION));
    String windowEnd = END.minusSeconds(60).toString();
    List<Object[]> commands =
        List.of(
            new Object[] {"results", "get", run.runId()},
            new Object[] {"results", "get", "scratch@1", "--key=K1", "--from", windowEnd},
            new Object[] {"results", "explain", run.runId(), "--key=K1", "--window", windowEnd});
    List<String> expected =
        commands.stream().map(command -> CLUSTER.runCli(command).requireOutput()).toList();
    var hashes = client.readHashes(run.runId());

    awaitEviction(CLUSTER, run);
    // Each read covers more windows than the one before.
    for (int index = commands.size() - 1; index >= 0; index--) {
      assertThat(CLUSTER.runCli(commands.get(index)).requireOutput())
          .isEqualTo(expected.get(index));
    }
    awaitEviction(CLUSTER, run);
    try (Subscription windows = client.subscribeResults(run.runId(), null)) {
      windows.forEachRemaining(
          window -> assertThat(window.contentHash()).isEqualTo(hashes.remove(window.windowEnd())));
    }
    assertThat(hashes).isEmpty();
    awaitEviction(CLUSTER, run);
    CLUSTER.runCli("results", "verify", run.runId()).requireOutput();
  }

  @Test
  void pinsAliasesAndReadersKeepWindows() {
    FencelineClient client = CLUSTER.getClient();
    List<Run> runs =
        Stream.of("pinned", "upstream", "aliased")
            .map(name -> client.runFlow(createRequest(name, name.length() + 100).build()))
            .toList();
    client.setAlias("aliased@1", "production", null);
    Run refused =
        client.runFlow(
            RunRequest.builder(
                    FLOW.formatted("aliased", 108).replace("output mean", "output other"))
                .setFrom(END.minusSeconds(60))
                .setRetain(Duration.ofSeconds(3))
                .build());
    assertThatThrownBy(() -> client.setAlias("aliased@2", "production", null))
        .hasMessageContaining("use another alias");
    awaitEviction(CLUSTER, refused);
    runs.subList(0, 2).forEach(run -> awaitEviction(CLUSTER, run));

    CLUSTER.runCli("results", "pin", runs.getFirst().runId()).requireOutput();
    String reader =
        "flow reader\ninput \"upstream@1\" as means\nbar 1s\ndelay 0s\noutput twice = 2 * last(means.mean)\n";
    Run readerRun =
        client.runFlow(
            RunRequest.builder(reader)
                .setFrom(END.minusSeconds(7_200))
                .setTo(END)
                .setRetain(RETENTION)
                .build());
    String expected = CLUSTER.runCli("results", "get", readerRun.runId()).requireOutput();
    awaitEviction(CLUSTER, readerRun);

    assertThat(CLUSTER.runCli("results", "get", readerRun.runId()).requireOutput())
        .isEqualTo(expected);
    awaitEviction(CLUSTER, readerRun);
    assertThat(runs)
        .allSatisfy(
            run -> assertThat(listPublications(CLUSTER, run)).noneMatch(Publication::isEvicted));
    assertThat(client.getRun(runs.getFirst().runId()).expireTime()).isNull();
  }

  @Test
  void readerRestoresEvictedWindowsWhoseInputARevertHasDropped() {
    FencelineClient client = CLUSTER.getClient();
    var earlier =
        new FeedSeeder(Times.toNanos(END.minusSeconds(7_200)), 10, Times.MINUTE, Times.SECOND);
    earlier.importSegments(CLUSTER.getContext(), "dropped");
    ContentHash snapshotId =
        client.sealSnapshot(List.of("dropped"), END.minusSeconds(7_190)).snapshotId();
    new FeedSeeder(Times.toNanos(END), 100, Times.MINUTE, Times.SECOND)
        .importSegments(CLUSTER.getContext(), "dropped");
    client.sealSnapshot(List.of("dropped"), END);
    Run run =
        client.runFlow(
            RunRequest.builder(FLOW.formatted("dropped", 9).replace("quotes", "dropped"))
                .setRetain(RETENTION)
                .build());
    awaitEviction(CLUSTER, run);
    CLUSTER.runCli("dataset", "revert", "dropped", "--to", snapshotId).requireOutput();

    String reader =
        "flow late\ninput \"dropped@1\" as means\nbar 1s\ndelay 0s\noutput twice = 2 * last(means.mean)\n";
    Run readerRun =
        client.runFlow(
            RunRequest.builder(reader)
                .setFrom(END.minusSeconds(600))
                .setTo(END.minusSeconds(60))
                .build());

    assertThat(client.readHashes(readerRun.runId())).hasSizeGreaterThan(500);
    assertThat(listPublications(CLUSTER, run)).anyMatch(Publication::isEvicted);
    CLUSTER.runCli("results", "verify", run.runId()).requireOutput();
  }

  @Test
  void eachWindowIsRestoredByTheRunThatPublishedIt() {
    var pipelines = new Pipelines(CLUSTER);
    String text = "input firms\nbar 1d\ndelay 0s\noutput assets = last(firms.price)\n";
    // The first run's definition reads an int64, and fails at the value of the second.
    pipelines.importRows(
        "firms", List.of("A,2024-01-01T00:00Z,2024-01-01T00:00Z,8"), "--type=price=int64");
    CLUSTER.runCli("snapshot", "seal", "firms").requireOutput();
    // Both runs expire together, so that one blob has the hashes of both.
    RunRequest.Builder request = RunRequest.builder(text).setRetain(Duration.ofSeconds(8));
    Run first = CLUSTER.getClient().runFlow(request.build());
    pipelines.importRows(
        "firms", List.of("A,2024-01-02T00:00Z,2024-01-02T00:00Z,1.5e16"), "--type=price=float64");
    CLUSTER.runCli("snapshot", "seal", "firms").requireOutput();
    Run second = CLUSTER.getClient().runFlow(request.build());
    List<String> expected = pipelines.readRows(second.runId());

    awaitEviction(CLUSTER, second);

    assertThat(second.flowId()).isEqualTo(first.flowId());
    assertThat(pipelines.readRows(second.runId())).isEqualTo(expected).hasSize(2);
  }

  @Test
  void oneRunRestoresTheWindowsOfEqualReruns() {
    FencelineClient client = CLUSTER.getClient();
    RunRequest.Builder request =
        createRequest("daily", 19).setFrom(END.minusSeconds(10)).setRetain(Duration.ofSeconds(4));
    List<Run> runs =
        Stream.of(8, 6, 4, 2, 0)
            .map(age -> client.runFlow(request.setTo(END.minusSeconds(age)).build()))
            .toList();
    awaitEviction(CLUSTER, runs.getLast());
    int evictionCount = listPublications(CLUSTER, runs.getLast()).size();

    assertThat(client.readHashes(runs.getLast().runId())).hasSize(10);

    assertThat(listPublications(CLUSTER, runs.getLast())).hasSize(evictionCount);
  }

  @Test
  void rerunOverEvictedAndNewWindowsIsEvictedAndRestored() {
    FencelineClient client = CLUSTER.getClient();
    RunRequest.Builder request = createRequest("extended", 13).setFrom(END.minusSeconds(100));
    awaitEviction(CLUSTER, client.runFlow(request.setTo(END.minusSeconds(50)).build()));
    Run rerun = client.runFlow(request.setTo(END).build());
    var expected = client.readHashes(rerun.runId());

    awaitEviction(CLUSTER, rerun);

    assertThat(client.readHashes(rerun.runId())).isEqualTo(expected).hasSize(100);
  }

  @Test
  void subscriptionSendsHeartbeatsDuringARestoration() throws IOException {
    Run run =
        CLUSTER
            .getClient()
            .runFlow(createRequest("beating", 17).setFrom(END.minusSeconds(5)).build());
    awaitEviction(CLUSTER, run);
    NodeProcess worker = CLUSTER.listNodes(NodeRole.WORKER).getFirst();
    worker.kill();

    var request = ResultApi.SubscribeRequest.of(run.runId());
    try (var events =
        new BufferedReader(
            new InputStreamReader(
                CLUSTER.getClient().getConnection().openStream(ResultApi.SUBSCRIBE, request),
                UTF_8))) {
      // After the start event, each line is a heartbeat.
      assertThat(events.lines().skip(1).limit(2)).containsExactly("{}", "{}");
    } finally {
      CLUSTER.startNode(worker);
    }
  }

  @Test
  void evictedWindowsSurviveARevertAndARestore(@TempDir Path backup) {
    importRows("reverted");
    Run run =
        CLUSTER
            .getClient()
            .runFlow(
                RunRequest.builder(FLOW.formatted("old", 5).replace("quotes", "reverted"))
                    .setRetain(RETENTION)
                    .build());
    String expected = CLUSTER.runCli("results", "get", run.runId()).requireOutput();
    awaitEviction(CLUSTER, run);
    CLUSTER.runCli("dataset", "revert", "reverted", "--to", "empty").requireOutput();
    CLUSTER
        .runCli("cluster", "backup", backup, "--dir", CLUSTER.getDirectory().path())
        .requireOutput();

    try (TestCluster restored = createCluster()) {
      restored
          .runCli("cluster", "restore", backup, "--dir", restored.getDirectory().path())
          .requireOutput();
      assertThat(restored.runCli("results", "get", run.runId()).requireOutput())
          .isEqualTo(expected);
      var gate = new GateClient(restored.getContext());
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              gate.streamFlowRuns(run.owner(), run.flowId()).findFirst().orElseThrow().expireTime()
                  == null);
      assertThat(listPublications(restored, run)).noneMatch(Publication::isEvicted);
    }
  }

  @Test
  void readFailsIfTheRecomputedHashDiffers() {
    FencelineClient client = CLUSTER.getClient();
    // The gateway is down while the run expires, so that this test evicts the windows itself.
    Run run =
        client.runFlow(
            createRequest("altered", 11)
                .setRetain(Duration.ofSeconds(3))
                .setFrom(END.minusSeconds(5))
                .build());
    NodeProcess gateway = CLUSTER.listNodes(NodeRole.GATEWAY).getFirst();
    gateway.kill();
    Publication original = listPublications(CLUSTER, run).getFirst();
    byte[] hashes =
        ProvenanceBlob.encode(
            List.of(original.provenance()), Collections.nCopies(5, ContentHash.ZERO));
    GroupClient groups = CLUSTER.getContext().getGroupClient();
    await()
        .ignoreExceptions()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          Lease lease =
              groups.call(
                  new GateCommand.AcquireEvictionLease(
                      RunId.parse(run.runId()), new NodeId("test")));
          StagedBlob blob =
              BlobWriter.forLease(
                      new BlobClient(CLUSTER.getContext()),
                      lease,
                      SpacePriority.BULK,
                      Urgency.BACKGROUND)
                  .stageBlob(hashes);
          return groups.call(
                  new GateCommand.EvictWindows(lease, run.flowId(), original.windows(), blob))
              != null;
        });
    CLUSTER.startNode(gateway);

    assertThatThrownBy(() -> client.readHashes(run.runId())).hasMessageContaining("HASH_MISMATCH");
    assertThat(listPublications(CLUSTER, run).getFirst().isEvicted()).isTrue();
  }

  @Test
  void commandTakesADurationWithAUnit() {
    Path file = CLUSTER.writeFile("command.flow", FLOW.formatted("command", 7));
    String runId =
        CLUSTER
            .runCli("run", file, "--from", END.minusSeconds(7_200), "--retain", "3s")
            .requireOutput()
            .lines()
            .findFirst()
            .orElseThrow();
    awaitEviction(CLUSTER, CLUSTER.getClient().getRun(runId));
    assertThat(CLUSTER.runCli("run", file, "--retain", "soon").stderr())
        .contains("'soon' is not a duration");
  }

  private static RunRequest.Builder createRequest(String name, int divisor) {
    return RunRequest.builder(FLOW.formatted(name, divisor))
        .setFrom(END.minusSeconds(7_200))
        .setRetain(RETENTION);
  }

  private static void importRows(String dataset) {
    new FeedSeeder(Times.toNanos(END), 120, Times.MINUTE, Times.SECOND)
        .importSegments(CLUSTER.getContext(), dataset);
    CLUSTER.getClient().sealSnapshot(List.of(dataset), END);
  }

  private static void awaitEviction(TestCluster cluster, Run run) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> listPublications(cluster, run).stream().allMatch(Publication::isEvicted));
  }

  private static List<Publication> listPublications(TestCluster cluster, Run run) {
    return new GateClient(cluster.getContext())
        .streamPublications(run.flowId(), WindowRange.ALL)
        .toList();
  }

  private static TestCluster createCluster() {
    return TestCluster.builder()
        .coordinators(1)
        .stores(1)
        .gateShards(2)
        .gateways(1)
        .workers(1)
        .create();
  }
}
