package io.fenceline.testing.operations;

import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** A copy of the data directories of {@code nodes}. A capture kills the whole cluster. */
record DiskImage(TestCluster cluster, List<NodeProcess> nodes, Path directory) {
  static DiskImage capture(TestCluster cluster, List<NodeProcess> nodes, Path directory)
      throws IOException {
    cluster.killAllNodes();
    var image = new DiskImage(cluster, nodes, directory);
    for (NodeProcess node : nodes) {
      FileUtils.copyDirectory(node.getDataDirectory().toFile(), image.getNodeDirectory(node));
    }
    return image;
  }

  /** Kills the whole cluster, and restores every disk of the image. */
  void restoreDisks() throws IOException {
    cluster.killAllNodes();
    for (NodeProcess node : nodes) {
      restoreDisk(node);
    }
  }

  /** Kills {@code node}. Keeps its data directory's inode, as the rollback of a volume does. */
  void restoreDisk(NodeProcess node) throws IOException {
    node.kill();
    FileUtils.cleanDirectory(node.getDataDirectory().toFile());
    FileUtils.copyDirectory(getNodeDirectory(node), node.getDataDirectory().toFile());
  }

  private File getNodeDirectory(NodeProcess node) {
    return directory.resolve(node.getSpec().nodeId().name()).toFile();
  }

  /** Replaces the data directories of stopped nodes by copies, which have new inodes. */
  static void replaceDisks(List<NodeProcess> nodes) throws IOException {
    for (NodeProcess node : nodes) {
      Path dataDirectory = node.getDataDirectory();
      Path original = Files.createTempDirectory(dataDirectory.getParent(), "old").resolve("data");
      FileUtils.copyDirectory(Files.move(dataDirectory, original).toFile(), dataDirectory.toFile());
    }
  }
}
