package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
    sendPrice(dataset, price, Instant.now());
  }

  private static void sendPrice(String dataset, int price, Instant eventTime) {
    Path file =
        cluster.writeFile(
            "feed.csv", "symbol,event_time,price\nA,%s,%d\n".formatted(eventTime, price));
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
  void subscriberOfABacktestedVersionFollowsTheStreamThatAReaderStarted() {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(1);
    pipelines.importRows(
        "backtested",
        List.of(
            "A,%1$s,%1$s,1".formatted(start.minusSeconds(2)), "A,%1$s,%1$s,2".formatted(start)));
    cluster.runCli("snapshot", "seal", "backtested").requireOutput();
    pipelines.runFlow("flow features\ninput backtested\nbar 1s\noutput x = last(backtested.price)");
    cluster.runCli("dataset", "open", "backtested").requireOutput();
    Run reader =
        pipelines.startStream(
            "flow alpha\ninput \"features@1\" as f\nbar 1s\noutput y = last(f.x)", start);
    waitUntil(() -> client.getRun(reader.runId()).publishedWindowCount() > 0);

    var request = ResultApi.SubscribeRequest.of("features@1").withStartAtLatest(true);
    try (var subscription = new Subscription(client.getConnection(), request)) {
      Instant now = Instant.now();
      Instant windowEnd;
      do {
        assertThat(subscription.hasNext()).isTrue();
        windowEnd = subscription.next().windowEnd();
      } while (windowEnd.isBefore(now.plusSeconds(2)));
    }
  }

  @Test
  void verifiesADeepChainWithSharedInputs() {
    sendPrice("lattice", 1);
    String runId = "";
    for (int level = 0; level < 32; level++) {
      var text =
          new StringBuilder(
              "flow level%d\ninput lattice\nbar 1s\noutput x = last(lattice.price)\n"
                  .formatted(level));
      for (int input = Math.max(0, level - 4); input < level; input++) {
        text.append(
            "input \"level%1$d@1\" as u%1$d\noutput x%1$d = last(u%1$d.x)\n".formatted(input));
      }
      runId =
          client
              .submitRun(RunRequest.builder(text.toString()).setMode(Run.Mode.LIVE).build())
              .runId();
    }
    String lastRunId = runId;
    waitUntil(() -> client.getRun(lastRunId).publishedWindowCount() > 0);
    pipelines.listRunningRuns().forEach(run -> client.stopStream(run.runId()));

    assertThat(cluster.runCli("results", "verify", lastRunId).exitCode()).isZero();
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
    assertThat(pipelines.importRows("weights", List.of(third))).contains("they are visible from");
    awaitRow(run, "A,300.0");
    Run stopped = client.stopStream(run.runId());
    assertThat(isLive("weights")).isTrue();
    cluster.runCli("dataset", "close", "weights").requireOutput();
    assertThat(isLive("weights")).isFalse();

    assertThat(
            pipelines.importRows(
                "weights", List.of(third, "A,2024-01-04T00:00Z,2024-01-04T00:00Z,4")))
        .contains("Imported 1 rows", "they are visible from");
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
  void readerOfWindowsThatABatchRunPublishedEarlyDoesNotRunAheadOfTheClock() {
    pipelines.importDays("levels", 1, 2);
    Instant from = Instant.now();
    cluster.runCli("dataset", "open", "levels").requireOutput();
    cluster.runCli("snapshot", "seal", "levels").requireOutput();
    pipelines.runFlow("flow rare\ninput levels\nbar 10000d\noutput x = last(levels.price)");
    client.runFlow(
        RunRequest.builder(
                "flow early\ninput \"rare@1\" as up\nbar 1s\noutput x = latest(up.x, 10000d)")
            .setFrom(from.minusSeconds(5))
            .setTo(from.plusSeconds(600))
            .build());

    Run run = pipelines.startStream("input \"early@1\" as up\nbar 1s\noutput x = last(up.x)", null);

    waitUntil(() -> client.getRun(run.runId()).checkNotFailed().windowCount() > 2);
    assertThat(client.getRun(run.runId()).publishedThrough()).isBeforeOrEqualTo(Instant.now());
  }

  @Test
  void streamThatStartsBeforeItsFeedNotesRecordsThatMissTheirBar() {
    sendPrice("slow_feed", 1);
    String text = "input slow_feed\nbar 4s\noutput x = last(slow_feed.price)";
    Run run = pipelines.startStream(text, null);
    Run explicitRun = pipelines.startStream(text + " + 1\ndelay 0s", null);
    assertThat(run.notes()).isEmpty();

    // A record with the last bar's end as its event time misses that bar.
    waitUntil(() -> {
      sendPrice("slow_feed", 2, Instant.ofEpochSecond(Instant.now().getEpochSecond() / 4 * 4));
      // The gateway samples again only once the row count has doubled, so it must stay small.
      Futures.sleep(Duration.ofSeconds(1));
      return !client.getRun(run.runId()).checkNotFailed().notes().isEmpty();
    });

    assertThat(client.getRun(explicitRun.runId()).notes()).isEmpty();
    waitUntil(() ->
        cluster
            .runCli("runs", "show", run.runId())
            .requireOutput()
            .contains("Most records of 'slow_feed'"));
  }

  @Test
  void punctualHistoryDoesNotHideAStreamsNoteOnRecordsThatMissTheirBar() {
    pipelines.importRows(
        "long_history",
        IntStream.range(0, 10_000)
            .mapToObj(
                index -> "A,%1$s,%1$s,1".formatted(Instant.ofEpochSecond(1_700_000_000L + index)))
            .toList());
    sendPrice("long_history", 1);
    Run run =
        pipelines.startStream(
            "input long_history\nbar 4s\noutput x = last(long_history.price)", null);
    assertThat(run.notes()).isEmpty();

    // A record with the last bar's end as its event time misses that bar.
    waitUntil(() -> {
      sendPrice("long_history", 2, Instant.ofEpochSecond(Instant.now().getEpochSecond() / 4 * 4));
      Futures.sleep(Duration.ofSeconds(1));
      return !client.getRun(run.runId()).checkNotFailed().notes().isEmpty();
    });

    waitUntil(() ->
        cluster
            .runCli("runs", "show", run.runId())
            .requireOutput()
            .contains("Most recent records of 'long_history'"));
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

  private static List<String> listRunningIds() {
    return pipelines.listRunningRuns().stream().map(Run::runId).toList();
  }

  @Test
  void readerHasItsOwnUpstreamStreamUntilAnotherHasCaughtUp() {
    sendPrice("marks", 1);
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    pipelines.startStream(
        "flow behind\ninput marks\nbar 200ms\noutput x = latest(marks.price, 1h)",
        Instant.now().minusSeconds(60));

    Run run =
        pipelines.startStream("input \"behind@1\" as up\nbar 200ms\noutput x = last(up.x)", null);

    await().atMost(Duration.ofMinutes(1)).until(() -> listRunningIds().size() == 3);
    List<String> runIds = listRunningIds();
    // Several scans of the supervisor must leave that stream running.
    Futures.sleep(Duration.ofSeconds(3));
    assertThat(listRunningIds()).hasSize(3).isEqualTo(runIds);
    cluster.startAllNodes();
    awaitRow(run, "A,1.0");
    waitUntil(() -> listRunningIds().size() == 2);
  }

  @Test
  void readersShareTheirOwnUpstreamRunInsteadOfAQueuedOne() {
    pipelines.importDays("queued", 1, 9);
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    client.submitRun(
        RunRequest.builder("flow queued\ninput queued\nbar 1d\noutput x = last(queued.price)")
            .build());
    String text = "input \"queued@1\" as up\nbar 1d\noutput x = last(up.x) * ";
    Instant from = Instant.parse("2024-01-08T00:00:00Z");

    Run first =
        client.submitRun(
            RunRequest.builder(text + "ts_count(last(up.x), 2)").setFrom(from).build());
    await().atMost(Duration.ofMinutes(1)).until(() -> listRunningIds().size() == 3);
    Run second = client.submitRun(RunRequest.builder(text + 3).setFrom(from).build());

    // Several scans of the supervisor must start no further run.
    Futures.sleep(Duration.ofSeconds(3));
    assertThat(listRunningIds()).hasSize(4);
    cluster.startAllNodes();
    waitUntil(() -> listRunningIds().isEmpty());
    assertThat(pipelines.readRows(first.runId())).containsExactly("A,18.0");
    assertThat(pipelines.readRows(second.runId())).containsExactly("A,27.0");
  }

  @Test
  void readerGetsTheUpstreamWindowsThatALongerSessionAddsToItsLookback() {
    sendPrice("closes", 1);
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    IntFunction<String> formatSession =
        index -> start.plusSeconds(10L * index) + "," + start.plusSeconds(10L * index + 10);
    client.addCalendar(
        "DESK",
        IntStream.range(-10, 60)
            .mapToObj(formatSession)
            .collect(joining("\n", "open,close\n", "\n"))
            .getBytes(UTF_8));
    pipelines.startStream(
        "flow close\ninput closes\ncalendar DESK\nbar 1s\noutput x = latest(closes.price, 1h)",
        null);
    Run run =
        pipelines.startStream(
            """
            input "close@1" as up
            calendar DESK
            bar 1s
            start %s
            state total = coalesce(prior(total), 0) + lag(last(up.x), 1, scope = "time_of_day")
            output total = total
            """
                .formatted(start),
            null);
    waitUntil(() -> client.getRun(run.runId()).checkNotFailed().windowCount() > 0);

    client.updateCalendar(
        "DESK",
        "open,close\n%s,%s\n"
            .formatted(start.plusSeconds(600), start.plusSeconds(615))
            .getBytes(UTF_8));
    // The next attempt has the extended calendar.
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    Instant changeTime = Instant.now();
    cluster.startAllNodes();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            client.getRun(run.runId()).checkNotFailed().publishedThrough().isAfter(changeTime));
  }

  @Test
  void pastWindowsDoNotNameTheProducersThatAreSilentNow() {
    sendPrice("asks", 1);
    Instant start = Instant.now();
    client
        .getConnection()
        .call(
            FeedApi.OPEN,
            FeedApi.OpenProducerRequest.of("asks", "idle", "s")
                .withRepeats(ImportApi.Repeats.RECORDS));
    Instant openTime = Instant.now();
    waitUntil(() -> client.getDataset("asks").frontier().isAfter(openTime.plusSeconds(6)));
    Instant windowEnd = start.truncatedTo(ChronoUnit.SECONDS).plusSeconds(3);

    Run run = pipelines.startStream("input asks\nbar 1s\noutput x = sum(asks.price)", start);
    waitUntil(() -> {
      Instant end = client.getRun(run.runId()).checkNotFailed().publishedThrough();
      return end != null && end.isAfter(windowEnd);
    });

    var request = new ResultApi.ExplainRequest(run.runId(), windowEnd, "A", null, null);
    var explanation = client.getConnection().call(ResultApi.EXPLAIN_VALUE, request);
    assertThat(explanation.silentProducers()).isEmpty();
    assertThat(explanation.isSilenceUnknown()).isTrue();
  }

  @Test
  void readerNamesTheSilentProducersOfItsInputFlow() {
    sendPrice("bids", 1);
    client
        .getConnection()
        .call(
            FeedApi.OPEN,
            FeedApi.OpenProducerRequest.of("bids", "idle", "s")
                .withRepeats(ImportApi.Repeats.RECORDS));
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
