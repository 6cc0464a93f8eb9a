package io.fenceline.testing.ingest;

import static io.fenceline.testing.ingest.SinkFixture.getDay;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.SinkApi.Layout;
import io.fenceline.client.results.SinkApi.State;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka sinks while gateways and the broker fail. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaSinkFaultIT {
  private static final int STEP_DAY_COUNT = 30;

  @AutoClose private static KafkaBroker broker;
  @AutoClose private static SinkTopics topics;
  @AutoClose private static TestCluster cluster;
  private static SinkFixture sinks;

  private int publishedDay = 1;

  @BeforeAll
  static void startServers(@TempDir Path brokerDirectory) throws IOException {
    broker = new KafkaBroker(brokerDirectory);
    topics = new SinkTopics(broker.getAddress());
    cluster = SinkFixture.createCluster(2).start();
    sinks = new SinkFixture(cluster, topics);
  }

  @Test
  void writesEachRowOnceWhenGatewaysStopInsideTransactions() {
    sinks.createInput("backlog", 1_000, 20 * STEP_DAY_COUNT);
    sinks.runFlow("backlog", 1, 0, publishedDay);
    sinks.getClient().setAlias("backlog@1", "production", getDay(0));
    sinks.getClient().addSink(sinks.createSink("backlog@production", "backlog"));
    sinks.awaitWindow("backlog", getDay(publishedDay));

    NodeProcess paused = pauseWriterInsideTransaction(1);
    Recordings.waitUntil(
        () -> topics.readCursor("backlog").contains(getDay(publishedDay).toString()));
    paused.resume();
    sinks.awaitWindow("backlog", getDay(publishedDay));
    sinks.runFlow("backlog", 10, publishedDay, publishedDay + 1);
    sinks.getClient().setAlias("backlog@2", "production", null);
    int moveDay = ++publishedDay;
    sinks.awaitWindow("backlog", getDay(publishedDay));
    NodeProcess killed = pauseWriterInsideTransaction(10);
    killed.kill();
    sinks.awaitWindow("backlog", getDay(publishedDay));
    cluster.startNode(killed);

    sinks.assertRows("backlog", "backlog@production");
    assertThat(topics.readRecords("backlog"))
        .hasSize(1_000 * publishedDay)
        .filteredOn(record -> SinkFixture.getHeader(record, "source").equals("admin:backlog@1"))
        .hasSize(1_000 * (moveDay - 1));
    assertThat(topics.readRecords("backlog", IsolationLevel.READ_UNCOMMITTED).size())
        .as("records, with those of aborted transactions")
        .isGreaterThan(1_000 * publishedDay);
  }

  /** Publishes further windows until a pause of the sink's gateway leaves a transaction open. */
  private NodeProcess pauseWriterInsideTransaction(int factor) {
    while (true) {
      NodeProcess gateway = cluster.getNode(sinks.awaitState("backlog", State.RUNNING).gateway());
      sinks.runFlow("backlog", factor, publishedDay, publishedDay + STEP_DAY_COUNT);
      publishedDay += STEP_DAY_COUNT;
      long deadline = System.nanoTime() + Duration.ofSeconds(5).toNanos();
      while (!topics.hasOpenTransaction("backlog") && System.nanoTime() < deadline) {
        Thread.onSpinWait();
      }
      gateway.pause();
      // A commit that the gateway had already sent completes meanwhile.
      Futures.sleep(Duration.ofMillis(500));
      if (topics.hasOpenTransaction("backlog")) {
        return gateway;
      }
      gateway.resume();
      sinks.awaitWindow("backlog", getDay(publishedDay));
    }
  }

  @Test
  void followsALiveAliasAcrossAMoveAndRestartsOfTheBrokerAndGateway() {
    sinks.createInput("stream", 2, 1);
    sinks.getClient().openDataset("stream");
    Run first = startStream(1);
    Run second = startStream(10);
    sinks.getClient().setAlias("stream@1", "production", null);
    sinks
        .getClient()
        .addSink(sinks.createSink("stream@production", "stream").withLayout(Layout.WINDOWS));
    sinks.awaitWindow("stream", Instant.now());

    broker.stopServer();
    sinks.getClient().setAlias("stream@2", "production", null);
    broker.startServer();
    NodeProcess gateway = cluster.getNode(sinks.getStatus("stream").gateway());
    cluster.restartNode(gateway);
    sinks.awaitWindow("stream", Instant.now());
    sinks.getClient().removeSink("stream");
    sinks.getClient().stopStream(first.runId());
    sinks.getClient().stopStream(second.runId());

    List<ResultWindow> actual =
        topics.readRecords("stream").stream()
            .map(record -> Codec.fromJson(record.value(), ResultWindow.class))
            .toList();
    var expected = new ArrayList<ResultWindow>();
    Instant start = actual.getFirst().windowEnd().minusSeconds(1);
    try (Subscription windows =
        sinks.getClient().readWindows("stream@production", start, actual.getLast().windowEnd())) {
      windows.forEachRemaining(expected::add);
    }
    assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
    assertThat(actual.stream().map(ResultWindow::source).distinct())
        .containsExactly("admin:stream@1", "admin:stream@2");
  }

  private static Run startStream(int factor) {
    String text =
        "flow stream\ninput stream\nbar 1s\noutput x = %d * count(stream.price)".formatted(factor);
    return sinks.getClient().submitRun(RunRequest.builder(text).setMode(Run.Mode.LIVE).build());
  }
}
