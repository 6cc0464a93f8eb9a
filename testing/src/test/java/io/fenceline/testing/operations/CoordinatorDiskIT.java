package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorDiskIT {
  private final RecordedHistory history = new RecordedHistory();

  /**
   * Each coordinator loses its disk in turn, so in the end all state has come through recoveries.
   */
  @Test
  void keepsAcknowledgedDataThroughOldEmptyAndCorruptDisks(@TempDir Path oldDisk)
      throws IOException {
    var frequentSnapshots =
        new LocalCluster.ExtraOptions(List.of(), List.of("--snapshot-entries=5"));
    try (TestCluster cluster =
        TestCluster.builder().stores(1).workers(1).extraOptions(_ -> frequentSnapshots).start()) {
      NodeProcess first = cluster.getNode("coordinator-1");
      history.publishNextDay(cluster);
      first.kill();
      FileUtils.copyDirectory(first.getDataDirectory().toFile(), oldDisk.toFile());
      cluster.startNode(first);
      history.verifyAndExtend(cluster);

      cluster.wipeNode(first);
      FileUtils.copyDirectory(oldDisk.toFile(), first.getDataDirectory().toFile());
      cluster.startNode(first);
      history.verifyAndExtend(cluster);

      cluster.wipeNode(cluster.getNode("coordinator-2"));
      cluster.startAllNodes();
      history.verifyAndExtend(cluster);

      Path corruptDisk = cluster.getNode("coordinator-3").getDataDirectory();
      Path snapshots = corruptDisk.resolve("raft", "catalog.snapshots");
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(snapshots).isDirectoryContaining("glob:**/snapshot_*"));
      cluster.killAllNodes();
      flipBits(snapshots);
      cluster.startAllNodes();
      history.verifyAndExtend(cluster);
      assertThat(corruptDisk).isDirectoryContaining("glob:**/raft.corrupt-*");
    }
  }

  private static void flipBits(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".sst")).toList()) {
        byte[] content = Files.readAllBytes(file);
        content[10]++;
        Files.write(file, content);
      }
    }
  }
}
