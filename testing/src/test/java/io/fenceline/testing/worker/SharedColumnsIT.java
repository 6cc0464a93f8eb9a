package io.fenceline.testing.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.CacheApi;
import io.fenceline.client.http.Empty;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Flows with a common library, on a cluster. A recomputation shares nothing, and fails if any byte
 * differs.
 */
@Timeout(300)
class SharedColumnsIT {
  private static final int KEY_COUNT = 400;
  private static final int DAY_COUNT = 400;
  private static final String FLOW =
      """
      flow alpha
      input prices
      bar 1d
      delay 0s
      param n = 5
      let close = last(prices.close)
      let liquidity = ts_median(close * last(prices.volume), 60, min_count = 10)
      let inside(x) = if(cs_top(liquidity, 50), x, null)
      output score = ts_mean(cs_zscore(inside(close / lag(close, n))), 3, min_count = 1) * log(liquidity)
      """;

  private static final String SUMMARY_FLOW =
      FLOW.replace("output score", "let score")
          + """
          param weight = 1
          let position = first_release(tanh(weight * first_release(score)))
          output profit = cs_sum(lag(position, 1) * log(close / lag(close, 1)))
          """;

  @AutoClose private static TestCluster cluster;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).slots(2).start();
    client = cluster.getClient();
    var random = new SplittableRandom(1);
    var text = new StringBuilder("symbol,event_time,known_time,close,volume,large_id\n");
    for (int row = 0; row < KEY_COUNT * DAY_COUNT; row++) {
      Instant time = Instant.parse("2023-01-01T12:00:00Z").plus(Duration.ofDays(row / KEY_COUNT));
      for (int age = 0; age <= 9; age += random.nextInt(30) == 0 ? random.nextInt(1, 9) : 10) {
        text.append(
            "K%d,%s,%s,%s,%d,%d\n"
                .formatted(
                    row % KEY_COUNT,
                    time,
                    time.plus(Duration.ofDays(age)),
                    random.nextDouble(9, 11),
                    random.nextInt(100, 200) + row % KEY_COUNT,
                    row == 0 ? 1L << 60 : 1));
      }
    }
    cluster
        .runCli(
            "import",
            "prices",
            cluster.writeFile("prices.csv", text.toString()),
            "--repeats=revisions")
        .requireOutput();
    client.sealSnapshot(List.of(), null);
  }

  @Test
  void computesACommonColumnOnceAndSaysSo() {
    client.getConnection().call(CacheApi.DROP_CACHES, new Empty());
    assertThat(runFlow(2, false).sharedColumns()).isEmpty();
    IntStream.rangeClosed(3, 9).forEach(n -> runFlow(n, false));
    long computedCount = countComputedColumnBlocks();

    Run run = runFlow(10, false);

    assertThat(computedCount).isPositive().isEqualTo(countComputedColumnBlocks());
    assertThat(run.sharedColumns()).anyMatch(column -> column.contains("liquidity"));
    assertThat(run.taskTimes().inputMillis() + run.taskTimes().evaluationMillis()).isPositive();
    assertThat(cluster.runCli("runs", "show", run.runId()).requireOutput())
        .contains("liquidity", "evaluation");
    assertThat(
            cluster.runCli("flow", "check", cluster.writeFile("alpha.flow", FLOW)).requireOutput())
        .contains("liquidity");
    assertRecomputationMatches(10, run);
  }

  @Test
  void publishesTheSameBytesWhileAnOwnerIsPausedOrRestarted() {
    IntStream.rangeClosed(20, 26).forEach(n -> runFlow(n, false));
    NodeProcess owner = cluster.getNode("worker-2");
    owner.pause();
    Run duringPause;
    try {
      duringPause = runFlow(27, false);
    } finally {
      cluster.restartNode(owner);
    }
    Run afterRestart = runFlow(28, false);

    assertThat(duringPause.sharedColumns()).isNotEmpty();
    assertRecomputationMatches(27, duringPause);
    assertRecomputationMatches(28, afterRestart);
  }

  @Test
  void evaluatesLongLookbacksInStagesAndSaysSo() {
    String flow =
        """
        input prices
        bar 6h
        window 2d
        delay 0s
        let close = ffill(last(prices.close), 8)
        output score = cs_rank(ts_corr(close, lag(close, 4), 12000, min_count = 10))
        """;

    Run run = client.runFlow(RunRequest.builder(flow).build()).checkNotFailed();
    Run recomputed =
        client.runFlow(RunRequest.builder(flow).setRecompute(true).build()).checkNotFailed();

    assertThat(run.executor()).isEqualTo(Run.Executor.STAGED);
    assertThat(cluster.runCli("runs", "show", run.runId()).requireOutput())
        .containsPattern("executor +staged");
    assertThat(
            client
                .runFlow(RunRequest.builder(flow + "param unused = 1").setRecompute(true).build())
                .executor())
        .isEqualTo(Run.Executor.ROWS);
    assertThat(recomputed.computedWindowCount()).isPositive().isEqualTo(run.publishedWindowCount());
  }

  /**
   * A ratio revises all 7,000 bars of a tile on about half of the days. The releases in the
   * lookback of any window then exceed the limit, however the run is divided into tasks.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"let y = x", "start 2024-02-01\nstate y = coalesce(prior(y), 0) + coalesce(x, 0)"})
  void continuesByRowsIfStagesHaveTooManyRevisions(String definition) {
    String flow =
        """
        input prices
        bar 6h
        window 1d
        delay 0s
        let ratio = if(prices.volume < 125, prices.close / 10, null)
        let adjusted = split_invariant(last(prices.close) / adjustment_factor(ratio))
        let x = ts_sum(first_release(ts_sum(adjusted, 7000, min_count = 1)), 480, min_count = 1)
        %s
        output score = cs_rank(y)
        """
            .formatted(definition);
    var request = RunRequest.builder(flow).setFrom(Instant.parse("2024-02-01T00:00:00Z"));

    Run run = client.runFlow(request.build()).checkNotFailed();

    assertThat(cluster.listNodes(NodeRole.WORKER))
        .anySatisfy(worker ->
            assertThat(worker.getLogFile())
                .content(ISO_8859_1)
                .contains(run.runId() + " has too many revisions"));
    Run recomputed = client.runFlow(request.setRecompute(true).build()).checkNotFailed();
    assertThat(run.executor()).isEqualTo(Run.Executor.ROWS);
    assertThat(recomputed.computedWindowCount()).isPositive().isEqualTo(run.publishedWindowCount());
  }

  /** The first chunks precede the records, so that they have no revisions. */
  @Test
  void continuesItsStatesByRowsAfterWindowsFromStages() {
    String flow =
        """
        input prices
        bar 6h
        window 10d
        delay 0s
        start 2012-01-01
        let ratio = if(prices.volume < 125, prices.close / 10, null)
        let adjusted = split_invariant(last(prices.close) / adjustment_factor(ratio))
        let x = ts_sum(first_release(ts_sum(adjusted, 7000, min_count = 1)), 480, min_count = 1)
        state total = coalesce(prior(total), 0) + coalesce(x, 0)
        state bar_count = coalesce(prior(bar_count), 0) + 1
        output score = cs_rank(x + total) + bar_count
        """;
    var request = RunRequest.builder(flow).setFrom(Instant.parse("2012-01-01T00:00:00Z"));

    Run run = client.runFlow(request.build()).checkNotFailed();

    assertThat(cluster.listNodes(NodeRole.WORKER))
        .anySatisfy(worker ->
            assertThat(worker.getLogFile())
                .content(ISO_8859_1)
                .containsPattern(run.runId() + " has too many revisions for stages after [1-9]"));
    Run recomputed = client.runFlow(request.setRecompute(true).build()).checkNotFailed();
    assertThat(run.executor()).isEqualTo(Run.Executor.STAGED);
    assertThat(recomputed.computedWindowCount()).isPositive().isEqualTo(run.publishedWindowCount());
  }

  /** A replay has one thread and no slices, and fails if any byte differs. */
  @Test
  void slicesOfOneTaskPublishTheBytesOfAReplay() {
    String flow =
        "input prices\nbar 1d\ndelay 0s\nlet close = last(prices.close)\noutput score = cs_rank(%s)"
            .formatted(
                IntStream.range(60, 66)
                    .mapToObj("ts_rank(close, %d, min_count = 5)"::formatted)
                    .collect(Collectors.joining(" + ")));
    long oldSliceCount = sumMetric("evaluated_slice_count");

    Run run = client.runFlow(RunRequest.builder(flow).build()).checkNotFailed();
    long sliceCount = sumMetric("evaluated_slice_count") - oldSliceCount;
    Run replay =
        client.runFlow(RunRequest.builder(flow).setMode(Run.Mode.REPLAY).build()).checkNotFailed();

    assertThat(sliceCount).isGreaterThan(client.listAttempts(run.runId()).size());
    assertThat(replay.computedWindowCount()).isPositive().isEqualTo(run.publishedWindowCount());
  }

  @Test
  void evaluatesTheSummariesOfASweepTogether() {
    client.getConnection().call(CacheApi.DROP_CACHES, new Empty());
    long computedCount = countComputedColumnBlocks();
    List<Double> weights = IntStream.range(0, 12).mapToObj(index -> 1.0 + index).toList();

    List<Run> runs = runSweep(SUMMARY_FLOW, weights);

    assertThat(runs).allMatch(run -> run.sharedColumns().contains("profit"));
    assertThat(countComputedColumnBlocks() - computedCount).isBetween(1L, runs.size() - 1L);
    for (int index : new int[] {0, 7, 11}) {
      assertSummaryMatches(SUMMARY_FLOW, weights.get(index), runs.get(index));
    }
  }

  /** A joint block can take longer than a retry's deadline. */
  @Test
  void retriesTheRunOfAJointSweepByItself() {
    List<NodeProcess> stores = cluster.listNodes(NodeRole.STORE);
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    List<Double> weights = List.of(21.0, 22.0, 23.0, 24.0);
    var request = buildSummaryRequest(SUMMARY_FLOW).build();
    Run run;
    // No attempt can stage its output before it is killed.
    stores.forEach(NodeProcess::pause);
    try {
      run = client.submitSweep(request, Map.of("weight", weights)).getFirst();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !client.listAttempts(run.runId()).isEmpty());
      workers.forEach(NodeProcess::kill);
    } finally {
      stores.forEach(NodeProcess::resume);
      cluster.startAllNodes();
    }

    assertSummaryMatches(SUMMARY_FLOW, weights.getFirst(), client.awaitRun(run.runId(), _ -> {}));
    assertThat(run.sharedColumns()).contains("profit");
    assertThat(workers)
        .anySatisfy(worker ->
            assertThat(worker.getLogFile())
                .content(ISO_8859_1)
                .contains(run.runId() + " continues without its sweep"));
  }

  @Test
  void failsOnlyTheRunOfAJointSweepThatFailsItsCheck() {
    String flow =
        SUMMARY_FLOW
            + "output largest = cs_max(ts_max(last(prices.large_id), weight, min_count = 1))\n";

    List<Run> runs = runSweep(flow, List.of(2.0, 100.0, 3.0));

    assertThat(runs).allMatch(run -> run.sharedColumns().contains("profit"));
    assertThat(runs)
        .extracting(Run::state)
        .containsExactly(Run.State.SUCCEEDED, Run.State.FAILED, Run.State.SUCCEEDED);
    assertThat(runs.get(1).toString()).contains("LIMIT_EXCEEDED", "K0");
    assertSummaryMatches(flow, 3, runs.getLast());
  }

  private static List<Run> runSweep(String flow, List<Double> weights) {
    return client.submitSweep(buildSummaryRequest(flow).build(), Map.of("weight", weights)).stream()
        .map(run -> client.awaitRun(run.runId(), _ -> {}))
        .toList();
  }

  /** The range starts a month after the only large {@code int64}. */
  private static RunRequest.Builder buildSummaryRequest(String flow) {
    return RunRequest.builder(flow).setFrom(Instant.parse("2023-02-01T00:00:00Z"));
  }

  private static void assertSummaryMatches(String flow, double weight, Run published) {
    Run recomputed =
        client.runFlow(
            buildSummaryRequest(flow).setParam("weight", weight).setRecompute(true).build());
    assertThat(recomputed.checkNotFailed().computedWindowCount())
        .isPositive()
        .isEqualTo(published.checkNotFailed().computedWindowCount());
  }

  private static Run runFlow(int n, boolean isRecomputed) {
    return client
        .runFlow(RunRequest.builder(FLOW).setParam("n", n).setRecompute(isRecomputed).build())
        .checkNotFailed();
  }

  private static void assertRecomputationMatches(int n, Run published) {
    Run recomputed = runFlow(n, true);
    assertThat(recomputed.sharedColumns()).isEmpty();
    assertThat(recomputed.computedWindowCount())
        .isPositive()
        .isEqualTo(published.publishedWindowCount());
  }

  private static long countComputedColumnBlocks() {
    return sumMetric("computed_column_block_count");
  }

  private static long sumMetric(String name) {
    return cluster.listNodes(NodeRole.WORKER).stream()
        .mapToLong(worker -> cluster.readMetric(worker, name))
        .sum();
  }
}
