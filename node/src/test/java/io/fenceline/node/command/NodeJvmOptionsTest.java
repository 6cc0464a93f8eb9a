package io.fenceline.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.node.launcher.JvmOptions;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeJvmOptionsTest {
  private ClusterDirectory directory;

  @BeforeEach
  void initializeCluster(@TempDir Path path) throws IOException {
    directory = new ClusterDirectory(path);
    LocalCluster.initialize(directory, new NodeCounts(1, 1, 1, 1), 1);
    directory.writeTopology(directory.readTopology().withWorkerSettings(null, 700));
  }

  @Test
  void givesAWorkerOutsideTheTopologyTheConfiguredHeap() {
    assertThat(
            NodeJvmOptions.listOptions(
                "worker", "--id=extra", "--address=127.0.0.1:1", "--dir=" + directory.path()))
        .contains("-Xmx700m", "-XX:+ExitOnOutOfMemoryError");
  }

  @Test
  void startsAWorkerWithinTheUsersSmallerHeap() {
    Topology topology = directory.readTopology();
    NodeSpec worker = topology.listNodes(NodeRole.WORKER).getFirst();

    assertThat(JvmOptions.listOptions(worker, topology, List.of("-Xmx64m")))
        .endsWith("-Xms16m", "-Xmx64m");
  }

  @Test
  void listsNothingForInvalidArguments() {
    assertThat(NodeJvmOptions.listOptions("--help")).isEmpty();
    assertThat(NodeJvmOptions.listOptions("store", "--id=unknown", "--dir=" + directory.path()))
        .isEmpty();
  }

  @Test
  void replacesTheDefaultCollectorWithTheUsers() {
    Topology topology = directory.readTopology();

    for (NodeSpec node : topology.nodes()) {
      assertThat(JvmOptions.listOptions(node, topology, List.of("-XX:+UseZGC")))
          .filteredOn(option -> option.endsWith("GC"))
          .containsExactly("-XX:+UseZGC");
    }
  }
}
