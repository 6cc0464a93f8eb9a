package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static io.fenceline.testing.api.ApiCluster.runCliAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class OwnershipIT {
  private static final String HEADER = "symbol,event_time,known_time,record_id,price\n";

  @AutoClose private static TestCluster cluster;
  private static Path alice;
  private static Path bob;
  private static int fileCount;

  @BeforeAll
  static void startCluster() {
    cluster = ApiCluster.createSmallCluster().withoutFaults().start();
    alice = ApiCluster.addUser(cluster, "alice", "analyst,producer");
    bob = ApiCluster.addUser(cluster, "bob", "analyst,producer");
  }

  @Test
  void letsOnlyTheOwnerAndGrantedUsersChangeADataset() {
    runCliAs(alice, "import", "owned", writeDays(1)).requireOutput();
    List<List<Object>> changes =
        List.of(
            List.of("import", "owned", writeDays(2)),
            List.of("snapshot", "seal", "owned"),
            List.of("dataset", "revert", "owned", "--to=empty"),
            List.of("dataset", "open", "owned"),
            List.of("feed", "send", "owned", writeDays(3)));

    for (List<Object> change : changes) {
      assertFailure(runCliAs(bob, change.toArray()), 1, "PERMISSION_DENIED", "user alice");
    }
    assertFailure(runCliAs(bob, "dataset", "grant", "owned", "bob"), 1, "PERMISSION_DENIED");
    assertFailure(runCliAs(alice, "dataset", "grant", "owned", "nobody"), 2, "NOT_FOUND");
    runCliAs(alice, "dataset", "grant", "owned", "bob").requireOutput();
    changes.forEach(change -> runCliAs(bob, change.toArray()).requireOutput());
    assertFailure(
        runCliAs(bob, "dataset", "update", "owned", "--owner=bob"), 1, "PERMISSION_DENIED");
    runCliAs(alice, "dataset", "revoke", "owned", "bob").requireOutput();
    assertFailure(runCliAs(bob, "snapshot", "seal", "owned"), 1, "PERMISSION_DENIED");
    cluster.runCli("dataset", "update", "owned", "--owner=bob").requireOutput();
    runCliAs(bob, "snapshot", "seal", "owned").requireOutput();
    assertFailure(runCliAs(alice, "snapshot", "seal", "owned"), 1, "PERMISSION_DENIED");
  }

  @Test
  void sealsOnlyTheCallersDatasetsByDefault() {
    Path carol = ApiCluster.addUser(cluster, "carol", "analyst");
    assertFailure(runCliAs(carol, "snapshot", "seal"), 2, "owns no dataset");
    runCliAs(alice, "import", "theirs", writeDays(1)).requireOutput();
    runCliAs(carol, "import", "mine", writeDays(1)).requireOutput();

    CliResult seal = runCliAs(carol, "snapshot", "seal");

    assertThat(seal.stderr()).isEqualToIgnoringNewLines("Sealed mine up to 2024-01-01T00:00:00Z");
    assertThat(cluster.getClient().getDataset("theirs").frontier()).isNull();
  }

  @Test
  void hidesAPrivateDatasetAndItsResults() {
    runCliAs(alice, "import", "secret", writeDays(1, 2), "--private").requireOutput();
    runCliAs(alice, "snapshot", "seal", "secret").requireOutput();
    Path flow = writeFlow("secret", "1d");
    String runId = runCliAs(alice, "run", flow).requireOutput();
    List<List<Object>> reads =
        List.of(
            List.of("dataset", "show", "secret"),
            List.of("dataset", "export", "secret"),
            List.of("dataset", "history", "secret", "--key=A"),
            List.of("flow", "check", flow),
            List.of("run", flow),
            List.of("results", "get", runId),
            List.of("results", "get", "alice:last@latest"),
            List.of("results", "verify", runId));

    for (List<Object> read : reads) {
      assertFailure(runCliAs(bob, read.toArray()), 1, "PERMISSION_DENIED", "--read");
    }
    assertThat(runCliAs(bob, "dataset", "list").requireOutput()).doesNotContain("secret");
    assertThat(runCliAs(bob, "snapshot", "list").requireOutput()).doesNotContain("secret");
    runCliAs(alice, "dataset", "grant", "secret", "bob", "--read").requireOutput();
    reads.forEach(read -> runCliAs(bob, read.toArray()).requireOutput());
    assertFailure(runCliAs(bob, "import", "secret", writeDays(3)), 1, "PERMISSION_DENIED");
  }

  @Test
  void endsASubscriptionWhenItsInputBecomesPrivate() {
    runCliAs(alice, "feed", "send", "withdrawn", writeDays(1)).requireOutput();
    String runId = runCliAs(alice, "live", "start", writeFlow("withdrawn", "1s")).requireOutput();

    try (Subscription subscription =
        new FencelineClient(ClientConfig.read(bob)).subscribeResults(runId, null)) {
      subscription.next();
      runCliAs(alice, "dataset", "update", "withdrawn", "--private").requireOutput();

      assertThatThrownBy(() -> subscription.forEachRemaining(_ -> {}))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.PERMISSION_DENIED);
    }
  }

  @Test
  void keepsASubscriptionThatStartsRightAfterItsGrant() {
    runCliAs(alice, "feed", "send", "granted", writeDays(1)).requireOutput();
    runCliAs(alice, "dataset", "update", "granted", "--private").requireOutput();
    String runId = runCliAs(alice, "live", "start", writeFlow("granted", "1s")).requireOutput();
    var client = new FencelineClient(ClientConfig.read(bob));
    assertThatThrownBy(() -> client.getDataset("granted"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.PERMISSION_DENIED);

    cluster
        .getClient()
        .changeAccess(DatasetApi.AccessChange.grantReading("granted", List.of("bob")));

    try (Subscription subscription = client.subscribeResults(runId, null)) {
      assertThat(Stream.generate(subscription::next).limit(4)).doesNotHaveDuplicates();
    }
  }

  @Test
  void delayedRepeatOfARevertKeepsALaterImport() {
    cluster.runCli("import", "repeated", writeDays(1)).requireOutput();
    var request = DatasetApi.RevertRequest.of("repeated", DatasetApi.RevertRequest.EMPTY);
    var firstSnapshot = cluster.getClient().revertDataset(request);
    cluster.runCli("import", "repeated", writeDays(2)).requireOutput();
    Dataset expected = cluster.getClient().getDataset("repeated");

    assertThat(cluster.getClient().revertDataset(request)).isEqualTo(firstSnapshot);

    assertThat(cluster.getClient().getDataset("repeated")).isEqualTo(expected);
    assertThat(expected.rowCount()).isPositive();
  }

  @Test
  void revertsRowsColumnsFrontierAndFilesAcrossACompaction() {
    Path first = writeDays(1);
    Path second =
        cluster.writeFile(
            "wider.csv",
            "symbol,event_time,known_time,record_id,price,size\nA,2024-01-01T00:00Z,2024-01-02T00:00Z,9,2.5,7");
    cluster.runCli("import", "undone", first, "--type=price=int64").requireOutput();
    String before = cluster.runCli("snapshot", "seal", "undone").requireOutput();
    Dataset original = cluster.getClient().getDataset("undone");
    String originalRows = cluster.runCli("dataset", "export", "undone").requireOutput();
    // A compaction merges this file with the first, and stops before the one that widens a column.
    String addedColumn =
        "symbol,event_time,known_time,size\nB,2024-01-01T00:00Z,2024-01-02T00:00Z,7";
    cluster.runCli("import", "undone", cluster.writeFile("sized.csv", addedColumn)).requireOutput();
    cluster.runCli("import", "undone", second, "--type=price=float64").requireOutput();
    String after =
        cluster.runCli("snapshot", "seal", "undone", "--frontier=2025-01-01").requireOutput();
    String laterRows = cluster.runCli("dataset", "export", "undone").requireOutput();
    assertThat(
            cluster
                .getClient()
                .getConnection()
                .call(ImportApi.COMPACT, new ImportApi.CompactRequest("undone"))
                .segmentCount())
        .isEqualTo(2);

    cluster.runCli("dataset", "revert", "undone", "--to", before).requireOutput();

    Dataset reverted = cluster.getClient().getDataset("undone");
    assertThat(reverted).usingRecursiveComparison().ignoringFields("datasetId").isEqualTo(original);
    assertThat(reverted.datasetId()).isNotEqualTo(original.datasetId());
    assertThat(cluster.runCli("dataset", "export", "undone").requireOutput())
        .isEqualTo(originalRows);
    assertThat(cluster.runCli("dataset", "export", "undone", "--snapshot", after).requireOutput())
        .isEqualTo(laterRows);
    assertThat(cluster.runCli("import", "undone", first, "--type=price=int64").stderr())
        .contains("already imported");
    assertThat(cluster.runCli("import", "undone", second, "--type=price=float64").stderr())
        .contains("Imported 1 rows");

    cluster.runCli("dataset", "revert", "undone", "--to=empty").requireOutput();
    assertThat(cluster.runCli("import", "undone", first).stderr()).contains("Imported 1 rows");
    cluster.runCli("dataset", "revert", "undone", "--to", after).requireOutput();
    assertThat(cluster.runCli("dataset", "export", "undone").requireOutput()).isEqualTo(laterRows);
  }

  @Test
  void protectsFedRowsAndLiveStreams() {
    runCliAs(alice, "feed", "send", "fed", writeDays(5)).requireOutput();
    String early = runCliAs(alice, "snapshot", "seal", "fed").requireOutput();
    runCliAs(alice, "feed", "send", "fed", writeDays(6)).requireOutput();
    String late = runCliAs(alice, "snapshot", "seal", "fed").requireOutput();
    Path flow = writeFlow("fed", "1s");
    Path history = writeDays(1);
    String firstRun = runCliAs(bob, "live", "start", flow).requireOutput();

    for (String target : List.of("empty", early)) {
      assertFailure(
          runCliAs(alice, "dataset", "revert", "fed", "--to", target, "--stop-streams"),
          1,
          "acknowledged");
    }
    assertFailure(
        runCliAs(alice, "import", "fed", history, "--backfill"), 1, firstRun, "--stop-streams");
    assertThat(cluster.getClient().getRun(firstRun).state()).isEqualTo(Run.State.RUNNING);
    runCliAs(alice, "import", "fed", history, "--backfill", "--stop-streams").requireOutput();
    assertThat(cluster.getClient().awaitRun(firstRun).stoppedBy()).isEqualTo("alice");

    String secondRun = runCliAs(bob, "live", "start", flow).requireOutput();
    assertFailure(runCliAs(alice, "dataset", "revert", "fed", "--to", late), 1, secondRun);
    runCliAs(alice, "dataset", "revert", "fed", "--to", late, "--stop-streams").requireOutput();
    runCliAs(alice, "feed", "send", "fed", writeDays(7)).requireOutput();
    assertThat(cluster.getClient().getDataset("fed").rowCount()).isEqualTo(3);
    assertThat(listChanges(alice, secondRun)).containsExactly("alice stop");
  }

  @Test
  void stopsStreamsOnlyAfterTheCommitAndFailsNone() {
    runCliAs(alice, "feed", "send", "ended", writeDays(5)).requireOutput();
    String snapshotId = runCliAs(alice, "snapshot", "seal", "ended").requireOutput();
    FencelineClient client = cluster.getClient();
    var oldId = client.getDataset("ended").datasetId();
    List<String> runIds =
        IntStream.rangeClosed(1, 12)
            .mapToObj(seconds -> runCliAs(bob, "live", "start", writeFlow("ended", seconds + "s")))
            .map(CliResult::requireOutput)
            .toList();

    var revert =
        CompletableFuture.supplyAsync(() ->
            runCliAs(alice, "dataset", "revert", "ended", "--to", snapshotId, "--stop-streams"));
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(60))
        .until(() -> client.getRun(runIds.getLast()).state() != Run.State.RUNNING);

    assertThat(client.getDataset("ended").datasetId()).isNotEqualTo(oldId);
    revert.join().requireOutput();
    assertThat(runIds).map(client::getRun).allMatch(run -> run.state() == Run.State.SUCCEEDED);
    assertThat(runIds).map(client::getRun).map(Run::stoppedBy).containsOnly("alice");
  }

  @Test
  void commitStopsAChainOfStreamsWithoutItsGateway() {
    FencelineClient client = cluster.getClient();
    cluster.runCli("feed", "send", "chained", writeDays(5)).requireOutput();
    var snapshotId =
        ContentHash.parse(cluster.runCli("snapshot", "seal", "chained").requireOutput());
    List<String> runIds =
        Stream.of(
                "flow chained_source\ninput chained\nbar 10s\noutput x = last(chained.price)",
                "flow chained_reader\ninput \"chained_source@1\" as s\nbar 1s\noutput y = last(s.x)")
            .map(text ->
                client.submitRun(RunRequest.builder(text).setMode(Run.Mode.LIVE).build()).runId())
            .toList();
    var groups = cluster.getContext().getGroupClient();
    var lease = groups.call(new CatalogCommand.AcquireCatalogLease("revert", new NodeId("test")));

    // A commit that the catalog refuses records no stop.
    assertThatThrownBy(() ->
            groups.call(
                new CatalogCommand.RevertDataset(
                    lease, "chained", null, 0, List.of(), "refused", "bob")))
        .hasMessageContaining("acknowledged");
    var datasetIds = List.of(client.getDataset("chained").datasetId());
    assertThat(groups.call(new CatalogQuery.ListStreamStops(datasetIds))).isEmpty();
    assertThat(runIds).map(client::getRun).allMatch(run -> run.state() == Run.State.RUNNING);

    groups.call(
        new CatalogCommand.RevertDataset(
            lease, "chained", snapshotId, 0, List.of(), "key", "alice"));

    await()
        .atMost(Duration.ofSeconds(60))
        .until(() ->
            runIds.stream().map(client::getRun).noneMatch(run -> run.state() == Run.State.RUNNING));
    assertThat(runIds).map(client::getRun).allMatch(run -> run.state() == Run.State.SUCCEEDED);
    assertThat(runIds).map(client::getRun).map(Run::stoppedBy).containsOnly("alice");
    assertThat(cluster.runCli("runs", "list", "--state=failed").requireOutput())
        .doesNotContain("chained");
    cluster.runCli("results", "verify", runIds.getLast()).requireOutput();
  }

  @Test
  void verifiesALiveRunAfterABackfill() {
    runCliAs(alice, "feed", "send", "replaced", writeDays(5)).requireOutput();
    String runId = runCliAs(bob, "live", "start", writeFlow("replaced", "1s")).requireOutput();
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> cluster.getClient().getRun(runId).publishedWindowCount() > 0);
    runCliAs(alice, "import", "replaced", writeDays(1), "--backfill", "--stop-streams")
        .requireOutput();

    assertThat(
            runCliAs(bob, "results", "verify", runId, "--json")
                .requireJson()
                .get("computed_window_count")
                .asLong())
        .isEqualTo(cluster.getClient().getRun(runId).publishedWindowCount());
  }

  @Test
  void recordsEachChangeButNoRefusalOrRepeat() {
    Path file = writeDays(1);
    runCliAs(alice, "import", "audited", file).requireOutput();
    runCliAs(alice, "import", "audited", file).requireOutput();
    assertFailure(
        runCliAs(alice, "import", "audited", cluster.writeFile("bad.csv", "a,b\n1,2")),
        2,
        "INVALID_INPUT");
    runCliAs(alice, "snapshot", "seal", "audited").requireOutput();
    assertThat(listChanges(bob, "audited")).isEmpty();
    runCliAs(alice, "dataset", "grant", "audited", "bob").requireOutput();
    runCliAs(bob, "dataset", "revert", "audited", "--to=empty").requireOutput();

    assertThat(listChanges(alice, "audited"))
        .containsExactly("bob revert", "alice grant", "alice seal", "alice import");
    assertThat(cluster.runCli("audit", "alice").requireOutput())
        .contains("admin", "user add", "analyst")
        .doesNotContain("idempotency");
    assertThat(listChanges(bob, "alice")).isEmpty();
  }

  private static List<String> listChanges(Path user, String target) {
    return runCliAs(user, "audit", target, "--json")
        .requireJson()
        .valueStream()
        .map(change -> change.get("user").asString() + " " + change.get("action").asString())
        .toList();
  }

  private static Path writeDays(int... days) {
    return cluster.writeFile(
        "days-" + fileCount++ + ".csv",
        Arrays.stream(days)
            .mapToObj(day -> "A,2024-01-0%1$dT00:00Z,2024-01-0%1$dT00:00Z,0,%1$d\n".formatted(day))
            .collect(Collectors.joining("", HEADER, "")));
  }

  private static Path writeFlow(String dataset, String bar) {
    String name = bar.equals("1d") ? "last" : "stream";
    return cluster.writeFile(
        dataset + ".flow",
        "flow %s\ninput %s\nbar %s\noutput price = last(%s.price)"
            .formatted(name, dataset, bar, dataset));
  }
}
