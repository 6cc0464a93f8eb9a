package io.fenceline.testing.ingest;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.datasets.SnapshotSummary;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.ingest.compaction.Compactor;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Live results, delivered under faults, equal replay and batch of the exported recording. */
class ModeEquivalenceIT {
  private static final long SEED = Long.getLong("fenceline.seed", 1);
  private static final int FLOW_COUNT = 6;

  private record Delivery(
      String flow, String runId, Future<NavigableMap<Instant, ContentHash>> hashes) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final LongAdder deliveredRowCount = new LongAdder();
  private AcceleratedCase testCase;

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  @Timeout(600)
  void publishesEqualHashesInEveryModeBeforeAndAfterCompaction() {
    System.out.println("fenceline.seed=" + SEED);
    Map<String, String> exports;
    Instant frontier;
    var manualCompaction =
        new LocalCluster.ExtraOptions(
            List.of("-D" + Compactor.MANUAL_PROPERTY + "=true"), List.of());
    try (TestCluster cluster =
        TestCluster.builder().gateways(2).extraOptions(_ -> manualCompaction).start()) {
      testCase = new AcceleratedCase(SEED, FLOW_COUNT);
      runLive(cluster);
      SnapshotSummary snapshot = cluster.getClient().sealSnapshot(List.of(), null);
      frontier = snapshot.datasets().getFirst().frontier();
      exports = exportDatasets(cluster, snapshot.snapshotId());
      assertReplayAndBatchEqualLive(cluster, Run.Mode.REPLAY, Run.Mode.BATCH);

      assertThat(Recordings.countSegments(cluster, "trades")).isGreaterThan(1);
      exports.keySet().forEach(name -> cluster.runCli("dataset", "compact", name).requireOutput());
      assertThat(Recordings.countSegments(cluster, "trades")).isOne();
      assertThat(exportDatasets(cluster, snapshot.snapshotId())).isEqualTo(exports);
      // Restarted workers have no bars cached from the original segments.
      cluster.listNodes(NodeRole.WORKER).forEach(cluster::wipeNode);
      cluster.startAllNodes();
      assertReplayAndBatchEqualLive(cluster, Run.Mode.REPLAY, Run.Mode.BATCH);
    }
    try (TestCluster fresh = TestCluster.builder().coordinators(1).workers(1).start()) {
      testCase.addCalendar(fresh);
      exports.forEach((name, text) -> testCase.importText(fresh, name, text));
      fresh.getClient().sealSnapshot(List.of(), frontier);
      assertReplayAndBatchEqualLive(fresh, Run.Mode.BATCH, Run.Mode.REPLAY);
    }
    assertThat(deliveredRowCount.sum()).isGreaterThan(100);
  }

  private void runLive(TestCluster cluster) {
    FencelineClient client = cluster.getClient();
    testCase.addCalendar(cluster);
    testCase.importHistory(cluster);
    Map<String, Future<Long>> rowCounts = new HashMap<>();
    for (String name : testCase.getDatasetNames()) {
      client.openDataset(name);
      rowCounts.put(name, threads.submit(() -> testCase.sendVersions(client, name)));
    }
    for (String flow : testCase.getFlows()) {
      var request =
          RunRequest.builder(flow).setMode(Run.Mode.LIVE).setFrom(testCase.getStartTime());
      String runId = client.submitRun(request.build()).runId();
      deliveries.add(new Delivery(flow, runId, threads.submit(() -> receiveHashes(client, runId))));
    }
    injectFaults(cluster, deliveries.getFirst().runId());
    rowCounts.forEach((name, expected) ->
        assertThat(Futures.await(expected)).isEqualTo(client.getDataset(name).rowCount()));
    for (Delivery delivery : deliveries) {
      awaitPublication(client, delivery.runId(), testCase.getEndTime().minusSeconds(5));
      client.stopStream(delivery.runId());
      Futures.await(delivery.hashes());
    }
  }

  private static void injectFaults(TestCluster cluster, String runId) {
    List<Supplier<NodeProcess>> victims =
        List.of(
            () -> findOwner(cluster, runId),
            () -> Recordings.findFeedGateway(cluster),
            () -> cluster.getNode("store-1"),
            () -> cluster.awaitLeader(GroupId.CATALOG));
    awaitPublication(cluster.getClient(), runId, Instant.EPOCH);
    for (Supplier<NodeProcess> victim : victims) {
      NodeProcess paused = victim.get();
      paused.pause();
      Futures.sleep(Duration.ofSeconds(3));
      paused.resume();
      cluster.restartNode(victim.get());
    }
    cluster.restartNode(cluster.awaitLeader(RunId.parse(runId).getGroupId()));
  }

  private static NodeProcess findOwner(TestCluster cluster, String runId) {
    return cluster.getClient().listAttempts(runId).stream()
        .filter(attempt -> attempt.kind().equals("stream"))
        .max(Comparator.comparingLong(TaskAttempt::fenceToken))
        .map(attempt -> cluster.getNode(attempt.workerId()))
        .orElseThrow();
  }

  private static void awaitPublication(FencelineClient client, String runId, Instant after) {
    Recordings.waitUntil(() ->
        requireNonNullElse(client.getRun(runId).checkNotFailed().publishedThrough(), after)
            .isAfter(after));
  }

  private NavigableMap<Instant, ContentHash> receiveHashes(FencelineClient client, String runId) {
    NavigableMap<Instant, ContentHash> hashes = new TreeMap<>();
    try (Subscription subscription = client.subscribeResults(runId, null)) {
      subscription.forEachRemaining(window -> {
        assertThat(hashes.tailMap(window.windowEnd())).as("delivered out of order").isEmpty();
        hashes.put(window.windowEnd(), window.contentHash());
        deliveredRowCount.add(window.rowCount());
      });
    }
    return hashes;
  }

  private Map<String, String> exportDatasets(TestCluster cluster, ContentHash snapshotId) {
    return testCase.getDatasetNames().stream()
        .collect(
            Collectors.toMap(
                name -> name,
                name ->
                    cluster
                        .runCli("dataset", "export", name, "--snapshot", snapshotId)
                        .requireOutput()));
  }

  /** A recomputation that differs from a published window fails its run. */
  private void assertReplayAndBatchEqualLive(TestCluster cluster, Run.Mode... modes) {
    for (Delivery delivery : deliveries) {
      NavigableMap<Instant, ContentHash> expected = Futures.await(delivery.hashes());
      for (Run.Mode mode : modes) {
        var request =
            RunRequest.builder(delivery.flow())
                .setMode(mode)
                .setRecompute(true)
                .setFrom(testCase.getStartTime())
                .setTo(expected.lastKey());
        Run run = cluster.getClient().runFlow(request.build()).checkNotFailed();
        assertThat(run.computedWindowCount()).isEqualTo(expected.size());
        assertThat(cluster.getClient().readHashes(run.runId()))
            .as("%s of%n%s", mode, delivery.flow())
            .isEqualTo(expected);
      }
    }
  }
}
