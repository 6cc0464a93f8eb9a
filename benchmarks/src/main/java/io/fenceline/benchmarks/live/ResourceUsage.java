package io.fenceline.benchmarks.live;

import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reports the memory and files of a cluster on this machine. Linux only. */
final class ResourceUsage {
  private ResourceUsage() {}

  /** Describes each role by the greatest anonymous memory and file count among its nodes. */
  static String describeCluster(TestCluster cluster) {
    List<String> parts = new ArrayList<>();
    for (NodeRole role : NodeRole.values()) {
      List<NodeProcess> nodes = cluster.listNodes(role);
      parts.add(
          "%s %d MB, %d files"
              .formatted(
                  role,
                  nodes.stream().mapToLong(ResourceUsage::readAnonymousKibibytes).max().orElse(0)
                      / 1024,
                  nodes.stream()
                      .mapToLong(node -> countFiles(node.getDataDirectory().toFile()))
                      .max()
                      .orElse(0)));
    }
    NodeProcess store = cluster.listNodes(NodeRole.STORE).getFirst();
    parts.add(
        "%s holds %d blobs, %d MB"
            .formatted(
                store,
                cluster.readMetric(store, "blob_count"),
                cluster.readMetric(store, "stored_bytes") >> 20));
    return String.join("; ", parts);
  }

  private static long readAnonymousKibibytes(NodeProcess node) {
    Path statusFile = Path.of("/proc/" + node.findProcess().orElseThrow().pid(), "status");
    try (Stream<String> lines = Files.lines(statusFile)) {
      return lines
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Tolerates files that are deleted meanwhile, which {@code Files.walk} does not. */
  private static long countFiles(File file) {
    var children = file.listFiles();
    return children == null ? 1 : Stream.of(children).mapToLong(ResourceUsage::countFiles).sum();
  }
}
