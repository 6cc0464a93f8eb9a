package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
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
}
