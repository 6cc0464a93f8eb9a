package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.flows.FlowApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Futures;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.FlowAliases;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Aliases of flow versions, and runs that follow the seals. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AliasAndSealIT {
  private static final String SCALED =
      "flow %s\ninput %1$s\nbar 1d\noutput x = %d * last(%1$s.price)";

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(2).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
  }

  @AfterEach
  void cancelRuns() {
    cluster.startAllNodes();
    pipelines.listRunningRuns().forEach(run -> client.cancelRun(run.runId()));
  }

  private static Instant getDay(int day) {
    return Instant.parse("2024-01-%02dT00:00:00Z".formatted(day));
  }

  @Test
  void eachWindowOfAnAliasComesFromTheVersionThatItsHistoryNames() {
    pipelines.importDays("risk", 1, 4);
    pipelines.runFlow(SCALED.formatted("risk", 1));
    pipelines.runFlow(SCALED.formatted("risk", 10));

    client.setAlias("risk@1", "production", getDay(1));
    cluster.runCli("flow", "alias", "risk@2", "production", "--from", getDay(2)).requireOutput();
    client.setAlias("risk@2", "production", null);

    assertThat(pipelines.readRows("risk@production"))
        .containsExactly("A,1.0", "A,2.0", "A,30.0", "A,40.0");
    assertThat(client.readHashes("risk@production").get(getDay(3)))
        .isEqualTo(client.readHashes("risk@2").get(getDay(3)));
    assertThat(
            cluster
                .runCli(
                    "results", "explain", "risk@production", "--window", getDay(2), "--key", "A")
                .requireOutput())
        .contains("x = 1 * last");
    CliResult followed =
        cluster.runCli(
            "results",
            "get",
            "risk@production",
            "--follow",
            "--from",
            getDay(1),
            "--to",
            getDay(4));
    assertThat(followed.requireOutput().lines()).hasSize(4);
    assertThat(followed.stderr())
        .contains("is admin:risk@2 from the window that ends at " + getDay(3));
    assertThat(cluster.runCli("flow", "aliases", "risk").requireOutput().lines()).hasSize(3);
    assertThat(cluster.runCli("audit").requireOutput()).contains("alias", "risk@2");

    Run reader = pipelines.runFlow("input \"risk@production\" as r\nbar 1d\noutput y = last(r.x)");
    assertThat(pipelines.readRows(reader.runId())).startsWith("A,10.0");
    assertThat(reader.notes()).singleElement().asString().contains("admin:risk@2", "hindsight");
  }

  @Test
  void defaultMoveKeepsWindowsThatWereDeliveredWhileItWasPlanned() {
    pipelines.importDays("race", 1, 1);
    Run current = pipelines.runFlow(SCALED.formatted("race", 1));
    pipelines.runFlow(SCALED.formatted("race", 10));
    client.setAlias("race@1", "production", null);
    var delivered = new ArrayList<String>();

    new FlowRegistry(ClusterClients.create(cluster.getContext()))
        .getAliases()
        .moveAlias(
            new FlowApi.NamedFlow("admin", "race"),
            "production",
            last -> {
              var move = new FlowAliases.Move(2, last.orElseThrow().firstWindow(), 1, "admin");
              pipelines.importDays("race", 2, 3);
              pipelines.runFlow(SCALED.formatted("race", 1));
              delivered.addAll(pipelines.readRows("race@production"));
              return new FlowAliases.PendingMove(move, current.flowId(), Long.MAX_VALUE);
            });
    pipelines.importDays("race", 4, 4);
    pipelines.runFlow(SCALED.formatted("race", 10));

    assertThat(delivered).containsExactly("A,1.0", "A,2.0", "A,3.0");
    assertThat(pipelines.readRows("race@production"))
        .containsExactly("A,1.0", "A,2.0", "A,3.0", "A,40.0");
  }

  @Test
  void readerCompletesThePendingMoveOfAFailedGateway() {
    record History(
        String alias, List<FlowAliases.Move> moves, FlowAliases.PendingMove pendingMove) {}
    pipelines.importDays("pending", 1, 1);
    Run current = pipelines.runFlow(SCALED.formatted("pending", 1));
    pipelines.importDays("pending", 2, 2);
    pipelines.runFlow(SCALED.formatted("pending", 10));
    VersionedRecords.putIfAbsent(
        new CatalogClient(cluster.getContext()),
        "flow-aliases",
        "admin/pending/production",
        new History(
            "production",
            List.of(new FlowAliases.Move(1, 0, 1, "admin")),
            new FlowAliases.PendingMove(
                new FlowAliases.Move(2, 0, 2, "admin"), current.flowId(), Long.MAX_VALUE)));

    assertThat(pipelines.readRows("pending@production")).containsExactly("A,1.0", "A,20.0");
  }

  @Test
  void refusesADownloadAcrossUnpublishedWindows() {
    publishWithGap("gaps");
    client.setAlias("gaps@1", "production", null);

    for (String source : List.of("gaps@1", "gaps@production")) {
      CliResult refused = cluster.runCli("results", "get", source);
      assertThat(refused.stderr())
          .contains("INVALID_STATE", "from 2024-01-03T00:00:00Z to 2024-01-03T00:00:00Z");
      assertThat(refused.stdout()).isEmpty();
      assertThat(
              cluster.runCli("results", "get", source, "--from=2024-01-03").requireOutput().lines())
          .hasSize(3);
    }
    pipelines.runFlow(SCALED.formatted("gaps", 1));
    assertThat(pipelines.readRows("gaps@1")).hasSize(5);
  }

  @Test
  void defaultDownloadHasTheWindowsOfOtherRunsAndReportsTheirGaps() {
    pipelines.importDays("backtested", 1, 12);
    String text = SCALED.formatted("backtested", 1);
    var flow = cluster.writeFile("backtested.flow", text);
    cluster.runCli("run", flow, "--from", getDay(4), "--to", getDay(6)).requireOutput();
    client.setAlias("backtested@1", "production", null);
    var reader =
        cluster.writeFile(
            "reader.flow", "input \"backtested@production\" as b\nbar 1d\noutput y = last(b.x)");
    var copy = cluster.writeFile("copy.flow", text.replace("flow backtested", "flow copy"));
    cluster.runCli("run", reader, "--to", getDay(2)).requireOutput();
    cluster.runCli("run", copy, "--from", getDay(8), "--to", getDay(9)).requireOutput();
    cluster.runCli("run", reader, "--from", getDay(11)).requireOutput();

    for (String source : List.of("backtested@1", "backtested@production")) {
      assertThat(pipelines.readRows(source))
          .containsExactly("A,1.0", "A,2.0", "A,5.0", "A,6.0", "A,9.0", "A,12.0");
      assertThat(cluster.runCli("results", "get", source).stderr())
          .contains("warning", "3 gap(s)", "from %s to %s".formatted(getDay(3), getDay(4)));
      assertThat(cluster.runCli("results", "get", source, "--to", getDay(6)).requireOutput())
          .endsWith("A,6.0");
      for (int day : List.of(5, 8)) {
        assertThat(cluster.runCli("results", "get", source, "--from", getDay(day)).requireOutput())
            .contains("A," + (day + 1.0))
            .doesNotContain("A,5.0")
            .endsWith("A,12.0");
      }
      CliResult contiguous =
          cluster.runCli("results", "get", source, "--from", getDay(4), "--to", getDay(6));
      assertThat(contiguous.requireOutput().lines()).hasSize(3);
      assertThat(contiguous.stderr()).isEmpty();
      assertThat(cluster.runCli("results", "get", source, "--from", getDay(1)).stderr())
          .contains("INVALID_STATE", "that end from " + getDay(3));
      assertThat(cluster.runCli("results", "get", source, "--to", getDay(9)).stderr())
          .contains("INVALID_STATE", "that end from " + getDay(7));
    }
  }

  @Test
  void refusesADownloadThatStartsOrEndsInAGap() {
    publishWithGap("edges");

    for (String bound : List.of("--from=2024-01-02", "--to=2024-01-03")) {
      assertThat(cluster.runCli("results", "get", "edges@1", bound).stderr())
          .contains("INVALID_STATE", "that end from " + getDay(3));
    }
    assertThat(
            cluster.runCli("results", "get", "edges@1", "--to=2024-01-02").requireOutput().lines())
        .hasSize(3);
  }

  @Test
  void subscriptionToAVersionFailsIfItEndsInAGap() {
    publishWithGap("cut");

    assertThat(cluster.runCli("results", "get", "cut@1", "--follow", "--to", getDay(3)).stderr())
        .contains("INVALID_STATE", "that end from " + getDay(3));
    assertThat(
            cluster
                .runCli(
                    "results", "get", "cut@1", "--follow", "--from", getDay(3), "--to", getDay(9))
                .requireOutput()
                .lines())
        .hasSize(3);
  }

  /** Publishes the days 1, 2, 4 and 5. */
  private static void publishWithGap(String name) {
    pipelines.importDays(name, 1, 5);
    String text = SCALED.formatted(name, 1);
    client.runFlow(RunRequest.builder(text).setTo(getDay(2)).build());
    client.runFlow(RunRequest.builder(text).setFrom(getDay(3)).build());
  }

  @Test
  void readerNotesTheWindowsBeforeAFutureMove() {
    pipelines.importDays("future", 1, 2);
    pipelines.runFlow(SCALED.formatted("future", 1));
    pipelines.runFlow(SCALED.formatted("future", 2));
    client.setAlias("future@1", "production", Instant.parse("2150-01-01T00:00:00Z"));
    RunRequest.Builder reader =
        RunRequest.builder("input \"future@production\" as f\nbar 1d\noutput y = last(f.x)")
            .setOnSeal(true)
            .setFrom(Instant.parse("2100-01-01T00:00:00Z"));
    assertThat(client.submitRun(reader.build()).notes()).isEmpty();
    Instant moveTime = Instant.parse("2200-01-01T00:00:00Z");

    client.setAlias("future@2", "production", moveTime);

    assertThat(client.submitRun(reader.build()).notes())
        .singleElement()
        .asString()
        .contains("admin:future@2", "2200-01-02", "hindsight");
    assertThat(client.submitRun(reader.setFrom(moveTime).build()).notes()).isEmpty();
  }

  @Test
  void refusesMovesThatWouldBreakSubscribers() {
    pipelines.importDays("shape", 1, 3);
    pipelines.runFlow(SCALED.formatted("shape", 1));
    pipelines.runFlow(SCALED.formatted("shape", 2));
    pipelines.runFlow(SCALED.formatted("shape", 1) + "\noutput y = x");
    pipelines.runFlow(SCALED.formatted("shape", 1) + "\ndelay 1h");
    client.setAlias("shape@1", "production", getDay(2));
    Path config = cluster.writeFile("bob.json", "");
    cluster.runCli("user", "add", "bob", "--role", "analyst", "--output", config).requireOutput();

    for (String flow : List.of("shape@3", "shape@4")) {
      assertThatThrownBy(() -> client.setAlias(flow, "production", null))
          .hasMessageContaining("delay and columns");
    }
    assertThatThrownBy(() -> client.setAlias("shape@2", "production", getDay(1)))
        .hasMessageContaining("history does not change");
    assertThatThrownBy(() -> client.setAlias("shape@2", "latest", null))
        .hasMessageContaining("Invalid alias");
    assertThatThrownBy(() ->
            new FencelineClient(ClientConfig.read(config))
                .setAlias("admin:shape@2", "production", null))
        .hasMessageContaining("admin");
    assertThat(client.listAliases("shape")).hasSize(1);
  }

  @Test
  void subscriptionToAnAliasFailsAtAGap() {
    pipelines.importDays("gap", 1, 4);
    pipelines.runFlow(SCALED.formatted("gap", 1));
    client.runFlow(RunRequest.builder(SCALED.formatted("gap", 2)).setFrom(getDay(3)).build());
    client.setAlias("gap@1", "production", getDay(1));

    assertThat(client.setAlias("gap@2", "production", getDay(2)).notes()).isNotEmpty();
    try (Subscription subscription = client.subscribeResults("gap@production", getDay(1))) {
      assertThat(subscription.next().windowEnd()).isEqualTo(getDay(2));
      assertThatThrownBy(subscription::next)
          .hasMessageContaining("admin:gap@2 that end from " + getDay(3));
    }
  }

  @Test
  void liveSubscriptionMovesWithoutGapOrRepeatAcrossTheLossOfItsGateway() {
    pipelines.importDays("feed", 1, 1);
    client.openDataset("feed");
    String text = "flow feed\ninput feed\nbar 100ms\noutput x = %d * latest(feed.price, 36500d)";
    pipelines.startStream(text.formatted(2), null);
    Run old = pipelines.startStream(text.formatted(1), null);
    client.setAlias("feed@2", "production", null);
    var windows = new ArrayList<ResultWindow>();

    try (Subscription subscription = client.subscribeResults("feed@production", null)) {
      windows.add(subscription.next());
      client.setAlias("feed@1", "production", null);
      client.stopStream(old.runId());
      cluster.listNodes(NodeRole.GATEWAY).getFirst().kill();
      while (windows.size() < 30 || windows.getLast().source().equals("admin:feed@2")) {
        windows.add(subscription.next());
      }
    }

    Instant moveTime = client.listAliases("feed").getLast().firstWindowEnd();
    for (int index = 0; index < windows.size(); index++) {
      ResultWindow window = windows.get(index);
      assertThat(window.windowEnd())
          .isEqualTo(windows.getFirst().windowEnd().plusMillis(100L * index));
      assertThat(window.values().get("x"))
          .containsExactly(window.source().equals("admin:feed@2") ? 1 : 2);
      if (window.windowEnd().isBefore(moveTime)) {
        assertThat(window.source()).isEqualTo("admin:feed@2");
      }
    }
  }

  @Test
  void onSealRunKeepsAChainCurrentUntilItIsCancelled() {
    pipelines.importDays("daily", 1, 1);
    pipelines.runFlow(SCALED.formatted("daily", 2));
    Path flow =
        cluster.writeFile("next.flow", "input \"daily@1\" as d\nbar 1d\noutput y = last(d.x) + 1");
    String runId = cluster.runCli("run", flow, "--on-seal").requireOutput();

    try (Subscription subscription = client.subscribeResults(runId, null)) {
      assertThat(subscription.next().values().get("y")).containsExactly(3);
      assertThat(client.getRun(runId).waitingFor()).isEqualTo("admin:daily@1");
      cluster.listNodes(NodeRole.GATEWAY).getFirst().kill();
      cluster.restartNode(cluster.listNodes(NodeRole.COORDINATOR).getFirst());
      pipelines.importDays("daily", 2, 3);
      assertThat(subscription.next().values().get("y")).containsExactly(5);
      assertThat(subscription.next().values().get("y")).containsExactly(7);
    }

    assertThat(client.cancelRun(runId).publishedWindowCount()).isEqualTo(3);
    waitUntil(() -> pipelines.listRunningRuns().isEmpty());
  }

  @Test
  void onSealRunHasOneUnfinishedPublicationAtATime() {
    pipelines.importDays("backlog", 1, 1);
    Path flow = cluster.writeFile("backlog.flow", SCALED.formatted("backlog", 1));
    String runId = cluster.runCli("run", flow, "--on-seal").requireOutput();
    waitUntil(() -> client.getRun(runId).publishedWindowCount() == 1);
    cluster.listNodes(NodeRole.WORKER).getFirst().kill();

    for (int day = 2; day <= 4; day++) {
      pipelines.importDays("backlog", day, day);
      waitUntil(() -> pipelines.listRunningRuns().size() > 1);
      // The gateways attend to the run once a second.
      Futures.sleep(Duration.ofMillis(1500));
    }
    assertThat(pipelines.listRunningRuns()).hasSize(2);

    cluster.startAllNodes();
    waitUntil(() -> client.getRun(runId).publishedWindowCount() == 4);
  }

  @Test
  void followsIntoParquetUntilTheRequestedWindow() {
    pipelines.importDays("bounded", 1, 3);
    String runId =
        client
            .submitRun(RunRequest.builder(SCALED.formatted("bounded", 1)).setOnSeal(true).build())
            .runId();
    Path followed = cluster.writeFile("followed.parquet", "");
    Path downloaded = cluster.writeFile("downloaded.parquet", "");

    cluster
        .runCli("results", "get", runId, "--follow", "--to", getDay(3), "-o", followed)
        .requireOutput();

    cluster.runCli("results", "get", runId, "--to", getDay(3), "-o", downloaded).requireOutput();
    assertThat(client.getRun(runId).publishedThrough()).isAfterOrEqualTo(getDay(3));
    assertThat(followed).isNotEmptyFile().hasSameBinaryContentAs(downloaded);

    Path ofVersion = cluster.writeFile("version.parquet", "");
    String version = client.getRun(runId).flowName() + "@1";
    cluster
        .runCli("results", "get", version, "--follow", "--to", getDay(3), "-o", ofVersion)
        .requireOutput();
    assertThat(ofVersion).hasSameBinaryContentAs(downloaded);
  }

  @Test
  void retriedOnSealRunPublishesNoRevertedRow() {
    pipelines.importDays("undone", 1, 1);
    Run run =
        client.submitRun(RunRequest.builder(SCALED.formatted("undone", 1)).setOnSeal(true).build());
    waitUntil(() -> client.getRun(run.runId()).publishedWindowCount() == 1);
    client.cancelRun(run.runId());
    pipelines.importDays("undone", 2, 2);
    cluster.runCli("dataset", "revert", "undone", "--to", run.snapshotId()).requireOutput();

    client.retryRun(run.runId());

    assertThat(client.awaitRun(run.runId()).error().message()).contains("'undone'", "superseded");
    assertThat(pipelines.readRows("undone@1")).containsExactly("A,1.0");
  }

  @Test
  void retriedStreamDoesNotMoveARevertedFrontier() {
    pipelines.importDays("pulse", 1, 1);
    client.openDataset("pulse");
    pipelines.importDays("weights", 1, 1);
    String snapshotId = cluster.runCli("snapshot", "seal", "weights").requireOutput();
    String text =
        "input pulse\ninput weights\nbar 1s\noutput x = last(pulse.price) * last(weights.price)";
    String runId =
        client.submitRun(RunRequest.builder(text).setMode(Run.Mode.LIVE).build()).runId();
    client.cancelRun(runId);
    cluster.runCli("dataset", "revert", "weights", "--to", snapshotId).requireOutput();

    assertThat(cluster.runCli("runs", "retry", runId).stderr()).contains("'weights'", "superseded");
    assertThat(client.getDataset("weights").frontier()).isEqualTo(getDay(1));
  }

  @Test
  void refusesToRetryAStreamOverARevertedLiveDataset() {
    pipelines.importDays("opened", 1, 1);
    client.openDataset("opened");
    String text = "input opened\nbar 1s\noutput x = last(opened.price)";
    String runId =
        client.submitRun(RunRequest.builder(text).setMode(Run.Mode.LIVE).build()).runId();
    client.cancelRun(runId);
    cluster.runCli("dataset", "revert", "opened", "--to=empty").requireOutput();

    assertThat(cluster.runCli("runs", "retry", runId).stderr()).contains("Start a new stream");
    assertThat(client.getRun(runId).state()).isEqualTo(Run.State.CANCELLED);
  }

  @Test
  void onSealRunFailsOnceABackfillIsSealed() {
    pipelines.importDays("history", 2, 2);
    Run run =
        client.submitRun(
            RunRequest.builder(SCALED.formatted("history", 1)).setOnSeal(true).build());
    pipelines.importRows(
        "history", List.of("B,2024-01-01T00:00Z,2024-01-01T00:00Z,1"), "--backfill");
    pipelines.importDays("history", 3, 3);

    assertThat(client.awaitRun(run.runId()).error().message()).contains("'history'", "superseded");
    assertThat(pipelines.readRows(run.runId())).containsExactly("A,2.0");
  }
}
