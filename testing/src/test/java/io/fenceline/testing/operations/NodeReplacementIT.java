package io.fenceline.testing.operations;

import static io.fenceline.testing.operations.DisasterRecoveryIT.isTokenValid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.Codec;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.Topology;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeReplacementIT {
  private final RecordedHistory history = new RecordedHistory();

  /** Adds nodes to the topology until it has {@code counts}, and starts only the new ones. */
  static void startNewNodes(TestCluster cluster, NodeCounts counts) throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    Topology before = directory.readTopology();
    directory.writeTopology(LocalCluster.growTopology(before, LocalCluster.LOOPBACK_HOST, counts));
    cluster.listNodes().stream()
        .filter(node -> !before.nodes().contains(node.getSpec()))
        .forEach(cluster::startNode);
  }

  @Test
  void replacesCoordinatorsStoreAndWorkerOnline() throws IOException {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(1).start()) {
      history.publishNextDay(cluster);
      assertThat(cluster.runCli("cluster", "drain", "store-1").stderr())
          .contains("add a store first");
      assertThat(cluster.runCli("cluster", "remove", "store-1").stderr()).contains("is running");
      assertThat(cluster.runCli("cluster", "check-stop", "store-1").stderr())
          .contains("not safe to stop", "in 0 failure domains");
      assertThat(cluster.runCli("cluster", "check-stop", "worker-1").stderr())
          .contains("No other worker");
      awaitSafeStop(cluster, "coordinator-1");
      startNewNodes(cluster, new NodeCounts(4, 2, 1, 2));

      cluster.runCli("cluster", "add", "coordinator-4").requireOutput();
      for (String name : List.of("coordinator-1", "store-1", "worker-1")) {
        cluster.runCli("cluster", "drain", name).requireOutput();
        awaitSafeStop(cluster, name);
        removeNode(cluster, name);
      }
      history.verifyAndExtend(cluster);

      cluster.wipeNode(cluster.getNode("coordinator-2"));
      assertThat(cluster.runCli("cluster", "drain", "coordinator-3").stderr())
          .contains("would have no quorum");
      assertThat(cluster.runCli("cluster", "check-stop", "coordinator-3").stderr())
          .contains("not a majority", "coordinator-2 is down");
      startNewNodes(cluster, new NodeCounts(5, 0, 0, 0));
      cluster.runCli("cluster", "add", "coordinator-5").requireOutput();
      removeNode(cluster, "coordinator-2");
      cluster.getNode("coordinator-3").kill();

      history.verifyAndExtend(cluster);
      assertThat(cluster.runCli("cluster", "status").requireOutput())
          .doesNotContain("coordinator-1", "coordinator-2", "store-1", "worker-1");
    }
  }

  @Test
  void growsFromOneCoordinatorWhoseEarlierDiskThenWaitsForItsPeers(@TempDir Path oldDisk)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start()) {
      NodeProcess founder = cluster.getNode("coordinator-1");
      history.publishNextDay(cluster);
      cluster.killAllNodes();
      FileUtils.copyDirectory(founder.getDataDirectory().toFile(), oldDisk.toFile());
      growToThreeCoordinators(cluster);
      cluster.restartNode(cluster.getNode("store-1"));
      history.verifyAndExtend(cluster);
      cluster.killAllNodes();
      cluster.wipeNode(founder);
      FileUtils.copyDirectory(oldDisk.toFile(), founder.getDataDirectory().toFile());
      Files.delete(founder.getLogFile());

      cluster.getLauncher().startNodes(List.of(founder, cluster.getNode("store-1")));
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(founder.getLogFile())
                  .content()
                  .containsAnyOf("catalog is waiting", "Elected leader"));

      assertThat(founder.getLogFile()).content().doesNotContain("Elected leader");
      cluster.startAllNodes();
      history.verifyAndExtend(cluster);
    }
  }

  /**
   * The image includes the configuration files, so the founder knows no other coordinator. It has
   * the cluster's identity, as after a growth under release 0.5.0.
   */
  @ParameterizedTest
  @ValueSource(strings = {"coordinator-2", "store-2"})
  void founderOnOldImageHaltsWhenItMeetsAnIntactNode(String witness, @TempDir Path imageDirectory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start()) {
      NodeProcess founder = cluster.getNode("coordinator-1");
      Path configFile = cluster.getDirectory().path().resolve("cluster.json");
      history.publishNextDay(cluster);
      var image =
          DiskImage.capture(cluster, List.of(founder, cluster.getNode("store-1")), imageDirectory);
      ClusterConfig oldConfig = cluster.getDirectory().readConfig();
      growToThreeCoordinators(cluster);
      startNewNodes(cluster, new NodeCounts(0, 2, 0, 0));
      cluster.runCli("cluster", "drain", "store-1").requireOutput();
      history.verifyAndExtend(cluster);
      String currentConfig = Files.readString(configFile);

      image.restoreDisks();
      writeCoordinators(cluster, oldConfig.coordinators());
      image.nodes().forEach(cluster::startNode);
      Files.writeString(configFile, currentConfig);
      cluster.getLauncher().startNodes(List.of(cluster.getNode(witness)));

      await().atMost(Duration.ofMinutes(1)).until(() -> !founder.isRunning());
      cluster.killAllNodes();
      assertThatThrownBy(() -> cluster.startNode(founder)).hasMessageContaining("has led alone");
      image.nodes().forEach(cluster::wipeNode);
      cluster.startAllNodes();
      history.verifyAndExtend(cluster);
    }
  }

  @Test
  void imageOfFounderRefusesTheClientsAndNodesOfTheGrownCluster(@TempDir Path imageDirectory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start()) {
      NodeProcess founder = cluster.getNode("coordinator-1");
      NodeProcess gateway = cluster.getNode("gateway-1");
      String oldToken = cluster.runCli("user", "add", "bob", "--role=reader").requireOutput();
      history.publishNextDay(cluster);
      var image =
          DiskImage.capture(cluster, List.of(founder, cluster.getNode("store-1")), imageDirectory);
      Map<Path, String> oldFiles = readHostFiles(cluster);
      assertThat(renewIdentity(cluster).stderr()).contains("lists one coordinator");
      configureThreeCoordinators(cluster);
      cluster.startAllNodes();
      assertThat(cluster.runCli("cluster", "add", "coordinator-2").stderr())
          .contains("renew-identity");
      assertThat(renewIdentity(cluster).stderr()).contains("stop all nodes");
      cluster.killAllNodes();
      growToThreeCoordinators(cluster);
      String token = cluster.runCli("user", "token", "bob").requireOutput();
      assertThat(isTokenValid(cluster, oldToken)).isFalse();
      assertThat(isTokenValid(cluster, token)).isTrue();
      history.verifyAndExtend(cluster);
      Map<Path, String> currentFiles = readHostFiles(cluster);
      Path rows =
          cluster.writeFile(
              "lost.csv",
              "symbol,event_time,known_time,price\nA,2024-01-01T00:00:00Z,2024-01-01T00:00:00Z,1\n");

      image.restoreDisks();
      writeHostFiles(oldFiles);
      image.nodes().forEach(cluster::startNode);
      cluster.startNode(gateway);
      writeHostFiles(currentFiles);

      assertThat(isTokenValid(cluster, oldToken)).as("the image serves").isTrue();
      assertThat(isTokenValid(cluster, token)).isFalse();
      assertThat(cluster.runCli("import", "lost", rows).stderr()).contains("UNAUTHENTICATED");
      gateway.kill();
      cluster.getLauncher().startNodes(List.of(gateway));
      await().atMost(Duration.ofMinutes(1)).until(() -> !founder.isRunning());
      assertThat(founder.getLogFile()).content().contains("gateway-1 has a later cluster identity");
    }
  }

  @Test
  void imageOfFormerSoleVoterDoesNotHaltTheCurrentOne(
      @TempDir Path currentDirectory, @TempDir Path imageDirectory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(1).start()) {
      NodeProcess former = cluster.getNode("coordinator-1");
      cluster.runCli("cluster", "drain", "coordinator-2").requireOutput();
      cluster.runCli("cluster", "drain", "coordinator-3").requireOutput();
      cluster.getLauncher().stop();
      var current = DiskImage.capture(cluster, cluster.listNodes(), currentDirectory);
      cluster.startAllNodes();
      cluster.getLauncher().stop();
      var image = DiskImage.capture(cluster, List.of(former), imageDirectory);
      current.restoreDisks();
      cluster.startAllNodes();
      cluster.runCli("cluster", "add", "coordinator-2").requireOutput();
      cluster.runCli("cluster", "drain", "coordinator-1").requireOutput();
      history.publishNextDay(cluster);
      cluster.getNode("coordinator-3").kill();

      image.restoreDisk(former);
      Files.delete(former.getLogFile());
      cluster.getLauncher().startNodes(List.of(former));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> assertThat(former.getLogFile()).content().contains("catalog is waiting"));
      assertThat(cluster.getNode("coordinator-2").isRunning()).isTrue();
      history.verifyAndExtend(cluster);
    }
  }

  private static Map<Path, String> readHostFiles(TestCluster cluster) throws IOException {
    Map<Path, String> contents = new HashMap<>();
    for (String name : List.of("cluster.json", "admin.token")) {
      Path file = cluster.getDirectory().path().resolve(name);
      contents.put(file, Files.readString(file));
    }
    return contents;
  }

  private static void writeHostFiles(Map<Path, String> contents) throws IOException {
    for (Map.Entry<Path, String> entry : contents.entrySet()) {
      Files.writeString(entry.getKey(), entry.getValue());
    }
  }

  private static CliResult renewIdentity(TestCluster cluster) {
    return cluster.runCli("cluster", "renew-identity", "--dir", cluster.getDirectory().path());
  }

  private static void growToThreeCoordinators(TestCluster cluster) throws IOException {
    configureThreeCoordinators(cluster);
    renewIdentity(cluster).requireOutput();
    cluster.startAllNodes();
    for (String name : List.of("coordinator-2", "coordinator-3")) {
      cluster.runCli("cluster", "add", name).requireOutput();
    }
  }

  private static void configureThreeCoordinators(TestCluster cluster) throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    Topology grown =
        LocalCluster.growTopology(
            directory.readTopology(), LocalCluster.LOOPBACK_HOST, new NodeCounts(3, 0, 0, 0));
    directory.writeTopology(grown);
    writeCoordinators(
        cluster,
        grown.listNodes(NodeRole.COORDINATOR).stream()
            .map(node -> new ClusterConfig.Coordinator(node.nodeId(), node.address()))
            .toList());
  }

  private static void writeCoordinators(
      TestCluster cluster, List<ClusterConfig.Coordinator> coordinators) throws IOException {
    ClusterConfig config = cluster.getDirectory().readConfig();
    Files.writeString(
        cluster.getDirectory().path().resolve("cluster.json"),
        Codec.toJson(
            new ClusterConfig(
                config.formatVersion(),
                coordinators,
                config.gateShardCount(),
                config.copyCount(),
                config.identity())));
  }

  private static void awaitSafeStop(TestCluster cluster, String name) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(cluster.runCli("cluster", "check-stop", name).stderr())
                .contains("is safe to stop"));
  }

  private static void removeNode(TestCluster cluster, String name) {
    cluster.wipeNode(cluster.getNode(name));
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .untilAsserted(() -> cluster.runCli("cluster", "remove", name).requireOutput());
  }
}
