package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.BlobRef;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.Move;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.protocol.tier.TierState;
import io.fenceline.testing.bucket.BucketProxy.Fault;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.agent.AgentControl;
import io.fenceline.testing.faults.agent.NodeConditions;
import io.fenceline.testing.faults.agent.NodeConditions.Breakpoint;
import io.fenceline.testing.faults.agent.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks the bucket and the movers of a cluster whose blobs move after a second. */
class ObjectStoreFaultIT {
  @AutoClose private static TestBucket bucket;
  private static TieredCluster tier;
  private static TestCluster cluster;

  private final Map<String, String> expectedExports = new LinkedHashMap<>();

  @BeforeAll
  static void startCluster() throws IOException {
    bucket = TestBucket.start();
    var builder =
        TestCluster.builder()
            .coordinators(1)
            .stores(4)
            .workers(1)
            .gateShards(1)
            .withFaultAgent(NodeConditions.HEALTHY);
    tier = TieredCluster.start(builder.create(), bucket, "faults", Duration.ofSeconds(1));
    cluster = tier.cluster();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void verifyEverythingMovesAndReadsBack() {
    bucket.getProxy().setFault(Fault.NONE);
    tier.awaitAllMoved();
    expectedExports.forEach((dataset, expected) ->
        assertThat(tier.exportDataset(dataset).requireOutput()).isEqualTo(expected));
  }

  @ParameterizedTest
  @EnumSource(
      names = {"DOWN", "THROTTLING", "LOST_RESPONSES", "DAMAGED_UPLOADS", "DAMAGED_DOWNLOADS"})
  void keepsLocalCopiesAndCommitsWhileMovesFail(Fault fault) {
    List<TierState> states = tier.listStates();
    bucket.getProxy().setFault(fault);
    importPrices("before_" + fault);

    await()
        .atMost(TieredCluster.TIMEOUT)
        .until(() -> tier.sumStoreMetric(TierMetrics.FAILING_SECONDS) > 0);
    importPrices("during_" + fault);

    assertThat(tier.listStates())
        .extracting(TierState::objectCount)
        .isEqualTo(states.stream().map(TierState::objectCount).toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"HUNG", "SLOW"})
  void commitsImportsFeedsAndResultsWhileAMoveWaits(Fault fault) {
    String dataset = "before_" + fault.name().toLowerCase(Locale.ROOT);
    Path ticks =
        cluster.writeFile("ticks.csv", "symbol,event_time,price\nA,2024-01-01T00:00Z,1.5\n");
    cluster.runCli("feed", "send", "feed_" + dataset, ticks, "--repeats=records").requireOutput();
    tier.awaitAllMoved();
    bucket.getProxy().setFault(fault);
    importPrices(dataset);

    await()
        .atMost(TieredCluster.TIMEOUT)
        .until(() -> tier.sumStoreMetric("object_store_active_moves") > 0);

    cluster.runCli("feed", "send", "feed_" + dataset, ticks, "--repeats=records").requireOutput();

    Path flow =
        cluster.writeFile(
            "count.flow",
            "flow n\ninput %1$s\nbar 1d\noutput n = count(%1$s.price)".formatted(dataset));
    String runId =
        cluster
            .runCli("run", flow, "--to=2024-01-02T01:00Z", "--json")
            .requireJson()
            .get("run_id")
            .asString();

    assertThat(cluster.runCli("results", "get", runId).requireOutput()).hasLineCount(1 + 10);
  }

  /** One mover crashes at the step and another is paused there, until others have taken over. */
  @ParameterizedTest
  @EnumSource(names = {"TIER_UPLOAD", "TIER_VERIFY", "TIER_COMMIT", "TIER_DROP"})
  void survivesMoversThatStopBefore(Step step) throws IOException {
    NodeProcess crashed = interruptMover(step, true);
    NodeProcess paused = interruptMover(step, false);
    for (NodeProcess store : cluster.listNodes(NodeRole.STORE)) {
      if (!List.of(crashed.getNodeId(), paused.getNodeId()).contains(store.getNodeId())) {
        await()
            .atMost(TieredCluster.TIMEOUT)
            .until(() -> cluster.readMetric(store, "blob_count") == 0);
      }
    }
    long failureCount = countFailedMoves(paused);

    paused.resume();
    cluster.restartNode(crashed);

    if (step != Step.TIER_DROP) {
      await().atMost(TieredCluster.TIMEOUT).until(() -> countFailedMoves(paused) > failureCount);
    }
  }

  /** The fault outlasts two reads from each of the 4 stores. */
  @Test
  void repeatsAReadWhileDownloadsAreDamaged() {
    cluster
        .runCli(
            "import",
            "flaky",
            cluster.writeFile(
                "flaky.csv",
                "symbol,event_time,known_time,price\nA,2024-01-01T00:00Z,2024-01-01T00:00Z,1\n"))
        .requireOutput();
    tier.awaitAllMoved();
    var catalog = new CatalogClient(cluster.getContext());
    DatasetInfo dataset = catalog.call(new CatalogQuery.GetDataset("flaky"));
    BlobRef blob = catalog.getManifest(dataset.datasetId()).segments().getFirst().blob();
    long minFaultCount = bucket.getProxy().getFaultCount() + 20;
    bucket.getProxy().setFault(Fault.DAMAGED_DOWNLOADS);

    var read = CompletableFuture.supplyAsync(() -> new BlobClient(cluster.getContext()).read(blob));
    await()
        .atMost(TieredCluster.TIMEOUT)
        .until(() -> read.isDone() || bucket.getProxy().getFaultCount() >= minFaultCount);
    bucket.getProxy().setFault(Fault.NONE);

    assertThat(blob.hasContent(read.join())).isTrue();
  }

  @Test
  void reportsDamagedAndMissingObjectsInsteadOfWrongRows() {
    Set<String> earlierKeys = tier.listObjects().keySet();
    importPrices("damaged");
    tier.awaitAllMoved();
    String key =
        tier.listObjects().keySet().stream()
            .filter(each -> !earlierKeys.contains(each))
            .findAny()
            .orElseThrow();
    byte[] content = bucket.readObject(key);

    bucket.writeObject(key, new byte[content.length]);
    assertThat(tier.exportDataset("damaged").stderr()).contains("CORRUPT_DATA");
    await()
        .atMost(TieredCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(cluster.getClient().getClusterStatus().warnings())
                .anyMatch(warning -> warning.contains("missing or corrupt")));

    bucket.deleteObject(key);
    assertThat(tier.exportDataset("damaged").stderr())
        .contains("CORRUPT_DATA", "is missing from the bucket");

    bucket.writeObject(key, content);
  }

  @Test
  void collectsAnOrphanBeyondTheFirstPageAndKeepsForeignObjects() {
    var begin =
        new TierCommand.BeginMove(GroupId.CATALOG, new NodeId("zombie"), "late", "late", List.of());
    Move move = cluster.getContext().getGroupClient().call(begin);
    cluster
        .getContext()
        .getGroupClient()
        .call(new TierCommand.CommitMove(move.lease(), List.of(), 0));
    String directory = "faults/catalog-" + move.objectId().namespace() + "/";
    List<String> foreignKeys =
        IntStream.range(0, 1_001).mapToObj(index -> directory + "-" + index).toList();
    foreignKeys.parallelStream().forEach(key -> bucket.writeObject(key, new byte[0]));
    String orphanKey = directory + "%016x.pack1".formatted(move.lease().fenceToken());

    bucket.writeObject(orphanKey, new byte[1]);

    await().atMost(TieredCluster.TIMEOUT).until(() -> bucket.listObjects(orphanKey).isEmpty());
    assertThat(tier.listObjects().keySet()).containsAll(foreignKeys);
    foreignKeys.parallelStream().forEach(bucket::deleteObject);
  }

  private static long countFailedMoves(NodeProcess store) throws IOException {
    return Files.readAllLines(store.getLogFile()).stream()
        .filter(line -> line.contains("Task move-"))
        .count();
  }

  private void importPrices(String name) {
    String dataset = name.toLowerCase(Locale.ROOT);
    expectedExports.put(dataset, tier.importPrices(dataset, 10));
  }

  /** Returns the store that has reached {@code step} with a new import's blob. */
  private NodeProcess interruptMover(Step step, boolean halts) throws IOException {
    AgentControl agents = cluster.getAgentControl();
    Path marker = agents.createTemporaryPath();
    var breakpoint = new Breakpoint(step, false, halts, marker.toString());
    for (NodeProcess store : cluster.listNodes(NodeRole.STORE)) {
      agents.setConditions(
          store.getNodeId(), new NodeConditions(0, NodeConditions.Disk.HEALTHY, breakpoint, false));
    }
    importPrices(step + "_" + halts);
    await().atMost(TieredCluster.TIMEOUT).until(() -> Files.isSymbolicLink(marker));
    return cluster.getNode(Files.readSymbolicLink(marker).toString());
  }
}
