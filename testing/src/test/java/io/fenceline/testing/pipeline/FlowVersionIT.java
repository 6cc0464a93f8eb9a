package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.flows.FlowApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.runs.RunLinks;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.FencedCatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.SubmissionHistory;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.Supervision;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.node.ObjectNode;

/** Versions and calendars, also in the states that a restore or a forced recovery leaves. */
@Timeout(120)
class FlowVersionIT {
  private static final String FLOW =
      "flow \"%s\"\ninput prices\nbar 1d\noutput x = %d * last(prices.price)";

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static CatalogClient catalog;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(1).start();
    pipelines = new Pipelines(cluster);
    catalog = new CatalogClient(cluster.getContext());
    pipelines.importDays("prices", 1, 1);
  }

  @Test
  void nameWithSlashAddsNoVersionToItsPrefix() {
    runVersion("momentum", 1);
    runVersion("momentum/fast", 2);

    assertThat(pipelines.readRows("momentum@latest")).containsExactly("A,1.0");
    runVersion("momentum", 3);
    assertThat(listVersions("momentum"))
        .extracting(FlowApi.FlowVersion::version)
        .containsExactly(2L, 1L);
  }

  @Test
  void latestNamesTheVersionThatWasSubmittedLast() {
    List.of(1, -1, 1).forEach(factor -> runVersion("undone", factor));

    Run reader = pipelines.runFlow("input \"undone@latest\" as f\nbar 1d\noutput x = last(f.x)");

    assertThat(pipelines.readRows(reader.runId())).containsExactly("A,1.0");
    assertThat(listVersions("undone"))
        .extracting(FlowApi.FlowVersion::isLatest)
        .containsExactly(false, true);
    runVersion("undone", -1);
    assertThat(pipelines.readRows("undone@latest")).containsExactly("A,-1.0");
  }

  @Test
  void onlyAnExplicitSubmissionMovesLatest() {
    FencelineClient client = cluster.getClient();
    var request = RunRequest.builder(FLOW.formatted("pinned", 11));
    RunRequest repeatedRequest = request.setIdempotencyKey("first").build();
    runVersion("pinned", 12);
    String runId = client.runFlow(repeatedRequest).runId();
    runVersion("pinned", 12);

    client.runFlow(repeatedRequest);
    client.submitRun(request.setIdempotencyKey("preview").setPreview(true).build());
    cluster.runCli("runs", "retry", runId).requireOutput();
    cluster.runCli("results", "verify", runId).requireOutput();
    pipelines.runFlow("input \"pinned@2\" as f\nbar 1d\noutput x = last(f.x)");

    assertThat(pipelines.readRows("pinned@latest")).containsExactly("A,12.0");
  }

  @Test
  void repeatsOfConcurrentSubmissionsDoNotMoveLatestBack() {
    FencelineClient client = cluster.getClient();
    runVersion("concurrent", 31);
    runVersion("concurrent", 32);
    List<RunRequest> requests =
        IntStream.range(0, 24)
            .mapToObj(index ->
                RunRequest.builder(FLOW.formatted("concurrent", 31))
                    .setIdempotencyKey("concurrent-" + index)
                    .build())
            .toList();

    requests.stream()
        .map(request -> Futures.startAsync(() -> client.runFlow(request)))
        .toList()
        .forEach(Futures::await);
    assertThat(pipelines.readRows("concurrent@latest")).containsExactly("A,31.0");

    runVersion("concurrent", 32);
    requests.forEach(client::runFlow);
    assertThat(pipelines.readRows("concurrent@latest")).containsExactly("A,32.0");
  }

  @Test
  void overtakenSubmissionSucceedsIfALaterRunHasBecomeTheLatest() {
    runVersion("busy", 41);
    Run later = runVersion("busy", 42);
    // Dates that submission a day ahead, so that it overtakes the next request and follows its run.
    long time = cluster.getContext().getTimeSource().getWallNanos() + Times.DAY;
    catalog.call(
        new FencedCatalogCommand(
            new CatalogCommand.RecordSubmission(
                "admin/busy/",
                new SubmissionHistory.Entry(later.flowId(), new RunId("r0-later")),
                time,
                false,
                0,
                null,
                List.of(),
                List.of(FenceTargets.formatFlowName("admin/busy/"))),
            new RequestToken(time, time, time)));

    new FencelineClient(
            ClientConfig.read(cluster.getDirectory().getClientConfigFile()), Duration.ZERO)
        .runFlow(RunRequest.builder(FLOW.formatted("busy", 41)).build());

    assertThat(listVersions("busy"))
        .filteredOn(FlowApi.FlowVersion::isLatest)
        .extracting(FlowApi.FlowVersion::flowId)
        .containsExactly(later.flowId());
  }

  @Test
  void repeatCompletesASubmissionThatDidNotMoveLatest() {
    RunRequest request =
        RunRequest.builder(FLOW.formatted("interrupted", 21)).setIdempotencyKey("undo").build();
    runVersion("interrupted", 21);
    runVersion("interrupted", 22);
    RegistryEntry entry = catalog.findEntry("flow-submissions", "admin/interrupted/").orElseThrow();
    cluster.getClient().runFlow(request);
    catalog.putEntry("flow-submissions", entry.key(), entry.value(), RegistryEntry.ANY_VERSION);

    cluster.getClient().runFlow(request);

    assertThat(pipelines.readRows("interrupted@latest")).containsExactly("A,21.0");
  }

  @Test
  void cancelsAnUpstreamRunWhoseOriginWasLost() {
    GateClient gate = ClusterClients.create(cluster.getContext()).gate();
    RunRequest request = RunRequest.builder(FLOW.formatted("orphan", 99)).setPreview(true).build();
    RunSpec preview = gate.getRunSpec(RunId.parse(cluster.getClient().submitRun(request).runId()));
    ContentHash flowId = preview.flow().flowId();
    RunMetadata metadata = RunMetadata.decode(preview.metadata());
    var origin = new RunLinks.Origin(gate.createRunId(flowId, "admin", "lost"), "lost");
    ObjectNode fields = Codec.getJsonMapper().valueToTree(metadata);
    fields.set(
        "links", Codec.getJsonMapper().valueToTree(new RunLinks(List.of(), false, origin, null)));
    RunId runId = gate.createRunId(flowId, "admin", "orphan");

    gate.submitRun(
        new RunSpec(
            runId,
            "admin",
            preview.flow(),
            preview.snapshotId(),
            preview.mode(),
            metadata.links().previewWindows(),
            false,
            0,
            VersionedRecords.encode(Codec.getJsonMapper().treeToValue(fields, RunMetadata.class)),
            null,
            Supervision.HELD));

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> gate.getRun(runId).state() == RunState.CANCELLED);
  }

  @Test
  void gatewayForgetsAVersionThatTheCatalogLost() {
    runVersion("lost", 1);
    runVersion("lost", 2);
    catalog.call(new CatalogCommand.DeleteEntry("flow-versions", createKey("lost", 2)));

    runVersion("lost", 3);

    assertThat(listVersions("lost")).hasSize(2);
    assertThat(pipelines.readRows("lost@2")).containsExactly("A,3.0");
  }

  @Test
  void versionsKeepTheirNumbersAfterAStoredGap() {
    for (int factor = 1; factor <= 4; factor++) {
      runVersion("gap", factor);
    }
    catalog.call(new CatalogCommand.DeleteEntry("flow-versions", createKey("gap", 2)));
    cluster.restartNode(cluster.getNode("gateway-1"));

    assertThat(pipelines.readRows("gap@3")).containsExactly("A,3.0");
    assertThat(listVersions("gap"))
        .extracting(FlowApi.FlowVersion::version)
        .containsExactly(4L, 3L, 1L);
  }

  @Test
  void versionWhoseStreamIsLostResolvesToItsFirstRun() {
    runVersion("streamed", 5);
    Run stream = startOnSealRun("streamed", 5);
    cluster.getClient().cancelRun(stream.runId());
    replaceWithUnknownRun("flow-streams", createKey("streamed", 1), stream);

    assertThat(pipelines.readRows("streamed@1")).containsExactly("A,5.0");
  }

  @Test
  void versionWithoutARunIsAbsentUntilItRunsAgain() {
    runVersion("restored", 1);
    replaceWithUnknownRun("flow-versions", createKey("restored", 2), runVersion("restored", 2));

    assertThat(pipelines.readRows("restored@latest")).containsExactly("A,1.0");
    runVersion("restored", 2);
    assertThat(pipelines.readRows("restored@2")).containsExactly("A,2.0");
  }

  @Test
  void aliasForgetsItsMoveToAVersionWithoutARun() {
    runVersion("released", 1);
    cluster.runCli("flow", "alias", "released@1", "production").requireOutput();
    Run lost = runVersion("released", 2);
    cluster.runCli("flow", "alias", "released@2", "production").requireOutput();
    cluster.runCli("flow", "alias", "released@2", "candidate").requireOutput();
    replaceWithUnknownRun("flow-versions", createKey("released", 2), lost);

    assertThat(pipelines.readRows("released@production")).containsExactly("A,1.0");
    assertThat(cluster.runCli("flow", "aliases", "released").requireOutput())
        .contains("production")
        .doesNotContain("candidate");
    runVersion("released", 3);
    for (String alias : List.of("production", "candidate")) {
      cluster.runCli("flow", "alias", "released@3", alias).requireOutput();
    }
    assertThat(pipelines.readRows("released@candidate")).containsExactly("A,3.0");
  }

  @Test
  void gatewayForgetsAClosureThatTheCatalogLostAndReplaced() {
    pipelines.importDays("sessions", 1, 3);
    pipelines.runFlow(
        "flow closed\ninput sessions\ncalendar XNYS\nbar 1d\noutput x = last(sessions.price)");
    ContentHash changeKey =
        BuiltInCalendars.getChangeKey(BuiltInCalendars.find("XNYS").orElseThrow());
    RegistryEntry original =
        catalog.findEntry("calendar-changes", changeKey.toString()).orElseThrow();
    cluster.runCli("calendar", "close", "XNYS", "2024-01-10").requireOutput();
    assertThat(setAliasFromJanuary10("first")).contains("2024-01-11T21:00");
    catalog.putEntry(
        "calendar-changes", original.key(), original.value(), RegistryEntry.ANY_VERSION);

    cluster.runCli("calendar", "close", "XNYS", "2024-06-04").requireOutput();

    assertThat(setAliasFromJanuary10("second")).contains("2024-01-10T21:00");
  }

  @Test
  void clientFixesACalendarAgainAfterTheCatalogLostItsFixedTime() {
    var calendars = new CalendarClient(catalog);
    ContentHash changeKey = ContentHash.of(new byte[] {1});
    assertThat(calendars.fixSessions(Map.of(changeKey, List.of()), 100)).isTrue();
    catalog.call(new CatalogCommand.DeleteEntry("calendar-changes", changeKey.toString()));

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          assertThat(calendars.fixSessions(Map.of(changeKey, List.of()), 100)).isTrue();
          assertThat(catalog.findEntry("calendar-changes", changeKey.toString())).isPresent();
        });
  }

  @Test
  void versionResolvesToARunningStreamAfterItsDuplicateEnds() {
    Run first = startOnSealRun("duplicated", 6);
    cluster.getClient().cancelRun(startOnSealRun("duplicated", 6).runId());

    assertThat(listVersions("duplicated").getFirst().runId()).isEqualTo(first.runId());
  }

  @Test
  void sweepThatFillsTheShardsReportsAndRegistersItsStartedRuns() {
    String text = FLOW.formatted("filling", 1) + " * k\n# " + "x".repeat(260_000);
    RunRequest request =
        RunRequest.builder("param k = 1\n" + text)
            .setOnSeal(true)
            .setFrom(Instant.parse("2100-01-01T00:00:00Z"))
            .build();
    List<Double> values = IntStream.range(0, 70).asDoubleStream().boxed().toList();
    try (TestCluster small =
        TestCluster.builder().coordinators(1).stores(1).workers(0).gateShards(1).start()) {
      var requests = new Pipelines(small);
      requests.importDays("prices", 1, 1);
      FencelineClient client = small.getClient();
      client.submitSweep(request, Map.of("k", values));

      Throwable failure =
          catchThrowable(() ->
              client.submitSweep(
                  request, Map.of("k", values.stream().map(value -> value + 0.5).toList())));

      int runCount = small.runCli("runs", "list", "--limit=1000", "--json").requireJson().size();
      assertThat(runCount).isStrictlyBetween(70, 140);
      assertThat(
              client
                  .getConnection()
                  .call(
                      FlowApi.LIST_VERSIONS,
                      new FlowApi.ListVersionsRequest("admin", "filling", null, null))
                  .versions()
                  .getFirst()
                  .version())
          .isEqualTo(runCount);
      assertThat(failure)
          .hasMessageContaining("%d of the sweep's 70 runs have started", runCount - 70);
    }
  }

  @Test
  void subscriberFailsAtTheGapAfterAnOlderStream() {
    String text = openLiveDataset("bridged");
    FencelineClient client = cluster.getClient();
    Instant start = Instant.now();
    Run older = pipelines.startStream(text, start);
    Run newer = pipelines.startStream(text, start.plus(Duration.ofDays(1)));

    try (var subscription = client.subscribeResults("bridged@1", start)) {
      subscription.next();
      client.stopStream(older.runId());

      assertThat(catchThrowable(() -> subscription.forEachRemaining(_ -> {})))
          .hasMessageContaining("No run has published");
    }
    client.stopStream(newer.runId());
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void subscriberDoesNotWaitForANewerStreamThatCatchesUp() {
    String text = openLiveDataset("lagging");
    FencelineClient client = cluster.getClient();
    Instant start = Instant.now();
    Run current = pipelines.startStream(text, start);
    Run lagging = pipelines.startStream(text, start.minus(Duration.ofDays(50)));

    try (var subscription = client.subscribeResults("lagging@1", start)) {
      assertThat(subscription.next().windowEnd()).isBetween(start, start.plusMillis(100));
    }
    client.stopStream(current.runId());
    assertThat(client.stopStream(lagging.runId()).publishedWindowCount()).isLessThan(43_200_000);
  }

  /** Returns a flow over the new dataset {@code name}, with that name too. */
  private static String openLiveDataset(String name) {
    pipelines.importDays(name, 1, 1);
    cluster.getClient().openDataset(name);
    return "flow %1$s\ninput %1$s\nbar 100ms\noutput x = last(%1$s.price)".formatted(name);
  }

  @Test
  void subscriberOutlastsADuplicateOfItsStream() {
    pipelines.importDays("growing", 1, 1);
    RunRequest.Builder request =
        RunRequest.builder("flow outlasting\ninput growing\nbar 1d\noutput x = last(growing.price)")
            .setOnSeal(true);
    FencelineClient client = cluster.getClient();
    Run first = client.submitRun(request.build());
    Run duplicate = client.submitRun(request.build());

    try (var subscription = client.subscribeResults("outlasting@1", null)) {
      assertThat(subscription.next().windowEnd()).isEqualTo("2024-01-01T00:00:00Z");
      client.cancelRun(duplicate.runId());
      pipelines.importDays("growing", 2, 2);
      assertThat(subscription.next().windowEnd()).isEqualTo("2024-01-02T00:00:00Z");
    }

    Run later = client.submitRun(request.setFrom(Instant.parse("2024-01-20T00:00:00Z")).build());
    try (var resumed =
        client.subscribeResults("outlasting@1", Instant.parse("2024-01-02T00:00:00Z"))) {
      pipelines.importDays("growing", 3, 3);
      assertThat(resumed.next().windowEnd()).isEqualTo("2024-01-03T00:00:00Z");
    }
    List.of(first, later).forEach(run -> client.cancelRun(run.runId()));
  }

  @Test
  void storesALostCalendarAgainAlsoWithOtherSessions() {
    for (String close : List.of("16", "16", "17")) {
      Path file =
          cluster.writeFile(
              "sessions.csv", "open,close\n2024-01-02T09:00Z,2024-01-02T%s:00Z\n".formatted(close));
      cluster.runCli("calendar", "add", "desk", file).requireOutput();

      assertThat(cluster.runCli("calendar", "list").requireOutput())
          .contains("desk", "2024-01-02T" + close);
      catalog.call(new CatalogCommand.DeleteEntry("calendars", "desk"));
    }
  }

  private static String setAliasFromJanuary10(String alias) {
    return cluster
        .runCli("flow", "alias", "closed@1", alias, "--from=2024-01-10", "--json")
        .requireOutput();
  }

  private static Run runVersion(String name, int factor) {
    return pipelines.runFlow(FLOW.formatted(name, factor));
  }

  private static Run startOnSealRun(String name, int factor) {
    return cluster
        .getClient()
        .submitRun(RunRequest.builder(FLOW.formatted(name, factor)).setOnSeal(true).build());
  }

  private static List<FlowApi.FlowVersion> listVersions(String name) {
    return cluster
        .getClient()
        .getConnection()
        .call(FlowApi.LIST_VERSIONS, new FlowApi.ListVersionsRequest("admin", name, null, null))
        .versions();
  }

  private static String createKey(String name, long version) {
    return "admin/%s/%016x".formatted(name, version);
  }

  /** Makes an entry name a run that the gate lacks instead of {@code run}. */
  private static void replaceWithUnknownRun(String namespace, String key, Run run) {
    String unknownId =
        new GateClient(cluster.getContext()).createRunId(run.flowId(), "admin", "unknown").text();
    RegistryEntry entry = catalog.findEntry(namespace, key).orElseThrow();
    String value = new String(entry.value(), StandardCharsets.ISO_8859_1);
    assertThat(value).contains(run.runId());
    catalog.putEntry(
        namespace,
        key,
        value.replace(run.runId(), unknownId).getBytes(StandardCharsets.ISO_8859_1),
        entry.version());
  }
}
