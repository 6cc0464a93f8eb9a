package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.CacheApi;
import io.fenceline.client.http.Empty;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The workers' heaps are so small that each task loads its bars in several chunks. Each has another
 * user's name, so they share no files, like workers on different hosts.
 */
@Timeout(300)
class WorkerIT {
  private static final Instant START_TIME = Instant.parse("2024-01-02T00:00:00Z");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static TestCluster cluster;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .coordinators(1)
            .slots(2)
            .workerHeapMegabytes(128)
            .extraOptions(node ->
                new LocalCluster.ExtraOptions(List.of("-Duser.name=" + node.nodeId()), List.of()))
            .start();
    client = cluster.getClient();
    cluster.runCli("import", "ticks", writeTicks(START_TIME, 120_000, 30)).requireOutput();
  }

  @AfterAll
  static void stopCluster() {
    // Only the workers know their cache directories, which they delete when they stop.
    cluster.getLauncher().stop();
    cluster.close();
  }

  @Test
  void sharesBarBlocksBetweenWorkersAndFlows() {
    dropBarCaches();
    long initialFetchCount = sumMetric("fetched_bar_block_count");
    Run batch = runFlow(RunRequest.builder(formatFlow("ticks", "bar 1s", 20)));
    long computedBlockCount = sumMetric("computed_bar_block_count");

    runFlow(RunRequest.builder(formatFlow("ticks", "bar 1s", 19)));

    assertThat(sumMetric("fetched_bar_block_count")).isGreaterThan(initialFetchCount);
    assertThat(sumMetric("computed_bar_block_count")).isEqualTo(computedBlockCount);
    assertRecomputationMatches(
        batch, RunRequest.builder(formatFlow("ticks", "bar 1s", 20)).setMode(Run.Mode.REPLAY));
  }

  @Test
  void computesBlocksLocallyWhileTheirOwnerIsPaused() {
    String flow = formatFlow("ticks", "bar 1s", 7);
    Run expected = runFlow(RunRequest.builder(flow));
    dropBarCaches();
    NodeProcess owner = cluster.getNode("worker-2");

    owner.pause();
    try {
      assertRecomputationMatches(expected, RunRequest.builder(flow));
    } finally {
      cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
      cluster.startAllNodes();
    }
  }

  /** The lookback is split into buckets, whose owners hold half of the partitioned blocks. */
  @Test
  void bucketsReadTheirPartitionsOfLocalAndRemoteBlocks() {
    int rowCount = 100_000;
    var text = new StringBuilder("symbol,event_time,known_time,price\n");
    for (int row = 1; row <= rowCount; row++) {
      text.append(
          "S%d,%2$s,%2$s,%3$d\n".formatted(row % 1_100, START_TIME.plusMillis(36L * row), row));
    }
    cluster
        .runCli("import", "wide", cluster.writeFile("wide.csv", text.toString()))
        .requireOutput();
    long oldBlockCount = sumMetric("computed_bar_block_count");
    long oldColumnCount = sumMetric("computed_column_block_count");

    Run run =
        runFlow(
            RunRequest.builder(
                    "input wide\nbar 1s\nwindow 1h\noutput x = cs_sum(ts_sum(sum(wide.price), 20000, min_count = 1))")
                .setFrom(START_TIME)
                .setTo(START_TIME.plusSeconds(3_600)));

    String rows = cluster.runCli("results", "get", run.runId()).requireOutput();
    assertThat(Double.parseDouble(rows.substring(rows.lastIndexOf(',') + 1)))
        .isEqualTo(rowCount * (rowCount + 1.0) / 2);
    assertThat(sumMetric("computed_column_block_count") - oldColumnCount)
        .isGreaterThanOrEqualTo(16);
    assertThat(sumMetric("computed_bar_block_count") - oldBlockCount).isLessThan(50);
  }

  @Test
  void runsOfSweepEqualSeparateRuns() {
    String flow =
        """
        flow sweep
        input ticks
        bar 1s
        param n = 1
        param m = 1
        let signal = cs_rank(ts_sum(last(ticks.price), n, min_count = 1))
        output smoothed = lag(first_release(ts_mean(signal, m)), 1)
        filter signal > m / 10
        """;
    client.sealSnapshot(List.of(), null);

    List<Run> runs =
        client.submitSweep(
            RunRequest.builder(flow).build(),
            Map.of("n", List.of(3.0, 40.0), "m", List.of(2.0, 4.0, 7.0)));

    runs.forEach(run -> client.awaitRun(run.runId(), _ -> {}).checkNotFailed());
    for (Run run : runs) {
      assertRecomputationMatches(
          client.getRun(run.runId()),
          RunRequest.builder(flow)
              .setParam("n", run.params().get("n"))
              .setParam("m", run.params().get("m")));
    }
  }

  @Test
  void pacedReplayEqualsBatch() {
    String flow = formatFlow("ticks", "bar 10s\nwindow 5m", 4);

    Run replay = runFlow(RunRequest.builder(flow).setMode(Run.Mode.REPLAY).setSpeed(2_000.0));

    assertRecomputationMatches(replay, RunRequest.builder(flow));
  }

  @Test
  void streamsCatchUpAndJoinTheSharedAggregatorWithoutSeam() {
    // The ticks keep becoming known for a minute after the streams start.
    Instant startTime = Instant.now().minusSeconds(60);
    cluster.runCli("import", "stream", writeTicks(startTime, 12_000, 10)).requireOutput();
    client.openDataset("stream");
    List<String> flows =
        List.of(
            formatFlow("stream", "bar 100ms", 5),
            formatFlow("stream", "bar 100ms\nwindow 1s", 3),
            formatFlow("stream", "bar 100ms\nwindow 500ms\ndelay 250ms", 80));

    List<String> runIds = flows.stream().map(flow -> startStream(flow, startTime)).toList();

    for (int index = 0; index < flows.size(); index++) {
      Run live = client.stopStream(runIds.get(index));
      assertRecomputationMatches(
          live,
          RunRequest.builder(flows.get(index)).setFrom(startTime).setTo(live.publishedThrough()));
    }
  }

  @Test
  void failsStreamWhoseGenerationIsReplaced() {
    cluster.runCli("import", "replaced", writeTicks(START_TIME, 10, 1)).requireOutput();
    client.openDataset("replaced");
    String runId = startStream(formatFlow("replaced", "bar 200ms", 2), null);

    // A gateway would stop the stream first, unless it started during the revert.
    var catalog = new CatalogClient(cluster.getContext());
    catalog.call(
        new CatalogCommand.RevertDataset(
            catalog.acquireImportLease(), "replaced", null, 0, List.of(), "key"));

    await().atMost(TIMEOUT).until(() -> client.getRun(runId).state() == Run.State.FAILED);
    assertThat(client.getRun(runId).error().toException().getErrorCode())
        .isEqualTo(ErrorCode.DATASET_NOT_LIVE);
    // Each of the two partitions has two hosts, which must not load the generation again.
    await()
        .during(Duration.ofSeconds(3))
        .atMost(TIMEOUT)
        .until(() -> countLogLines("aggregator of .* dataset 'replaced'") <= 4);
  }

  private static long countLogLines(String regex) throws IOException {
    long count = 0;
    for (NodeProcess worker : cluster.listNodes(NodeRole.WORKER)) {
      count +=
          Pattern.compile(regex).matcher(Files.readString(worker.getLogFile())).results().count();
    }
    return count;
  }

  private static String formatFlow(String dataset, String schedule, int barCount) {
    return """
    flow test
    input %1$s
    %2$s
    output total = ts_sum(sum(%1$s.price), %3$d, min_count = 1)
    output released = lag(first_release(cs_rank(last(%1$s.price))), 2)
    """
        .formatted(dataset, schedule, barCount);
  }

  /** One tick in ten is known up to 3 seconds late. */
  private static Path writeTicks(Instant startTime, int rowCount, long intervalMillis) {
    var random = new SplittableRandom(1);
    var text = new StringBuilder("symbol,event_time,known_time,price\n");
    for (int row = 0; row < rowCount; row++) {
      Instant eventTime = startTime.plusMillis(row * intervalMillis);
      Instant knownTime = eventTime.plusMillis(row % 10 == 0 ? random.nextInt(3_000) : 0);
      text.append(
          "S%d,%s,%s,%d\n"
              .formatted(random.nextInt(20), eventTime, knownTime, random.nextInt(1_000)));
    }
    return cluster.writeFile("ticks.csv", text.toString());
  }

  /** Returns once the stream has published a window that ends a second after it started. */
  private static String startStream(String flow, Instant from) {
    String runId =
        client
            .submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).setFrom(from).build())
            .runId();
    Instant targetTime = Instant.now().plusSeconds(1);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> client.getRun(runId).checkNotFailed().publishedThrough(),
            time -> time != null && time.isAfter(targetTime));
    return runId;
  }

  private static Run runFlow(RunRequest.Builder request) {
    client.sealSnapshot(List.of(), null);
    return client.runFlow(request.build()).checkNotFailed();
  }

  /** A recomputation that differs from a published window fails its run. */
  private static void assertRecomputationMatches(Run published, RunRequest.Builder request) {
    assertThat(runFlow(request.setRecompute(true)).computedWindowCount())
        .isPositive()
        .isEqualTo(published.publishedWindowCount());
  }

  private static void dropBarCaches() {
    client.getConnection().call(CacheApi.DROP_CACHES, new Empty());
  }

  private static long sumMetric(String name) {
    return cluster.listNodes(NodeRole.WORKER).stream()
        .mapToLong(worker -> cluster.readMetric(worker, name))
        .sum();
  }
}
