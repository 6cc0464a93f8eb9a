package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.inject.FileDamage;
import io.fenceline.transport.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DamagedFilesIT {
  private final RecordedHistory history = new RecordedHistory();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource
  void nodesOfEveryRoleRecoverFromDamageToAllTheirFiles(FileDamage damage) throws IOException {
    var frequentSnapshots =
        new LocalCluster.ExtraOptions(List.of(), List.of("--snapshot-entries=5"));
    try (TestCluster cluster =
        TestCluster.builder()
            .stores(2)
            .workers(1)
            .gateShards(1)
            .extraOptions(_ -> frequentSnapshots)
            .start()) {
      history.publishNextDay(cluster);
      history.publishNextDay(cluster);
      for (NodeRole role : NodeRole.values()) {
        NodeProcess node = cluster.listNodes(role).getFirst();
        node.kill();
        try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
          for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
            damage.damageFile(file, random);
          }
        }
      }

      cluster.startAllNodes();
      history.verifyAndExtend(cluster);

      NodeProcess intactStore = cluster.getNode("store-2");
      await()
          .atMost(Duration.ofMinutes(2))
          .during(Duration.ofSeconds(3))
          .until(() -> cluster.readMetric(intactStore, "repair_pending_count") == 0);
      cluster.wipeNode(intactStore);
      cluster.startAllNodes();
      history.verifyAndExtend(cluster);
    }
  }

  @Test
  void nodesRefuseChangedShardCountOrSecret() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder().coordinators(1).stores(1).workers(0).gateShards(2).start()) {
      cluster.killAllNodes();
      Path file = cluster.getDirectory().path().resolve("cluster.json");
      Files.writeString(
          file, Files.readString(file).replaceFirst("(?<=gate_shard_count\" : )2", "3"));

      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("was created with 2");

      cluster.killAllNodes();
      Files.writeString(file.resolveSibling("cluster.secret"), ClusterSecret.generateText());
      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("another cluster.secret");
    }
  }
}
