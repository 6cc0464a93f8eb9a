package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.worker.memory.HostDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The workers' heaps are so small that a few thousand keys exceed them. */
@Timeout(300)
class WorkerMemoryIT {
  private static final Instant END = Instant.parse("2024-01-03T00:00:00Z");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).slots(2).workerHeapMegabytes(128).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The gateway takes the largest input's keys for the flow's, but these have none in common. */
  @Test
  void splitsTaskWithMoreKeysThanEstimated() {
    List.of("a", "b", "c", "d").forEach(name -> importPrices(name, 1_000, 1));

    double total =
        runFlow(
            """
            flow wide
            input a
            input b
            input c
            input d
            bar 1d
            let x = coalesce(last(a.price), last(b.price), last(c.price), last(d.price))
            output total = cs_sum(ts_sum(x, 700, min_count = 1))
            """);

    assertThat(total).isEqualTo(4 * 999 * 1_000 / 2.0);
    assertThat(cluster.listNodes(NodeRole.WORKER))
        .allMatch(NodeProcess::isRunning)
        .anyMatch(worker -> worker.readLogTail().contains("is planned again"));
  }

  @Test
  void restartedWorkersKeepTheirCache() {
    assertCacheSurvivesRestart("large", "host_cache_bytes");
  }

  /** A file in place of its directory makes the host cache unavailable. */
  @Test
  void workersWithoutAHostCacheUsePrivateBlocksAndTheirDisks() throws IOException {
    Path path = cluster.getLauncher().resolveHostCacheDirectory();
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    HostDirectory.deleteDirectory(path);
    Files.createFile(path);
    try {
      cluster.startAllNodes();
      assertCacheSurvivesRestart("unshared", "disk_cache_bytes");

      assertThat(sumMetric("host_cache_bytes")).isZero();
      assertThat(sumMetric("bar_cache_bytes")).isPositive();
    } finally {
      cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
      Files.delete(path);
      cluster.startAllNodes();
    }
  }

  private static void assertCacheSurvivesRestart(String dataset, String metricName) {
    importPrices(dataset, 5_000, 60);
    String flow = "input " + dataset + " as q\nbar 1d\noutput total = cs_sum(%s(q.price))";
    runFlow(flow.formatted("last"));
    long byteCount = sumMetric(metricName);
    assertThat(byteCount).isPositive();

    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    cluster.startAllNodes();

    assertThat(sumMetric(metricName)).isGreaterThanOrEqualTo(byteCount);
    assertThat(runFlow(flow.formatted("sum"))).isEqualTo(60 * 4_999 * 5_000 / 2.0);
  }

  @Test
  void computesLongWindowsOfShortBars() {
    importRows(
        "sparse", 30, row -> "%1$s,%1$s,%2$d".formatted(END.minus(Duration.ofDays(29 - row)), row));

    assertThat(runFlow("input sparse\nbar 1ms\nwindow 1d\noutput x = last(sparse.price)"))
        .isEqualTo(29);
  }

  /** Each {@code max_age} has its own scan, which searches all records of the key. */
  @Test
  void replaysSeveralScansOfABusyKey() {
    int rowCount = 300_000;
    importRows(
        "busy",
        rowCount,
        row -> "%1$s,%1$s,%2$d".formatted(END.minusSeconds(10).minusMillis(row), row));
    String terms =
        IntStream.rangeClosed(1, 8)
            .mapToObj(hours ->
                "latest(busy.price, %dh, where = busy.price == %d)".formatted(hours, rowCount - 1))
            .collect(Collectors.joining(" + "));

    double total =
        runFlow(
            RunRequest.builder("input busy\nbar 1s\noutput x = " + terms)
                .setMode(Run.Mode.REPLAY)
                .setFrom(END.minusSeconds(3)));

    assertThat(total).isEqualTo(8.0 * (rowCount - 1));
  }

  /** Two imports overlap, and all their records become known after their bar's first release. */
  @Test
  void failsABatchRunWhoseLateRecordsExceedTheHeap() {
    Instant lastTime = END.minus(Duration.ofHours(30));
    for (int offsetNanos : new int[] {0, 1}) {
      importRows(
          "late",
          600_000,
          row -> "%s,%s,1".formatted(lastTime.minusMillis(row).minusNanos(offsetNanos), END));
    }

    assertThatThrownBy(() -> runFlow("input late\nbar 1d\noutput x = lag(sum(late.price), 1)"))
        .hasMessageContaining("1200000 record versions of one key");
    assertThat(cluster.listNodes(NodeRole.WORKER)).allMatch(NodeProcess::isRunning);
  }

  @Test
  void startsAReplayAfterABurstOfOneKey() {
    importRows(
        "burst",
        1_800_000,
        row -> "%1$s,%1$s,7".formatted(END.minusSeconds(61).minusNanos(1_000L * row)));

    double price =
        runFlow(
            RunRequest.builder("input burst\nbar 1m\noutput x = latest(burst.price, 1h)")
                .setMode(Run.Mode.REPLAY)
                .setFrom(END.minusSeconds(60)));

    assertThat(price).isEqualTo(7);
  }

  @Test
  void replaysALookbackWhoseBarsExceedTheHeap() {
    importPrices("quiet", 2_000, 1);

    assertThat(runFlow(createLongReplay("quiet"))).isEqualTo(10_000 * (1_999 * 2_000 / 2.0));
  }

  /** Every key's price is corrected before the replay's first window, or during the replay. */
  @ParameterizedTest
  @ValueSource(ints = {60, 1})
  void failsAReplayWhoseRevisionsExceedTheHeap(int secondsBeforeEnd) {
    String name = "corrected" + secondsBeforeEnd;
    Instant eventTime = END.minus(Duration.ofHours(12));
    String text =
        IntStream.range(0, 2_000)
            .mapToObj(key ->
                "K%1$d,%2$s,%2$s,1\nK%1$d,%2$s,%3$s,2\n"
                    .formatted(key, eventTime, END.minusSeconds(secondsBeforeEnd)))
            .collect(Collectors.joining("", "symbol,event_time,known_time,price\n", ""));
    cluster
        .runCli("import", name, cluster.writeFile(name + ".csv", text), "--repeats=revisions")
        .requireOutput();

    assertThatThrownBy(() -> runFlow(createLongReplay(name)))
        .hasMessageContaining("LIMIT_EXCEEDED");
    assertThat(cluster.listNodes(NodeRole.WORKER)).allMatch(NodeProcess::isRunning);
  }

  private static RunRequest.Builder createLongReplay(String name) {
    return RunRequest.builder(
            "input %s as q\nbar 1s\ndelay 0s\noutput x = ts_sum(first_release(cs_sum(latest(q.price, 1d))), 10000)"
                .formatted(name))
        .setMode(Run.Mode.REPLAY)
        .setFrom(END.minusSeconds(5));
  }

  /** Each version's record has all its trees, which take about 0.9 MB. */
  @Test
  @Timeout(900)
  void scoresDailyVersionsOfAModel() {
    int versionCount = 80;
    String treePrefix =
        "Tree=0\nsplit_feature=0\nthreshold=1.5\ndecision_type=2\nleft_child=-1\nright_child=-2\nleaf_value=0 ";
    Function<Integer, Object> addVersion =
        version -> {
          String text =
              "tree\nnum_class=1\nmax_feature_idx=0\nobjective=regression\n%send of trees\n"
                  .formatted((treePrefix + version + "\n\n").repeat(8_000));
          Instant knownTime = END.minus(Duration.ofDays(versionCount - version));
          return cluster
              .getClient()
              .addModel(
                  ExtensionApi.AddModelRequest.of("ranker").withKnownInstant(knownTime),
                  cluster.writeFile("model-%d.txt".formatted(version), text));
        };
    // The gateway has two processors, so more uploads at once would only approach their timeout.
    IntStream.rangeClosed(1, versionCount)
        .boxed()
        .gather(Gatherers.mapConcurrent(2, addVersion))
        .forEach(_ -> {});
    importRows(
        "features", versionCount, row -> "%1$s,%1$s,2".formatted(END.minus(Duration.ofDays(row))));

    double score =
        runFlow(
            "input features\ninput ranker\nbar 1d\noutput x = predict(ranker, [last(features.price)])");

    assertThat(score).isEqualTo(8_000.0 * versionCount);
  }

  /** {@code formatRow} returns the event time, known time and price of a row of one key. */
  private static void importRows(String name, int rowCount, IntFunction<String> formatRow) {
    String text =
        IntStream.range(0, rowCount)
            .mapToObj(row -> "A," + formatRow.apply(row))
            .collect(Collectors.joining("\n", "symbol,event_time,known_time,price\n", "\n"));
    cluster.runCli("import", name, cluster.writeFile(name + ".csv", text)).requireOutput();
  }

  /** Gives key k {@code rowCount} records on one day, each with the price k. */
  private static void importPrices(String name, int keyCount, int rowCount) {
    var random = new SplittableRandom(1);
    var text = new StringBuilder("symbol,event_time,known_time,price\n");
    for (int row = 0; row < keyCount * rowCount; row++) {
      Instant time =
          Instant.parse("2024-01-02T12:00:00Z")
              .plusNanos(1_000_000L * row + random.nextInt(1_000_000));
      text.append("%1$s%2$d,%3$s,%3$s,%2$d\n".formatted(name, row % keyCount, time));
    }
    cluster
        .runCli("import", name, cluster.writeFile(name + ".csv", text.toString()))
        .requireOutput();
  }

  /** Returns the run's last value. */
  private static double runFlow(String flow) {
    return runFlow(RunRequest.builder(flow));
  }

  private static double runFlow(RunRequest.Builder request) {
    cluster.getClient().sealSnapshot(List.of(), END);
    Run run = cluster.getClient().runFlow(request.build()).checkNotFailed();
    assertThat(cluster.listNodes(NodeRole.WORKER)).allMatch(NodeProcess::isRunning);
    String rows = cluster.runCli("results", "get", run.runId()).requireOutput();
    return Double.parseDouble(rows.substring(rows.lastIndexOf(',') + 1));
  }

  private static long sumMetric(String name) {
    return cluster.listNodes(NodeRole.WORKER).stream()
        .mapToLong(worker -> cluster.readMetric(worker, name))
        .sum();
  }
}
