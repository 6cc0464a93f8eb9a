package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.admin.AdminProtocol.ChangeMembership;
import io.fenceline.protocol.admin.AdminProtocol.DrainNode;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.transport.Address;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Votes and failure domains are counted as they are, whatever the nodes' names. */
class NodeIdentityIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void coordinatorThatDoesNotVoteMakesNoStopSafe() throws IOException {
    try (TestCluster cluster = createBuilder().start()) {
      NodeReplacementIT.startNewNodes(cluster, new NodeCounts(4, 0, 0, 0));
      cluster.runCli("cluster", "drain", "coordinator-3").requireOutput();
      cluster.runCli("cluster", "drain", "coordinator-2").requireOutput();

      assertThat(cluster.runCli("cluster", "check-stop", "coordinator-1").stderr())
          .contains("not safe to stop");
      assertThat(readStatus(cluster)).contains("coordinator-4 does not vote");
    }
  }

  @Test
  void addingMovedCoordinatorRemovesItsFormerAddress() throws IOException {
    try (TestCluster cluster = createBuilder().start()) {
      cluster.wipeNode(cluster.getNode("coordinator-3"));
      Address address =
          LocalCluster.growTopology(
                  cluster.getDirectory().readTopology(),
                  LocalCluster.LOOPBACK_HOST,
                  new NodeCounts(4, 0, 0, 0))
              .nodes()
              .getLast()
              .address();
      replaceNode(
          cluster,
          "coordinator-3",
          spec -> new NodeSpec(spec.nodeId(), spec.role(), address, null, spec.failureDomain()));
      cluster.startNode(cluster.getNode("coordinator-3"));

      cluster.runCli("cluster", "add", "coordinator-3").requireOutput();

      assertVotersAreTheTopology(cluster);
    }
  }

  @Test
  void removingLostCoordinatorKeepsTheVoteOfItsReplacement() throws IOException {
    try (TestCluster cluster = createBuilder().start()) {
      cluster.wipeNode(cluster.getNode("coordinator-3"));
      replaceNode(
          cluster,
          "coordinator-3",
          spec ->
              new NodeSpec(new NodeId("coordinator-4"), spec.role(), spec.address(), null, "b"));
      cluster.startNode(cluster.getNode("coordinator-4"));
      cluster.runCli("cluster", "add", "coordinator-4").requireOutput();

      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () -> cluster.runCli("cluster", "remove", "coordinator-3").requireOutput());

      assertVotersAreTheTopology(cluster);
    }
  }

  @Test
  void removalOfSilentVoterKeepsConcurrentlyAddedOne() throws IOException {
    try (TestCluster cluster = createBuilder().start()) {
      NodeProcess leader = cluster.awaitLeader(GroupId.CATALOG);
      NodeProcess lost =
          cluster.getNode(
              leader.getNodeId().name().equals("coordinator-3")
                  ? "coordinator-2"
                  : "coordinator-3");
      NodeReplacementIT.startNewNodes(cluster, new NodeCounts(4, 0, 0, 0));
      cluster.runCli("cluster", "add", "coordinator-4").requireOutput();
      cluster.runCli("cluster", "drain", "coordinator-4").requireOutput();
      Address added = cluster.getNode("coordinator-4").getSpec().address();
      Address removed = lost.getSpec().address();
      GroupClient groups = cluster.getContext().getGroupClient();
      lost.pause();

      List.of(
              groups.send(new ChangeMembership(GroupId.CATALOG, removed, false, false, null)),
              groups.send(new ChangeMembership(GroupId.CATALOG, added, true, false, null)))
          .forEach(CompletableFuture::join);

      assertThat(groups.call(new ListVoters(GroupId.CATALOG)))
          .contains(added)
          .doesNotContain(removed);
    }
  }

  @Test
  void secondStoreWithTheSameNameStaysRefusedUntilItsMarkerIsDeleted(@TempDir Path parent)
      throws IOException {
    try (TestCluster cluster = createBuilder().coordinators(1).start()) {
      NodeProcess first = cluster.getNode("store-1");
      var epochQuery = new FencingProtocol.GetStoreEpoch(GroupId.CATALOG, first.getNodeId());
      GroupClient groups = cluster.getContext().getGroupClient();
      FencingProtocol.StoreEpoch expectedEpoch = groups.call(epochQuery);

      try (TestCluster copy = copyWithOtherStoreAddress(cluster, parent)) {
        NodeProcess second = copy.getNode("store-1");
        copy.getLauncher().startNodes(List.of(second));

        await().atMost(TIMEOUT).until(() -> !second.isRunning());
        assertThat(second.getLogFile()).content().contains("Another store named store-1");
        assertThat(groups.call(epochQuery)).isEqualTo(expectedEpoch);

        first.kill();
        assertThatThrownBy(() -> copy.startNode(second)).hasMessageContaining("duplicate_name");
        Files.delete(second.getDataDirectory().resolve("duplicate_name"));
        copy.startNode(second);
      }
    }
  }

  /** The first store listens on another port than it advertises. */
  @Test
  void storeExitsIfUnreachableStoreWithItsNameSendsHeartbeats(@TempDir Path parent)
      throws IOException {
    var listenOptions = new ExtraOptions(List.of(), List.of("--listen=127.0.0.1:0"));
    try (TestCluster cluster =
            createBuilder()
                .coordinators(1)
                .extraOptions(
                    node -> node.role() == NodeRole.STORE ? listenOptions : ExtraOptions.NONE)
                .create();
        TestCluster copy = copyWithOtherStoreAddress(cluster, parent)) {
      NodeProcess first = cluster.getNode("store-1");
      NodeProcess second = copy.getNode("store-1");
      cluster.startNode(cluster.getNode("coordinator-1"));
      cluster.getLauncher().startNodes(List.of(first));
      GroupClient groups = cluster.getContext().getGroupClient();
      var storeQuery = new ListNodes(NodeRole.STORE);
      var epochQuery = new FencingProtocol.GetStoreEpoch(GroupId.CATALOG, first.getNodeId());
      await()
          .atMost(TIMEOUT)
          .until(() -> !groups.call(storeQuery).isEmpty() && groups.call(epochQuery).epoch() > 0);
      FencingProtocol.StoreEpoch expectedEpoch = groups.call(epochQuery);

      copy.getLauncher().startNodes(List.of(second));

      await().atMost(TIMEOUT).until(() -> !second.isRunning());
      assertThat(second.getDataDirectory().resolve("duplicate_name")).exists();
      assertThat(second.getLogFile())
          .content()
          .contains("heartbeat failed: Another store", "collect-catalog failed: Another store");
      assertThat(groups.call(epochQuery)).isEqualTo(expectedEpoch);
      assertThat(groups.call(storeQuery))
          .map(store -> store.node().address())
          .containsExactly(first.getSpec().address());
    }
  }

  @Test
  void storesThatSwapAddressesAreNoDuplicates() throws IOException {
    try (TestCluster cluster = createBuilder().coordinators(1).stores(2).start()) {
      Address first = cluster.getNode("store-1").getSpec().address();
      Address second = cluster.getNode("store-2").getSpec().address();
      cluster.killAllNodes();
      replaceNode(
          cluster, "store-1", spec -> new NodeSpec(spec.nodeId(), spec.role(), second, null, "a"));
      replaceNode(
          cluster, "store-2", spec -> new NodeSpec(spec.nodeId(), spec.role(), first, null, "b"));

      cluster.startAllNodes();

      assertThat(cluster.listNodes(NodeRole.STORE)).allMatch(NodeProcess::isRunning);
    }
  }

  @Test
  void storesOfOneFailureDomainAreTooFew() throws IOException {
    try (TestCluster cluster = createBuilder().coordinators(1).stores(3).start()) {
      cluster.getNode("store-2").kill();
      cluster.getNode("store-3").kill();
      String domain = cluster.getNode("store-1").getSpec().failureDomain();
      replaceNode(
          cluster,
          "store-2",
          spec -> new NodeSpec(spec.nodeId(), spec.role(), spec.address(), null, domain));
      cluster.startNode(cluster.getNode("store-2"));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(readStatus(cluster)).contains("Too few stores are up"));
    }
  }

  @Test
  void storeWithSoleCopiesIsSafeToStopOnlyOnceDrained() {
    try (TestCluster cluster = createBuilder().coordinators(1).stores(1).start()) {
      Path rows = cluster.writeFile("rows.csv", "symbol,event_time,x\nA,2024-01-02T00:00Z,1\n");
      cluster
          .runCli("cluster", "up", "--dir", cluster.getDirectory().path(), "--stores=2")
          .requireOutput();
      cluster.runCli("import", "sole", rows, "--known-delay=0s").requireOutput();

      CliResult check = cluster.runCli("cluster", "check-stop", "store-1");
      assertThat(check.stdout() + check.stderr()).contains("only copy");
      assertThat(check.exitCode()).isNotZero();

      cluster.runCli("cluster", "drain", "store-1").requireOutput();
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.runCli("cluster", "check-stop", "store-1").exitCode() == 0);
    }
  }

  @Test
  void storeIsSafeToStopOnlyOnceAnotherCopyIsIntact() throws IOException {
    try (TestCluster cluster = createBuilder().coordinators(1).stores(3).start()) {
      String key = "KEY_THAT_MARKS_THE_SEGMENT";
      Path rows =
          cluster.writeFile("rows.csv", "symbol,event_time,x\n" + key + ",2024-01-02T00:00Z,1\n");
      cluster.runCli("import", "damaged", rows, "--known-delay=0s").requireOutput();
      cluster.runCli("snapshot", "seal").requireOutput();
      Callable<Boolean> isSafe =
          () -> cluster.runCli("cluster", "check-stop", "store-1").exitCode() == 0;
      for (NodeProcess store : cluster.listNodes(NodeRole.STORE)) {
        await()
            .atMost(TIMEOUT)
            .until(() ->
                cluster.readMetric(store, "blob_count") > 0
                    && cluster.readMetric(store, "staged_bytes") == 0);
      }
      await().atMost(TIMEOUT).until(isSafe);
      assertThat(corruptPacks(cluster.getNode("store-2"), key)).isPositive();
      assertThat(corruptPacks(cluster.getNode("store-3"), key)).isPositive();

      await().atMost(TIMEOUT).until(isSafe);
      cluster.getNode("store-1").kill();
      cluster.restartNode(cluster.getNode("gateway-1"));

      assertThat(cluster.runCli("dataset", "export", "damaged").requireOutput()).contains(key);
    }
  }

  /**
   * Overwrites the first byte of {@code text} in each pack that has it, and returns their count.
   */
  private static int corruptPacks(NodeProcess store, String text) throws IOException {
    int packCount = 0;
    for (File pack :
        FileUtils.listFiles(store.getDataDirectory().resolve("blobs").toFile(), null, true)) {
      int offset = Files.readString(pack.toPath(), StandardCharsets.ISO_8859_1).indexOf(text);
      if (offset >= 0) {
        try (var file = new RandomAccessFile(pack, "rw")) {
          file.seek(offset);
          file.write(0);
        }
        packCount++;
      }
    }
    return packCount;
  }

  @Test
  void onlyOneOfConcurrentDrainsTakesTheSpareStore() {
    try (TestCluster cluster = createBuilder().coordinators(1).stores(4).start()) {
      GroupClient groups = cluster.getContext().getGroupClient();

      List<CompletableFuture<Boolean>> outcomes =
          cluster.listNodes(NodeRole.STORE).stream()
              .map(store ->
                  groups
                      .send(new DrainNode(store.getNodeId(), true, null))
                      .handle((_, failure) -> failure == null))
              .toList();

      assertThat(outcomes).map(CompletableFuture::join).containsOnlyOnce(true);
    }
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder().stores(1).workers(1).gateShards(1);
  }

  /** Copies the configuration of {@code cluster}, without its nodes' data. */
  private static TestCluster copyWithOtherStoreAddress(TestCluster cluster, Path parent)
      throws IOException {
    Path copyDirectory = parent.resolve("copy-" + parent.getFileName());
    FileUtils.copyDirectory(
        cluster.getDirectory().path().toFile(), copyDirectory.toFile(), File::isFile);
    Address address =
        LocalCluster.growTopology(
                cluster.getDirectory().readTopology(),
                LocalCluster.LOOPBACK_HOST,
                new NodeCounts(0, 2, 0, 0))
            .nodes()
            .getLast()
            .address();
    TestCluster copy = TestCluster.builder().open(new ClusterDirectory(copyDirectory));
    replaceNode(
        copy, "store-1", spec -> new NodeSpec(spec.nodeId(), spec.role(), address, null, "b"));
    return copy;
  }

  private static String readStatus(TestCluster cluster) {
    var result = cluster.runCli("cluster", "status");
    return result.stdout() + result.stderr();
  }

  private static void replaceNode(TestCluster cluster, String name, UnaryOperator<NodeSpec> change)
      throws IOException {
    Topology topology = cluster.getDirectory().readTopology();
    List<NodeSpec> nodes =
        topology.nodes().stream()
            .map(spec -> spec.nodeId().name().equals(name) ? change.apply(spec) : spec)
            .toList();
    cluster
        .getDirectory()
        .writeTopology(
            new Topology(
                topology.formatVersion(),
                topology.slotCount(),
                topology.workerHeapMegabytes(),
                topology.storeCapacityBytes(),
                nodes));
  }

  private static void assertVotersAreTheTopology(TestCluster cluster) {
    List<Address> expectedVoters =
        cluster.listNodes(NodeRole.COORDINATOR).stream()
            .map(node -> node.getSpec().address())
            .toList();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          Address leader = cluster.awaitLeader(GroupId.CATALOG).getSpec().address();
          assertThat(
                  cluster
                      .getContext()
                      .getTransport()
                      .call(leader, new GetLeadership())
                      .coordinatorAddresses())
              .containsExactlyInAnyOrderElementsOf(expectedVoters);
        });
  }
}
