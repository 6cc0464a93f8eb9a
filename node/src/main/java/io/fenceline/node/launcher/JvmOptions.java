package io.fenceline.node.launcher;

import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.rpc.cluster.NodeRole;
import java.util.ArrayList;
import java.util.List;

/** Chooses the JVM options of a node. journal/node-jvm-options.md has the measurements. */
final class JvmOptions {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-Xms32m");

  private JvmOptions() {}

  /** Returns the defaults, then the user's options for all nodes and for the node's role. */
  static List<String> listOptions(NodeSpec node, Topology topology) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-XX:ActiveProcessorCount=" + computeProcessorCount(node, topology));
    options.addAll(
        switch (node.role()) {
          case COORDINATOR, STORE -> List.of("-XX:+UseParallelGC", "-Xmx1g");
          case GATEWAY -> List.of("-XX:+UseParallelGC", "-Xmx3g");
          case WORKER ->
              List.of("-XX:+UseParallelGC", "-Xmx" + topology.workerHeapMegabytes() + "m");
        });
    options.addAll(readUserOptions("NODE"));
    options.addAll(readUserOptions(node.role().name()));
    return options;
  }

  /** Thread pools get twice the node's share of the cores, because load is never even. */
  private static int computeProcessorCount(NodeSpec node, Topology topology) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long peerCount =
        topology.listNodes(node.role()).stream()
            .filter(peer -> peer.address().host().equals(node.address().host()))
            .count();
    int limit = node.role() == NodeRole.STORE || node.role() == NodeRole.COORDINATOR ? 8 : 64;
    return (int) Math.max(2, Math.min(Math.min(coreCount, limit), 2L * coreCount / peerCount));
  }

  private static List<String> readUserOptions(String scope) {
    String text = System.getenv().getOrDefault("FENCELINE_" + scope + "_JAVA_OPTIONS", "").strip();
    return text.isEmpty() ? List.of() : List.of(text.split("\\s+"));
  }
}
