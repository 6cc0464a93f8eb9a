package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ErrorCode;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class SubscriptionIT {
  private static final Duration WINDOW = Duration.ofMillis(100);

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = ApiCluster.createSmallCluster().gateways(2).start();
    Instant eventTime = Instant.now();
    String rows =
        IntStream.range(0, 2_000)
            .mapToObj(index -> "KEY" + index + "," + eventTime + "," + index + ".5\n")
            .collect(Collectors.joining());
    cluster
        .runCli(
            "feed",
            "send",
            "--repeats=revisions",
            "prices",
            cluster.writeFile("prices.csv", "symbol,event_time,price\n" + rows))
        .requireOutput();
  }

  private static RunRequest.Builder createRequest(String name, String output) {
    return RunRequest.builder(
            "flow %s\ninput prices\nbar 100ms\noutput %s = %s".formatted(name, name, output))
        .setMode(Run.Mode.LIVE);
  }

  private static String startStream(String name, String output) {
    return cluster.getClient().submitRun(createRequest(name, output).build()).runId();
  }

  /** Reads past the present, so that the last windows cannot have come from a socket's buffer. */
  private static void readPastNow(Subscription subscription, List<ResultWindow> windows) {
    Instant now = Instant.now();
    do {
      windows.add(subscription.next());
    } while (!windows.getLast().windowEnd().isAfter(now));
  }

  private static void assertEqualToPublished(List<ResultWindow> windows, String source) {
    assertThat(windows.stream().map(window -> Map.entry(window.windowEnd(), window.contentHash())))
        .containsExactlyElementsOf(cluster.getClient().readHashes(source).entrySet());
    assertThat(windows.getLast().windowEnd())
        .isEqualTo(windows.getFirst().windowEnd().plus(WINDOW.multipliedBy(windows.size() - 1)));
  }

  @Test
  void resumesWithoutGapOrDuplicateWhileGatewaysAreKilledAndPaused() {
    String runId = startStream("faults", "if(latest(prices.price, 1h) < 3, bar_index(), null)");
    var follower =
        CompletableFuture.supplyAsync(
            () -> cluster.runCli("results", "get", runId, "--follow"), Thread::startVirtualThread);
    var windows = new ArrayList<ResultWindow>();

    try (Subscription subscription = cluster.getClient().subscribeResults(runId, null)) {
      for (NodeProcess gateway : cluster.listNodes(NodeRole.GATEWAY)) {
        readPastNow(subscription, windows);
        gateway.kill();
        readPastNow(subscription, windows);
        cluster.startNode(gateway);
      }
      for (NodeProcess gateway : cluster.listNodes(NodeRole.GATEWAY)) {
        gateway.pause();
        readPastNow(subscription, windows);
        gateway.resume();
      }
      cluster.runCli("live", "stop", runId).requireOutput();
      subscription.forEachRemaining(windows::add);
    }

    assertEqualToPublished(windows, runId);
    assertThat(windows).allMatch(window -> window.keys().equals(List.of("KEY0", "KEY1", "KEY2")));
    assertThat(follower.join().requireOutput())
        .isEqualTo(cluster.runCli("results", "get", runId).requireOutput());
    assertThat(
            cluster
                .runCli("results", "verify", runId, "--json")
                .requireJson()
                .get("computed_window_count")
                .asInt())
        .isEqualTo(windows.size());
  }

  @Test
  void stalledSubscriberDelaysNobodyAndMissesNothing() {
    String outputs =
        IntStream.range(0, 40)
            .mapToObj(index -> "\noutput x" + index + " = stalled + " + index)
            .collect(Collectors.joining());
    String runId = startStream("stalled", "latest(prices.price, 1h)" + outputs);
    var windows = new ArrayList<ResultWindow>();

    try (Subscription stalled = cluster.getClient().subscribeResults(runId, null);
        Subscription active = cluster.getClient().subscribeResults(runId, null)) {
      // 30 windows of 0.7 MB are more than the stalled connection's buffers hold.
      for (int index = 0; index < 30; index++) {
        assertThat(active.next().values().get("x1")).hasSize(2_000).startsWith(1.5);
      }
      cluster.getClient().stopStream(runId);
      stalled.forEachRemaining(windows::add);
    }

    assertEqualToPublished(windows, runId);
  }

  @Test
  void deliversEmptyWindowsAndThenTheCancellation() {
    String runId = startStream("empty", "last(prices.price, where = prices.price < 0)");

    try (Subscription subscription = cluster.getClient().subscribeResults("empty@latest", null)) {
      assertThat(subscription.getSource()).isEqualTo("admin:empty@1");
      assertThat(subscription.getColumns()).containsExactly("empty");
      assertThat(subscription.next().rowCount()).isZero();

      cluster.getClient().cancelRun(runId);

      assertThatThrownBy(() -> subscription.forEachRemaining(_ -> {}))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.CANCELLED);
    }
  }

  @Test
  void followsANameAcrossRestartsOfItsStreamButNeverAcrossAGap() {
    FencelineClient client = cluster.getClient();
    RunRequest.Builder request = createRequest("restarted", "count(prices.price)");
    String firstRunId = client.submitRun(request.build()).runId();
    var windows = new ArrayList<ResultWindow>();
    try (Subscription subscription = client.subscribeResults("restarted@1", null)) {
      windows.add(subscription.next());
    }
    Instant gapStart = client.stopStream(firstRunId).publishedThrough();
    Instant gapEnd = gapStart.plus(WINDOW.multipliedBy(3));
    String secondRunId = client.submitRun(request.setFrom(gapEnd).build()).runId();
    try (Subscription second = client.subscribeResults(secondRunId, null);
        Subscription resumed = client.subscribeResults("restarted@1", gapStart)) {
      second.next();
      assertThatThrownBy(resumed::next).hasMessageContaining("No run has published");
    }

    client.sealSnapshot(List.of(), null);
    client.runFlow(request.setMode(Run.Mode.BATCH).setFrom(gapStart).setTo(gapEnd).build());
    client.stopStream(secondRunId);
    try (Subscription resumed =
        client.subscribeResults("restarted@1", windows.getFirst().windowEnd())) {
      resumed.forEachRemaining(windows::add);
    }

    assertEqualToPublished(windows, "restarted@1");
    try (Subscription published = client.readWindows("restarted@1", null, null)) {
      assertThat(published).toIterable().hasSameSizeAs(windows);
    }
  }
}
