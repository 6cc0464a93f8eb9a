package io.fenceline.node.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  private ClusterDirectory directory;
  private LocalCluster cluster;

  @BeforeEach
  void initializeCluster(@TempDir Path parent) throws IOException {
    directory = new ClusterDirectory(parent.resolve("a cluster"));
    LocalCluster.initialize(directory, new NodeCounts(1, 2, 1, 1), 1);
    cluster = new LocalCluster(directory, null, _ -> ExtraOptions.createTemporary());
  }

  @Test
  void writesSecretsThatOnlyTheOwnerCanRead() throws IOException {
    for (String name : List.of("cluster.secret", "admin.token", "client.json")) {
      assertThat(Files.getPosixFilePermissions(directory.path().resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(directory.readConfig().copyCount()).isEqualTo(2);
  }

  @Test
  void keepsExistingPortsWhenNodesAreAdded() {
    Topology topology = directory.readTopology();

    Topology grown =
        LocalCluster.growTopology(topology, LocalCluster.LOOPBACK_HOST, new NodeCounts(0, 0, 0, 3));

    assertThat(grown.nodes()).hasSize(7).containsAll(topology.nodes());
    assertThat(grown.nodes())
        .map(node -> node.address().port())
        .doesNotHaveDuplicates()
        .allMatch(port -> port < 32_768);
  }

  @Test
  void addedStoreGetsTheFailureDomainOfItsHost() {
    String host = LocalCluster.LOOPBACK_HOST;
    var counts = new NodeCounts(0, 3, 0, 0);
    Topology racked = Topology.createEmpty().withNodes(NodeRole.STORE, 1, host, () -> 1, "rack-1");

    assertThat(LocalCluster.growTopology(racked, host, counts).nodes())
        .map(NodeSpec::failureDomain)
        .containsExactly("rack-1", "rack-1", "rack-1");
    assertThat(
            LocalCluster.growTopology(directory.readTopology(), host, counts)
                .listNodes(NodeRole.STORE))
        .map(NodeSpec::failureDomain)
        .containsExactly("store-1", "store-2", "store-3");
  }

  @Test
  void findsNodeWhosePidWasNotWritten() throws IOException {
    Path runDirectory = Files.createDirectories(directory.getRunDirectory()).toRealPath();
    Path argumentFile = Files.createFile(runDirectory.resolve("store-1.arguments"));
    Files.createFile(runDirectory.resolve("store-1.pid"));
    NodeProcess node = cluster.listNodes(NodeRole.STORE).getFirst();
    assertThat(node.findProcess()).isEmpty();
    Process process = new ProcessBuilder("sh", "-c", "read line", "@" + argumentFile).start();
    try {
      await().atMost(Duration.ofMinutes(1)).until(node::isRunning);

      assertThat(runDirectory.resolve("store-1.pid")).hasContent(Long.toString(process.pid()));
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void neverSignalsAnotherProcessWithTheRecordedPid() throws IOException {
    Process otherProcess = new ProcessBuilder("sleep", "60").start();
    try {
      Files.createDirectories(directory.getRunDirectory());
      Files.writeString(
          directory.getRunDirectory().resolve("store-1.pid"), otherProcess.pid() + "\n");
      Files.createFile(directory.getRunDirectory().resolve("store-1.arguments"));

      cluster.stop();
      cluster.kill();

      assertThat(otherProcess.isAlive()).isTrue();
    } finally {
      otherProcess.destroyForcibly();
    }
  }

  @Test
  void reportsTheLogOfANodeThatCannotStart() throws IOException {
    List<NodeProcess> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
    try (var occupiedPort = new ServerSocket()) {
      occupiedPort.bind(coordinators.getFirst().getSpec().address().toSocketAddress());

      cluster.startNodes(coordinators);

      assertThatThrownBy(() -> cluster.awaitReady(coordinators))
          .hasMessageContainingAll("coordinator-1 exited", "Cannot listen");
    } finally {
      cluster.kill();
    }
  }
}
