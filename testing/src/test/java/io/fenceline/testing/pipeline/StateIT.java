package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.StoredCheckpoint;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows with states on a cluster. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StateIT {
  private static final String TOTAL =
      """
      flow %1$s
      input %1$s
      bar 1d
      start 2024-01-02
      state total = coalesce(prior(total), 0) + coalesce(last(%1$s.price), 0)
      output total = total
      """;

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(2).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
  }

  private static Instant getDay(int day) {
    return Instant.parse("2024-01-%02dT00:00:00Z".formatted(day));
  }

  private static List<Long> listCheckpointWindows(Run run) {
    return new FlowClient(cluster.getContext())
        .listCheckpoints(run.flowId()).stream().map(StoredCheckpoint::window).toList();
  }

  @ParameterizedTest
  @EnumSource(
      value = Run.Mode.class,
      names = {"BATCH", "REPLAY"})
  void runsContinueEachOtherInAnyOrder(Run.Mode mode) {
    String name = mode.name().toLowerCase(Locale.ROOT);
    String text = TOTAL.formatted(name);
    pipelines.importDays(name, 1, 6);

    Run late = client.runFlow(RunRequest.builder(text).setMode(mode).setFrom(getDay(5)).build());
    pipelines.importDays(name, 7, 8);
    Run next = client.runFlow(RunRequest.builder(text).setMode(mode).setFrom(getDay(7)).build());
    Run whole = client.runFlow(RunRequest.builder(text).setMode(mode).build());

    assertThat(pipelines.readRows(late.runId())).containsExactly("A,18.0");
    assertThat(pipelines.readRows(next.runId())).containsExactly("A,33.0");
    assertThat(pipelines.readRows(whole.runId()))
        .containsExactly("A,3.0", "A,7.0", "A,12.0", "A,18.0", "A,25.0", "A,33.0");
    long firstWindow = Times.toNanos(getDay(1)) / Times.DAY;
    assertThat(listCheckpointWindows(whole)).contains(firstWindow + 5, firstWindow + 7);
    cluster.runCli("results", "verify", next.runId()).requireOutput();
  }

  @Test
  void weeklyWindowsIncludeTheBarsBetweenThem() {
    pipelines.importDays("weekly", 1, 15);
    String text = TOTAL.formatted("weekly") + "calendar XNYS\nwindow week";

    Run run = client.runFlow(RunRequest.builder(text).build());

    assertThat(pipelines.readRows(run.runId())).containsExactly("A,14.0", "A,64.0");
    assertThat(run.publishedThrough()).isEqualTo("2024-01-12T21:00:00Z");
  }

  @Test
  void statesReadAndFeedOtherFlows() {
    pipelines.importDays("chain", 1, 6);
    client.runFlow(RunRequest.builder(TOTAL.formatted("chain")).setFrom(getDay(5)).build());
    String text =
        """
        input "chain@1" as up
        bar 1d
        start 2024-01-01
        state sum = coalesce(prior(sum), 0) + last(up.total)
        output sum = sum
        """;

    Run run = client.runFlow(RunRequest.builder(text).setFrom(getDay(5)).build());

    assertThat(pipelines.readRows(run.runId())).containsExactly("A,40.0");
    cluster.runCli("results", "verify", run.runId()).requireOutput();
    assertThat(cluster.runCli("results", "drift", "chain@1").stderr()).contains("has states");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamCountsEveryBarOnceAcrossWorkerFailures(boolean readsFlow) {
    String name = "feed_" + readsFlow;
    Path file =
        cluster.writeFile("feed.csv", "symbol,event_time,price\nA,%s,1\n".formatted(Instant.now()));
    cluster.runCli("feed", "send", name, file, "--repeats", "records").requireOutput();
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    String header = "input %s as source\nbar 100ms\n";
    if (readsFlow) {
      pipelines.startStream(
          "flow up\n" + header.formatted(name) + "output price = latest(source.price, 1h)", start);
    }
    String text =
        header.formatted(readsFlow ? "\"up@1\"" : name)
            + "window 200ms\nstart %s\nstate n = coalesce(prior(n), 0) + latest(source.price, 1h)\noutput n = n"
                .formatted(start);
    Run run = pipelines.startStream(text, start.plusSeconds(1));
    waitUntil(() -> {
      client.getRun(run.runId()).checkNotFailed();
      return !listCheckpointWindows(run).isEmpty();
    });

    cluster.listNodes(NodeRole.WORKER).forEach(cluster::restartNode);
    int rowCount = pipelines.readRows(run.runId()).size();
    waitUntil(() -> {
      client.getRun(run.runId()).checkNotFailed();
      return pipelines.readRows(run.runId()).size() > rowCount + 10;
    });
    client.stopStream(run.runId());

    List<Double> counts =
        pipelines.readRows(run.runId()).stream()
            .map(row -> Double.valueOf(row.substring("A,".length())))
            .toList();
    assertThat(counts)
        .isEqualTo(IntStream.range(0, counts.size()).mapToObj(index -> 12.0 + 2 * index).toList());
    cluster.runCli("results", "verify", run.runId()).requireOutput();
  }

  @Test
  void startsNoStateForAKeyThatTheUpstreamFlowHasDropped() {
    pipelines.importRows("dropped", List.of("B,2024-01-02T00:00Z,2024-01-02T00:00Z,1"));
    pipelines.importDays("dropped", 1, 7);
    pipelines.runFlow(
        "flow dropped\ninput dropped\nbar 1d\ndelay 0s\noutput x = last(dropped.price)");

    Run run =
        pipelines.runFlow(
            """
            input "dropped@1" as up
            bar 1d
            delay 0s
            start 2024-01-05
            state total = coalesce(prior(total), 0) + coalesce(latest(up.x, 30d), 0)
            output mean = cs_mean(total)
            output earlier = cs_max(ts_max(last(up.x), 8, min_count = 1))
            """);

    assertThat(pipelines.readRows(run.runId())).containsExactly(",6.0,6.0", ",13.0,7.0");
  }

  @Test
  void estimatesTheWindowsBetweenTheUsableCheckpointAndTheRun() {
    pipelines.importDays("estimated", 1, 28);
    String text = TOTAL.formatted("estimated");
    client.runFlow(RunRequest.builder(text).setTo(getDay(20)).build());

    CostEstimate resumed = readCost(RunRequest.builder(text).setFrom(getDay(25)));
    CostEstimate fromStart = readCost(RunRequest.builder(text).setRecompute(true));
    CostEstimate recomputed =
        readCost(RunRequest.builder(text).setRecompute(true).setFrom(getDay(25)));

    assertThat(resumed.setupNanos() - fromStart.setupNanos()).isEqualTo(5 * resumed.windowNanos());
    assertThat(recomputed.setupNanos() - fromStart.setupNanos())
        .isEqualTo(23 * recomputed.windowNanos());
  }

  private static CostEstimate readCost(RunRequest.Builder request) {
    RunId runId = RunId.parse(client.runFlow(request.build()).runId());
    return cluster
        .getContext()
        .getGroupClient()
        .call(new GateQuery.GetRunSpec(runId))
        .flow()
        .cost();
  }

  @Test
  void readerShowsThatItWaitsForItsInputFlow() {
    pipelines.importDays("awaited", 1, 6);
    client.runFlow(RunRequest.builder(TOTAL.formatted("awaited")).setTo(getDay(3)).build());
    String reader = "input \"awaited@1\" as up\nbar 1d\noutput x = last(up.total)";
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::pause);
    try {
      Run run = client.submitRun(RunRequest.builder(reader).build());

      assertThat(client.getRun(run.runId()).waitReason())
          .contains("It needs windows of", "awaited@1");
    } finally {
      cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::resume);
    }
  }
}
