package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Subscribers of a stream that another stream replaces. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StreamHandoverIT {
  private static final String FLOW =
      "flow %s\ninput prices\nbar 200ms\ndelay %s\noutput x = %d * latest(prices.price, 36500d)";

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
    pipelines.importDays("prices", 1, 1);
    cluster.runCli("dataset", "open", "prices").requireOutput();
  }

  @AfterEach
  void cancelRuns() {
    pipelines.listRunningRuns().forEach(run -> client.cancelRun(run.runId()));
  }

  private static Run awaitWindow(Run run) {
    waitUntil(() -> client.getRun(run.runId()).checkNotFailed().windowCount() > 0);
    return client.getRun(run.runId());
  }

  @Test
  void newVersionStartsWithTheWindowsThatItsDelayStillWithholds() {
    Instant from = Instant.now().minus(Duration.ofHours(1));
    Run first = pipelines.startStream(FLOW.formatted("delayed", "1h", 1), from);
    client.setAlias("delayed@1", "production", null);
    pipelines.startStream(FLOW.formatted("delayed", "1h", 2), null);
    Instant handoverTime = Instant.now().minus(Duration.ofHours(1));
    waitUntil(() -> awaitWindow(first).publishedThrough().isAfter(handoverTime));

    client.setAlias("delayed@2", "production", null);
    Instant to = client.stopStream(first.runId()).publishedThrough().plusSeconds(1);

    assertThat(
            cluster
                .runCli(
                    "results", "get", "delayed@production", "--follow", "--from", from, "--to", to)
                .requireOutput())
        .contains("A,1.0", "A,2.0");
  }

  @Test
  void aliasSubscriberFailsAtAGapThatEndsAtAMove() {
    Instant from = Instant.now();
    Run first = awaitWindow(pipelines.startStream(FLOW.formatted("moved", "0s", 1), from));
    client.setAlias("moved@1", "production", null);
    Instant moveTime = client.stopStream(first.runId()).publishedThrough().plusSeconds(1);
    awaitWindow(pipelines.startStream(FLOW.formatted("moved", "0s", 2), moveTime));
    client.setAlias("moved@2", "production", moveTime);

    assertThat(
            cluster
                .runCli("results", "get", "moved@production", "--follow", "--from", from)
                .stderr())
        .contains("No run has published the windows of admin:moved@1", "to " + moveTime);
  }

  @Test
  void versionSubscriberFailsAtAGapBeforeALaterStream() {
    String text = FLOW.formatted("replaced", "0s", 3);
    Run first = pipelines.startStream(text, null);
    try (Subscription subscription = client.subscribeResults("replaced@1", null)) {
      assertThat(subscription.next()).isNotNull();

      pipelines.startStream(text, Instant.now().plus(Duration.ofHours(1)));
      client.stopStream(first.runId());

      assertThatThrownBy(() -> subscription.forEachRemaining(_ -> {}))
          .hasMessageContaining("No run has published the windows of admin:replaced@1");
    }
  }

  @Test
  void streamWithAFutureStartDoesNotHideTheRunningOne() {
    String text = FLOW.formatted("scheduled", "0s", 4);
    Instant to = awaitWindow(pipelines.startStream(text, null)).publishedThrough();
    client.setAlias("scheduled@1", "production", null);

    pipelines.startStream(text, Instant.now().plus(Duration.ofHours(1)));

    for (String source : List.of("scheduled@1", "scheduled@production")) {
      assertThat(cluster.runCli("results", "get", source, "--follow", "--to", to).requireOutput())
          .contains("A,4.0");
    }
  }

  @Test
  void slowSubscriberGetsTheOutcomeOfTheLastStream() {
    String text = FLOW.formatted("slow", "0s", 5);
    Instant from = Instant.now();
    RunId firstId = RunId.parse(pipelines.startStream(text, from).runId());
    RunId lastId = RunId.parse(client.cancelRun(pipelines.startStream(text, from).runId()).runId());
    var gate = new GateClient(cluster.getContext());
    try (Subscription subscription = client.subscribeResults("slow@1", null)) {
      assertThat(subscription.next()).isNotNull();

      // The session sees the last stream only once it has ended, as when its socket is blocked.
      gate.retryRun(lastId);
      cluster.getNode("gateway-1").pause();
      try {
        long cursor = gate.stopStream(firstId, "admin").cursor();
        waitUntil(() -> gate.getRun(lastId).cursor() > cursor);
        gate.cancelRun(lastId);
      } finally {
        cluster.getNode("gateway-1").resume();
      }

      assertThatThrownBy(() -> subscription.forEachRemaining(_ -> {}))
          .hasMessageContaining(lastId.text())
          .hasMessageContaining("cancelled");
    }
  }

  @Test
  void subscriberFailsIfTheCalendarEndsBeforeItsBound() {
    Instant close = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Instant open = close.minusSeconds(1);
    client.addCalendar("VENUE", "open,close\n%s,%s\n".formatted(open, close).getBytes(UTF_8));
    pipelines.startStream(FLOW.formatted("closed", "0s", 6) + "\ncalendar VENUE", open);
    client.setAlias("closed@1", "production", open);

    for (String source : List.of("closed@1", "closed@production")) {
      assertThat(
              cluster
                  .runCli("results", "get", source, "--follow", "--to", close)
                  .requireOutput()
                  .lines())
          .hasSize(6);
      assertThat(
              cluster
                  .runCli("results", "get", source, "--follow", "--to", close.plusSeconds(60))
                  .stderr())
          .contains("OUTSIDE_CALENDAR", "calendar update");
    }
  }

  @Test
  void streamThatWasStoppedBeforeItsStartHidesNoWindow() {
    String text = FLOW.formatted("unused", "0s", 7);
    client.stopStream(awaitWindow(pipelines.startStream(text, null)).runId());

    client.stopStream(pipelines.startStream(text, Instant.now().plus(Duration.ofHours(1))).runId());

    assertThat(cluster.runCli("results", "get", "unused@1", "--follow").requireOutput())
        .contains("A,7.0");
  }

  @Test
  void defaultStartIgnoresSeparateWindowsThatOnlyAReaderNeeded() {
    cluster.runCli("snapshot", "seal").requireOutput();
    Instant from = Instant.parse("2024-02-01T00:00:00Z");
    client.runFlow(
        RunRequest.builder(FLOW.formatted("read", "0s", 8))
            .setFrom(from)
            .setTo(from.plusSeconds(1))
            .build());

    client.runFlow(
        RunRequest.builder("input \"read@1\" as up\nbar 1s\noutput x = last(up.x)")
            .setFrom(from.minusSeconds(60))
            .setTo(from.minusSeconds(59))
            .build());

    assertThat(cluster.runCli("results", "get", "read@1", "--follow").requireOutput().lines())
        .hasSize(6);
  }
}
