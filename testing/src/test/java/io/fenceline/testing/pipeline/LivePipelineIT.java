package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Live flows that read imported datasets and other flows. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LivePipelineIT {
  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).gateways(2).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
  }

  @AfterEach
  void stopStreams() {
    cluster.startAllNodes();
    pipelines.listRunningRuns().forEach(run -> client.cancelRun(run.runId()));
  }

  private static void sendPrice(String dataset, int price) {
    Path file =
        cluster.writeFile(
            "feed.csv", "symbol,event_time,price\nA,%s,%d\n".formatted(Instant.now(), price));
    cluster.runCli("feed", "send", dataset, file, "--repeats", "records").requireOutput();
  }

  private static void awaitRow(Run run, String expected) {
    waitUntil(() -> {
      client.getRun(run.runId()).checkNotFailed();
      return pipelines.readRows(run.runId()).contains(expected);
    });
  }

  private static boolean isLive(String dataset) {
    return client.listDatasets().stream()
        .anyMatch(each -> each.name().equals(dataset) && each.isLive());
  }

  /** A replay fails if any window differs from the published one. */
  private static void assertReplayAgrees(String text, Instant from, Run stopped) {
    cluster.runCli("snapshot", "seal").requireOutput();
    Run replay =
        client.runFlow(
            RunRequest.builder(text)
                .setMode(Run.Mode.REPLAY)
                .setFrom(from)
                .setTo(stopped.publishedThrough())
                .build());
    assertThat(replay.computedWindowCount()).isEqualTo(stopped.windowCount());
    cluster.runCli("results", "verify", stopped.runId()).requireOutput();
  }

  @Test
  void streamReadsAnImportedDatasetAndItsLaterDeliveries() {
    pipelines.importDays("weights", 1, 2);
    sendPrice("quotes", 100);
    String text =
        """
        input quotes
        input weights
        bar 100ms
        output x = latest(quotes.price, 1h) * latest(weights.price, 36500d)
        """;
    Instant from = Instant.now();
    Run run = pipelines.startStream(text, from);
    awaitRow(run, "A,200.0");

    String third = "A,2024-01-03T00:00Z,2024-01-03T00:00Z,3";
    assertThat(pipelines.importRows("weights", List.of(third))).contains("the rows are known from");
    awaitRow(run, "A,300.0");
    Run stopped = client.stopStream(run.runId());
    waitUntil(() -> !isLive("weights"));

    assertThat(
            pipelines.importRows(
                "weights", List.of(third, "A,2024-01-04T00:00Z,2024-01-04T00:00Z,4")))
        .contains("Imported 1 rows", "the rows are known from");
    assertThat(isLive("quotes")).isTrue();
    assertReplayAgrees(text, from, stopped);
    awaitRow(pipelines.startStream(text, Instant.now()), "A,400.0");
  }

  @Test
  void chainStartsAndEndsItsUpstreamStreamsAndSurvivesFaults() {
    sendPrice("trades", 1);
    String first = "flow first\ninput trades\nbar 100ms\noutput x = latest(trades.price, 1h)";
    String second = "flow second\ninput \"first@1\" as up\nbar 200ms\noutput x = 10 * last(up.x)";
    String third =
        """
        input "second@1" as up
        input trades
        bar 200ms
        output x = latest(up.x, 1s) + latest(trades.price, 1h)
        output n = ts_count(last(up.x), 3)
        """;
    for (String text : List.of(first, second)) {
      client.stopStream(pipelines.startStream(text, null).runId());
    }
    Instant from = Instant.now();
    Run run = pipelines.startStream(third, from);
    awaitRow(run, "A,11.0,3.0");

    cluster.listNodes(NodeRole.GATEWAY).getLast().kill();
    cluster.listNodes(NodeRole.WORKER).getFirst().kill();
    sendPrice("trades", 2);
    awaitRow(run, "A,22.0,3.0");
    Run stopped = client.stopStream(run.runId());

    waitUntil(() -> pipelines.listRunningRuns().isEmpty());
    assertReplayAgrees(third, from, stopped);
  }

  @Test
  void readerOfALongerWindowDoesNotRunAheadOfTheClock() {
    sendPrice("fixings", 1);
    pipelines.startStream("flow slow\ninput fixings\nbar 1d\noutput x = last(fixings.price)", null);

    Run run =
        pipelines.startStream(
            "input \"slow@1\" as up\nbar 200ms\noutput x = latest(up.x, 1s)", null);

    waitUntil(() -> client.getRun(run.runId()).checkNotFailed().windowCount() > 5);
    assertThat(client.getRun(run.runId()).publishedThrough()).isBeforeOrEqualTo(Instant.now());
  }

  @Test
  void streamSharesItsUpstreamsStreamAndOutlivesIt() {
    sendPrice("prices", 1);
    Instant from = Instant.now();
    Run upstream =
        pipelines.startStream(
            "flow shared\ninput prices\nbar 100ms\noutput x = latest(prices.price, 1h)",
            from.plusSeconds(1));
    Run run =
        pipelines.startStream("input \"shared@1\" as up\nbar 100ms\noutput x = -last(up.x)", from);
    waitUntil(() -> client.getRun(run.runId()).windowCount() > 20);
    waitUntil(() -> pipelines.listRunningRuns().size() == 2);

    client.stopStream(upstream.runId());
    sendPrice("prices", 2);

    awaitRow(run, "A,-2.0");
    assertThat(pipelines.readRows(run.runId())).startsWith("A,-1.0");
  }

  @Test
  void readerNamesTheSilentProducersOfItsInputFlow() {
    sendPrice("bids", 1);
    client
        .getConnection()
        .call(
            FeedApi.OPEN,
            new FeedApi.OpenProducerRequest(
                "bids", "idle", "s", false, ImportApi.Repeats.RECORDS, false));
    pipelines.startStream(
        "flow bid\ninput bids\nbar 200ms\noutput x = latest(bids.price, 1h)", null);
    Run run =
        pipelines.startStream("input \"bid@1\" as up\nbar 200ms\noutput x = last(up.x)", null);
    awaitRow(run, "A,1.0");

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          var request =
              new ResultApi.ExplainRequest(
                  run.runId(), client.getRun(run.runId()).publishedThrough(), "A", null, null);
          assertThat(
                  client.getConnection().call(ResultApi.EXPLAIN_VALUE, request).silentProducers())
              .containsExactly("idle");
        });
  }
}
