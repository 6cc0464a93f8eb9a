package io.fenceline.node.launcher;

import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.rpc.cluster.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Chooses the JVM options of a node. journal/node-jvm-options.md has the measurements. */
final class JvmOptions {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          // Only Linux knows UseTransparentHugePages.
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-XX:MetaspaceSize=256m",
          "-XX:MaxHeapFreeRatio=100");

  private static final List<String> QUICK_COMPILER_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=128m",
          "-XX:CompileThresholdScaling=0.05");

  /** Code that runs once a request leaves the interpreter after 10 requests instead of 200. */
  private static final List<String> TIERED_COMPILER_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=3",
          "-XX:Tier3InvocationThreshold=10",
          "-XX:Tier3MinInvocationThreshold=5",
          "-XX:Tier3CompileThreshold=200");

  /**
   * Batch threads have the lowest Java priority, so streams and lease renewals preempt them. It is
   * only nice 5, because a starved thread delays every safepoint.
   */
  private static final List<String> THREAD_PRIORITY_OPTIONS =
      List.of("-XX:ThreadPriorityPolicy=1", "-XX:JavaPriority1_To_OSPriority=5");

  private static final int MAX_SMALL_CLUSTER_CORE_COUNT = 8;

  private static final int MAX_OPTIMIZED_WORKERS_PER_CORE = 4;

  private JvmOptions() {}

  /** Returns the defaults, then the user's options for all nodes and for the node's role. */
  static List<String> listOptions(NodeSpec node, Topology topology) {
    int processorCount = computeProcessorCount(node, topology);
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    options.addAll(listStartupCacheOptions());
    options.addAll(
        switch (node.role()) {
          case COORDINATOR, STORE -> List.of("-XX:+UseParallelGC", "-Xms192m", "-Xmx1g");
          case GATEWAY -> List.of("-XX:+UseParallelGC", "-Xms192m", "-Xmx3g");
          case WORKER -> listWorkerOptions(processorCount, topology.workerHeapMegabytes());
        });
    boolean usesQuickCompiler = usesQuickCompiler(node, topology);
    options.addAll(usesQuickCompiler ? QUICK_COMPILER_OPTIONS : TIERED_COMPILER_OPTIONS);
    if (node.role() == NodeRole.WORKER) {
      options.addAll(THREAD_PRIORITY_OPTIONS);
    } else if (usesQuickCompiler) {
      options.add("-Djdk.virtualThreadScheduler.parallelism=3");
    }
    options.addAll(readUserOptions("NODE"));
    options.addAll(readUserOptions(node.role().name()));
    return options;
  }

  /**
   * Returns whether the optimizing compiler would cost more CPU time than it saves: in a small
   * cluster's coordinator, whose work is spread thinly over much code, and in workers that far
   * outnumber their host's cores.
   */
  private static boolean usesQuickCompiler(NodeSpec node, Topology topology) {
    int workerCount = topology.listNodes(NodeRole.WORKER).size();
    int coreCount = Runtime.getRuntime().availableProcessors();
    return switch (node.role()) {
      case COORDINATOR ->
          workerCount > 0
              && topology.listHosts().size() == 1
              && coreCount <= MAX_SMALL_CLUSTER_CORE_COUNT;
      case WORKER ->
          countHostPeers(node, topology) > (long) MAX_OPTIMIZED_WORKERS_PER_CORE * coreCount;
      case STORE, GATEWAY -> false;
    };
  }

  /** G1 never copies large arrays, such as bar blocks. The serial collector is the smallest. */
  private static List<String> listWorkerOptions(int processorCount, int heapMegabytes) {
    String maxHeap = "-Xmx" + heapMegabytes + "m";
    return processorCount > 2
        ? List.of(
            "-XX:+UseG1GC",
            "-Xms16m",
            maxHeap,
            "-XX:GCTimeRatio=99",
            "-XX:+UseTransparentHugePages")
        : List.of("-XX:+UseSerialGC", "-Xms16m", maxHeap);
  }

  /** Nodes share the launcher's ahead-of-time cache, because they have its class path. */
  private static List<String> listStartupCacheOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:AOTCache=") || option.startsWith("-Xlog:aot"))
        .toList();
  }

  /** Thread pools get twice the node's share of the cores, because load is never even. */
  private static int computeProcessorCount(NodeSpec node, Topology topology) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long peerCount = countHostPeers(node, topology);
    int limit = node.role() == NodeRole.STORE || node.role() == NodeRole.COORDINATOR ? 8 : 64;
    return (int) Math.max(2, Math.min(Math.min(coreCount, limit), 2L * coreCount / peerCount));
  }

  /** Counts the nodes with the role and the host of {@code node}. */
  private static long countHostPeers(NodeSpec node, Topology topology) {
    return topology.listNodes(node.role()).stream()
        .filter(peer -> peer.address().host().equals(node.address().host()))
        .count();
  }

  private static List<String> readUserOptions(String scope) {
    String text = System.getenv().getOrDefault("FENCELINE_" + scope + "_JAVA_OPTIONS", "").strip();
    return text.isEmpty() ? List.of() : List.of(text.split("\\s+"));
  }
}
