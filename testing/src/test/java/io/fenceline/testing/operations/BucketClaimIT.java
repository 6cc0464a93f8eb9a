package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.Topology;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.bucket.TestBucket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with a bucket on three loopback addresses, each with a coordinator and a store. */
class BucketClaimIT {
  @AutoClose private static final TestBucket BUCKET = TestBucket.start();

  private List<LocalCluster> hosts = List.of();
  private List<NodeProcess> nodes;

  @BeforeEach
  void startCluster(@TempDir Path parent) throws IOException {
    Topology topology = Topology.createEmpty();
    for (int count = 1; count <= 3; count++) {
      topology =
          LocalCluster.growTopology(
              topology, "127.0.0." + count, new NodeCounts(count, count, 1, 0));
    }
    var directory = new ClusterDirectory(parent.resolve("cluster"));
    directory.createDirectory();
    directory.initialize(topology, 1);
    directory.writeTierSettings(
        BUCKET.createSettings(parent.getFileName().toString(), Duration.ofSeconds(1)));
    hosts =
        topology.listHosts().stream()
            .map(host -> new LocalCluster(directory, host, _ -> ExtraOptions.createTemporary()))
            .toList();
    nodes = hosts.stream().flatMap(host -> host.listStorageNodes().stream()).toList();
    startHosts();
    awaitClaims();
  }

  @AfterEach
  void killHosts() {
    hosts.forEach(LocalCluster::kill);
  }

  @Test
  void refusesCopyOfAllHostsUntilTheClaimsAreDeleted() throws IOException {
    killHosts();
    DiskImage.replaceDisks(nodes);

    startHosts();
    assertRefused(nodes);

    // A store without a claim is no original, at its second start either.
    deleteClaims(nodes.getLast());
    for (int startCount = 0; startCount < 2; startCount++) {
      startHosts();
      assertRefused(nodes.subList(0, nodes.size() - 1));
      killHosts();
    }

    for (NodeProcess node : nodes) {
      deleteClaims(node);
    }
    startHosts();
    awaitClaims();
  }

  @Test
  void acceptsReplacedDiskOfEachHostInTurn() throws IOException {
    for (LocalCluster host : hosts) {
      host.kill();
      DiskImage.replaceDisks(host.listStorageNodes());
      startHosts();
      awaitClaims();
    }
  }

  @Test
  void replacedHostsWaitForTheHostWithItsOriginalDisk() throws IOException {
    killHosts();
    List<NodeProcess> replacedNodes = nodes.subList(0, 4);
    DiskImage.replaceDisks(replacedNodes);

    hosts.getFirst().startNodes(replacedNodes);
    for (NodeProcess node : replacedNodes) {
      await()
          .atMost(TieredCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(node.readLogTail()).contains("has copied files"));
    }

    startHosts();
    awaitClaims();
  }

  private void startHosts() {
    hosts.forEach(host -> host.startNodes(host.listStorageNodes()));
  }

  private void awaitClaims() {
    hosts.getFirst().awaitReady(nodes);
    for (NodeProcess node : nodes) {
      await().atMost(TieredCluster.TIMEOUT).until(() -> listClaims(node).size() == 1);
    }
  }

  private static void assertRefused(List<NodeProcess> refusedNodes) {
    for (NodeProcess node : refusedNodes) {
      await().atMost(TieredCluster.TIMEOUT).until(() -> !node.isRunning());
      assertThat(node.readLogTail()).contains("is a copy of", "every coordinator and store");
    }
  }

  private static void deleteClaims(NodeProcess node) throws IOException {
    for (Path file : listClaims(node)) {
      Files.delete(file);
    }
  }

  private static List<Path> listClaims(NodeProcess node) throws IOException {
    try (Stream<Path> files = Files.list(node.getDataDirectory())) {
      return files.filter(file -> file.getFileName().toString().matches("bucket-\\w+")).toList();
    }
  }
}
