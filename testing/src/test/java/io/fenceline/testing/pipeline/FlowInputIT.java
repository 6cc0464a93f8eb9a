package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batch runs and replays of flows that read other flows. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FlowInputIT {
  private static final long START = Times.parse("2024-01-01");
  private static final int SECOND_COUNT = 240;
  private static final List<String> READS =
      List.of(
          "last(up.x)",
          "sum(coalesce(up.y, 1))",
          "count(up.x, where = up.y > 0)",
          "latest(up.y, %ds)",
          "latest_age(up.x, %ds)",
          "latest(up.x - previous(up.x, %ds), 9s)",
          "mean(ticks.price - asof(up.x, %ds))");
  private static final List<String> USES =
      List.of(
          "%s",
          "lag(restated(%s), 2)",
          "ts_sum(%s, 4, min_count = 1)",
          "lag(first_release(%s), 1)",
          "cs_rank(%s)");

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static TestDataset ticks;

  @BeforeAll
  static void importTicks() {
    cluster = TestCluster.builder().coordinators(1).stores(1).start();
    pipelines = new Pipelines(cluster);
    var random = new SplittableRandom(1);
    var versions = new ArrayList<RecordVersion>();
    for (int index = 0; index < 2 * SECOND_COUNT; index++) {
      long time = START + index * Times.SECOND / 2;
      long knownTime = time + (random.nextInt(8) == 0 ? random.nextLong(9 * Times.SECOND) : 0);
      versions.add(
          RecordVersion.of(
              "K" + random.nextInt(4),
              time,
              knownTime,
              Map.of("price", (double) random.nextInt(100))));
    }
    ticks = new TestDataset("ticks", Upstream.createSchema(List.of("price")), versions);
    pipelines.importRows(
        "ticks",
        versions.stream()
            .map(each ->
                String.join(
                    ",",
                    each.key(),
                    Times.format(each.eventTime()),
                    Times.format(each.knownTime()),
                    each.values().get("price").toString()))
            .toList());
    cluster.runCli("snapshot", "seal", "ticks", "--frontier", "2024-01-02").requireOutput();
  }

  private static Instant getTime(int second) {
    return Times.toInstant(START + second * Times.SECOND);
  }

  private static String generateSchedule(SplittableRandom random) {
    int barSeconds = random.nextInt(1, 6);
    return "bar %ds\nwindow %ds\ndelay %ds\n"
        .formatted(barSeconds, barSeconds * random.nextInt(1, 3), random.nextInt(4));
  }

  private static List<WindowRows> evaluateWindows(
      Plan plan, List<TestDataset> datasets, int fromSecond, int toSecond) {
    var reference = new ReferenceEvaluator(plan, datasets);
    Schedule schedule = plan.getSchedule();
    return LongStream.rangeClosed(
            schedule.findWindowAtOrBefore(Times.toNanos(getTime(fromSecond))) + 1,
            schedule.findWindowAtOrBefore(Times.toNanos(getTime(toSecond))))
        .mapToObj(reference::evaluateWindow)
        .toList();
  }

  private static void assertRunAgrees(Run run, List<WindowRows> expected) {
    var actual = new ArrayList<WindowRows>();
    try (Subscription subscription = cluster.getClient().readWindows(run.runId(), null, null)) {
      subscription.forEachRemaining(window -> {
        var rows = new LinkedHashMap<String, double[]>();
        for (String key : window.keys()) {
          int row = rows.size();
          rows.put(key, window.values().values().stream().mapToDouble(each -> each[row]).toArray());
        }
        actual.add(
            new WindowRows(
                Times.toNanos(window.windowEnd()),
                Times.toNanos(window.asOf()),
                subscription.getColumns(),
                rows));
      });
    }
    assertThat(actual).hasSameSizeAs(expected);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(expected.get(index).findDifference(actual.get(index))).isEmpty();
    }
  }

  /** Each run finds its upstream published only in part, with gaps where earlier runs were not. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void randomReaderAgreesWithTheReferenceWhereverItStarts(int seed) {
    var random = new SplittableRandom(seed);
    String upstreamText =
        "flow up%d\ninput ticks\n%soutput x = last(ticks.price) + %d\noutput y = diff(x, 1)\nfilter x > 30"
            .formatted(seed, generateSchedule(random), seed);
    cluster.getClient().runFlow(RunRequest.builder(upstreamText).setTo(getTime(10)).build());
    Plan upstream = TestCatalog.of(ticks).compileFlow(upstreamText);
    var catalog =
        TestCatalog.of(
            ticks,
            TestDataset.ofResults(
                "up",
                upstream.getSchedule(),
                evaluateWindows(upstream, List.of(ticks), -10, SECOND_COUNT)));

    int comparedCount = 0;
    while (comparedCount < 4) {
      var text = new StringBuilder("input ticks\n" + generateSchedule(random));
      for (int index = 0; index < 3; index++) {
        String read = READS.get(random.nextInt(READS.size())).formatted(random.nextInt(1, 30));
        text.append("output o%d = ".formatted(index))
            .append(USES.get(random.nextInt(USES.size())).formatted(read))
            .append('\n');
      }
      String keys = random.nextInt(4) == 0 ? " keys [\"K1\", \"K2\"]\n" : "\n";
      int fromSecond = random.nextInt(SECOND_COUNT - 40);
      Run.Mode mode = comparedCount % 2 == 0 ? Run.Mode.BATCH : Run.Mode.REPLAY;
      RunRequest request =
          RunRequest.builder("input \"up%d@1\" as up".formatted(seed) + keys + text)
              .setFrom(getTime(fromSecond))
              .setTo(getTime(fromSecond + 40))
              .setMode(mode)
              .build();
      Run run;
      try {
        run = cluster.getClient().runFlow(request);
      } catch (FencelineException e) {
        assertThat(e).hasMessageContaining("always null");
        continue;
      }
      Plan plan = catalog.compileFlow("input up" + keys + text);
      assertRunAgrees(run, evaluateWindows(plan, catalog.datasets(), fromSecond, fromSecond + 40));
      comparedCount++;
    }
  }

  @Test
  void chainPublishesMissingWindowsAndIsExplainedAndVerified() {
    pipelines.importDays("chained", 1, 2);
    pipelines.runFlow("flow feature\ninput chained\nbar 1d\noutput x = 2 * last(chained.price)");
    pipelines.runFlow("flow total\ninput \"feature@1\" as f\nbar 1d\noutput t = cs_sum(last(f.x))");
    pipelines.importDays("chained", 3, 4);

    Run run =
        pipelines.runFlow(
            """
            input "admin:feature@latest" as f
            input "total@1" as total
            bar 1d
            output y = last(f.x) + lag(last(total.t), 1)
            """);

    assertThat(pipelines.readRows(run.runId())).containsExactly("A,6.0", "A,10.0", "A,14.0");
    assertThat(pipelines.readRows("total@1")).endsWith(",8.0");
    assertThat(
            cluster
                .runCli("results", "explain", run.runId(), "--window", "2024-01-04", "--key", "A")
                .requireOutput())
        .contains("Input admin:feature@1", "x=8", "Input chained", "price=4");
    String verificationId = cluster.runCli("results", "verify", run.runId()).requireOutput();
    var request = RunApi.ListRunsRequest.ALL.withLimit(10);
    assertThat(cluster.getClient().getConnection().call(RunApi.LIST_RUNS, request).runs())
        .filteredOn(each -> each.notes().toString().contains(verificationId))
        .allMatch(each -> each.computedWindowCount() >= 4)
        .extracting(Run::flowName)
        .contains("feature", "total");
  }

  @Test
  void minuteFlowReadsADailyOneUpToItsNextAsOfTime() {
    pipelines.importDays("closes", 1, 2);
    pipelines.runFlow("flow daily\ninput closes\nbar 1d\noutput x = last(closes.price)");

    Run run = pipelines.runFlow("input \"daily@1\" as d\nbar 1m\noutput x = latest(d.x, 3650d)");

    assertThat(run.publishedThrough()).isEqualTo("2024-01-02T23:59:00Z");
    assertThat(pipelines.readRows(run.runId()))
        .hasSize(2 * 1_440)
        .startsWith("A,1.0")
        .endsWith("A,2.0");
  }

  @Test
  void refusesReadsThatCannotWork() {
    pipelines.importDays("slow", 1, 4);
    pipelines.runFlow("flow slow\ninput slow\nbar 1d\ndelay 2h\noutput x = last(slow.price)");
    String header = "input \"slow@1\" as s\nbar 1d\n";

    pipelines.assertRefused(
        header + "output x = last(s.x)", "always null", "'delay 2h'", "lag(restated(...), n)");
    Run lagged = pipelines.runFlow(header + "output x = lag(restated(last(s.x)), 1)");
    assertThat(pipelines.readRows(lagged.runId())).containsExactly("A,1.0", "A,2.0", "A,3.0");
    pipelines.assertRefused(header + "output x = latest(s.x, 1d)", "always null");
    pipelines.assertRefused(header + "output x = last(s.z)", "'admin:slow@1' has no column 'z'");
    pipelines.assertRefused(header.replace("@1", "@7") + "output x = last(s.x)", "no version 7");
    assertThat(pipelines.readRows(pipelines.runFlow(header + "output x = latest(s.x, 2d)").runId()))
        .containsExactly("A,1.0", "A,2.0", "A,3.0");

    // Only the key statement reads s.
    String grouped =
        header + "input slow\nlet p = last(slow.price)\nkey [p, %s]\noutput x = cs_sum(p, by = p)";
    pipelines.assertRefused(grouped.formatted("last(s.x)"), "always null");
    assertThat(pipelines.readRows(pipelines.runFlow(grouped.formatted("latest(s.x, 2d)")).runId()))
        .containsExactly("2:1,2.0", "3:2,3.0", "4:3,4.0");
  }

  @Test
  void chainHasAtMostThirtyTwoLevels() {
    pipelines.importDays("deep", 1, 1);
    pipelines.runFlow("flow level1\ninput deep\nbar 1d\noutput x = last(deep.price)");
    String text = "flow level%d\ninput \"level%d@1\" as up\nbar 1d\noutput x = last(up.x) + 1";
    IntStream.rangeClosed(2, 32)
        .forEach(level -> pipelines.runFlow(text.formatted(level, level - 1)));
    pipelines.importDays("deep", 2, 2);

    assertThat(pipelines.readRows(pipelines.runFlow(text.formatted(32, 31)).runId()))
        .containsExactly("A,32.0", "A,33.0");
    pipelines.assertRefused(text.formatted(33, 32), "more than 32 levels");
  }

  @Test
  void runBeyondASupersededGenerationNamesTheRemedy() {
    pipelines.importDays("backfilled", 2, 3);
    pipelines.runFlow("flow old\ninput backfilled\nbar 1d\noutput x = last(backfilled.price)");
    pipelines.importRows(
        "backfilled", List.of("B,2024-01-01T00:00Z,2024-01-01T00:00Z,1"), "--backfill");
    pipelines.importDays("backfilled", 4, 5);
    String text = "input \"old@1\" as old\nbar 1d\noutput x = last(old.x)";

    pipelines.assertRefused(text, "'backfilled'", "superseded", "Run the upstream flows again");
    Run run =
        cluster
            .getClient()
            .runFlow(RunRequest.builder(text).setTo(Instant.parse("2024-01-03T00:00:00Z")).build());
    assertThat(pipelines.readRows(run.runId())).containsExactly("A,2.0", "A,3.0");
  }

  @Test
  void readerPublishesNoUpstreamWindowFromRevertedRows() {
    pipelines.importDays("reverted", 1, 1);
    pipelines.runFlow("flow rates\ninput reverted\nbar 1d\noutput x = last(reverted.price)");
    pipelines.importDays("reverted", 2, 2);
    String targetId = sealDataset("reverted");
    pipelines.importDays("reverted", 3, 3);
    String droppedId = sealDataset("reverted");
    cluster.runCli("dataset", "revert", "reverted", "--to", targetId).requireOutput();
    String text = "input \"rates@1\" as rates\nbar 1d\noutput x = last(rates.x)";

    pipelines.assertRefused(text, "rates@1", "'reverted'", "revert", "2024-01-02T00:00:00Z");
    cluster
        .getClient()
        .runFlow(RunRequest.builder(text).setTo(Instant.parse("2024-01-02T00:00:00Z")).build());
    assertThat(pipelines.readRows("rates@1")).containsExactly("A,1.0", "A,2.0");

    cluster.runCli("dataset", "revert", "reverted", "--to", droppedId).requireOutput();
    assertThat(pipelines.readRows(pipelines.runFlow(text).runId())).endsWith("A,3.0");

    // Published windows stay readable.
    cluster.runCli("dataset", "revert", "reverted", "--to", targetId).requireOutput();
    assertThat(pipelines.readRows(pipelines.runFlow(text + " * 2").runId())).endsWith("A,6.0");
  }

  @Test
  void revertOfABackfillStopsOnlyTheUpstreamThatReadsIt() {
    String upstream = "flow filled\ninput refilled\nbar 1d\noutput x = last(refilled.price)";
    RunRequest.Builder firstDay =
        RunRequest.builder(upstream).setTo(Instant.parse("2024-01-01T00:00:00Z"));
    pipelines.importDays("refilled", 1, 2);
    String targetId = sealDataset("refilled");
    cluster.getClient().runFlow(firstDay.build());
    pipelines.importRows(
        "refilled", List.of("B,2024-01-02T00:00Z,2024-01-02T00:00Z,110"), "--backfill");
    sealDataset("refilled");
    cluster.getClient().runFlow(firstDay.build());
    cluster.runCli("dataset", "revert", "refilled", "--to", targetId).requireOutput();
    String text = "input \"filled@%d\" as filled\nbar 1d\noutput x = last(filled.x)";

    pipelines.assertRefused(text.formatted(2), "filled@2", "'refilled'", "revert");
    assertThat(pipelines.readRows(pipelines.runFlow(text.formatted(1)).runId()))
        .containsExactly("A,1.0", "A,2.0");
  }

  @Test
  void runsFromBeforeARevertPublishItsDroppedRowsOnlyIfTheyNameASnapshot() {
    pipelines.importDays("dropped", 1, 1);
    String targetId = sealDataset("dropped");
    String upstream = "flow source\ninput dropped\nbar 1d\noutput x = last(dropped.price)";
    String reader = "input \"source@1\" as source\nbar 1d\noutput x = last(source.x)";
    pipelines.runFlow(upstream);
    pipelines.importDays("dropped", 2, 2);
    String droppedId = sealDataset("dropped");
    FencelineClient client = cluster.getClient();
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    List<String> runIds;
    workers.forEach(NodeProcess::pause);
    try {
      runIds =
          Stream.of(upstream, reader, reader + " * 2")
              .map(text -> client.submitRun(RunRequest.builder(text).build()).runId())
              .toList();
      client.cancelRun(runIds.getLast());
      cluster.runCli("dataset", "revert", "dropped", "--to", targetId).requireOutput();
    } finally {
      workers.forEach(NodeProcess::resume);
    }
    client.retryRun(runIds.getLast());

    for (String runId : runIds) {
      assertThatThrownBy(() -> client.awaitRun(runId).checkNotFailed())
          .hasMessageContainingAll("'dropped'", "revert", "2024-01-01T00:00:00Z");
    }
    assertThat(pipelines.readRows("source@1")).containsExactly("A,1.0");

    String pinnedId =
        cluster
            .runCli("run", cluster.writeFile("pinned.flow", reader), "--snapshot", droppedId)
            .requireOutput();
    assertThat(pipelines.readRows(pinnedId)).containsExactly("A,1.0", "A,2.0");
    cluster.runCli("results", "verify", pinnedId).requireOutput();
  }

  private static String sealDataset(String name) {
    return cluster.runCli("snapshot", "seal", name).requireOutput();
  }

  @Test
  void waitingRunNamesItsInputAndReportsItsEndUntilItIsRetried() {
    pipelines.importDays("waiting", 1, 1);
    pipelines.runFlow("flow awaited\ninput waiting\nbar 1d\noutput x = last(waiting.price)");
    pipelines.importDays("waiting", 2, 2);
    FencelineClient client = cluster.getClient();
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::pause);
    Run run;
    try {
      run =
          client.submitRun(
              RunRequest.builder("input \"awaited@1\" as a\nbar 1d\noutput x = last(a.x)").build());
      assertThat(run.waitingFor()).isEqualTo("admin:awaited@1");
      Pipelines.waitUntil(() -> pipelines.listRunningRuns().size() == 2);
      client.cancelRun(pipelines.listRunningRuns().getFirst().runId());
      assertThatThrownBy(() -> client.awaitRun(run.runId()).checkNotFailed())
          .hasMessageContaining("of 'admin:awaited@1' was cancelled");
    } finally {
      workers.forEach(NodeProcess::resume);
    }

    client.retryRun(run.runId());

    client.awaitRun(run.runId()).checkNotFailed();
    assertThat(pipelines.readRows(run.runId())).containsExactly("A,1.0", "A,2.0");
  }

  @Test
  void privateDatasetProtectsEveryFlowDownstream() {
    pipelines.importRows("secret", List.of("A,2024-01-01T00:00Z,2024-01-01T00:00Z,1"), "--private");
    cluster.runCli("snapshot", "seal", "secret").requireOutput();
    pipelines.runFlow("flow hidden\ninput secret\nbar 1d\noutput x = last(secret.price)");
    String text = "input \"admin:hidden@1\" as h\nbar 1d\noutput x = last(h.x)";
    String runId = pipelines.runFlow(text).runId();
    Path config = cluster.writeFile("eve.json", "");
    cluster.runCli("user", "add", "eve", "--role", "analyst", "--output", config).requireOutput();
    var client = new FencelineClient(ClientConfig.read(config));

    assertThatThrownBy(() -> client.runFlow(RunRequest.builder(text).build()))
        .hasMessageContaining("'secret'");
    assertThatThrownBy(() -> client.readHashes(runId)).hasMessageContaining("'secret'");
  }
}
