package io.fenceline.node.launcher;

import io.fenceline.node.config.HostWorkers;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.node.config.WorkerSize;
import io.fenceline.protocol.cluster.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Chooses the JVM options of a node. journal/node-jvm-options.md has the measurements. */
public final class JvmOptions {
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
          // Returns the compilers' freed arenas to the operating system.
          "-XX:TrimNativeHeapInterval=30000",
          // Each carrier thread would keep a direct buffer of the size of its largest write.
          "-Djdk.nio.maxCachedBufferSize=1048576");

  private static final List<String> QUICK_COMPILER_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=128m",
          "-XX:CompileThresholdScaling=0.05");

  /** Less inlining reduces the compilers' work, which is two thirds of a new node's CPU time. */
  private static final List<String> INLINING_OPTIONS =
      List.of(
          "-XX:C1MaxInlineSize=8",
          "-XX:C1MaxInlineLevel=3",
          "-XX:InlineSmallCode=1000",
          "-XX:FreqInlineSize=150");

  /** Code that runs once a request leaves the interpreter after 10 requests instead of 200. */
  private static final List<String> EARLY_COMPILATION_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=3",
          "-XX:Tier3InvocationThreshold=10",
          "-XX:Tier3MinInvocationThreshold=5",
          "-XX:Tier3CompileThreshold=200");

  /**
   * Streams, feeds and lease renewals preempt the threads of short runs, and those preempt long
   * runs and imports. Each step is a third of the CPU weight; a starved thread would delay every
   * safepoint.
   */
  private static final List<String> THREAD_PRIORITY_OPTIONS =
      List.of(
          "-XX:ThreadPriorityPolicy=1",
          // Under root, that policy would give each compiler 2.4 times the weight of a stream.
          "-XX:CompilerThreadPriority=0",
          "-XX:JavaPriority1_To_OSPriority=10",
          "-XX:JavaPriority2_To_OSPriority=5");

  private static final Predicate<String> SELECTS_COLLECTOR =
      Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah)GC").asMatchPredicate();

  private static final Predicate<String> LIMITS_HEAP =
      Pattern.compile("-Xmx.*|-XX:MaxHeapSize=.*").asMatchPredicate();

  /** {@code ActiveProcessorCount} hides the host's cores from a node. */
  private static final String HOST_CORES_PROPERTY = "fenceline.hostCoreCount";

  private static final String PREFAULT_OPTION = "-Dfenceline.prefaultsHeap=true";
  private static final String FIXED_HEAP_OPTION = "-Dfenceline.hasFixedHeap=";

  /** A smaller heap is on a host whose user may need the memory of an idle worker. */
  private static final int MIN_PREFAULTED_HEAP_MEGABYTES = 6144;

  private static final int MAX_SMALL_CLUSTER_CORE_COUNT = 8;

  private static final int MAX_COMPILER_THREAD_COUNT = 12;

  /** Regions are large, because each array of half a region or more starts a marking cycle. */
  private static final int MIN_REGION_COUNT = 48;

  private JvmOptions() {}

  /**
   * Returns the defaults, the user's options for all nodes and for the node's role, and then {@code
   * extraOptions}. The JVM uses the last value of an option, but refuses two collectors.
   */
  public static List<String> listOptions(
      NodeSpec node, Topology topology, List<String> extraOptions) {
    List<String> overrides = new ArrayList<>(readVariable("FENCELINE_NODE_JAVA_OPTIONS"));
    overrides.addAll(readVariable("FENCELINE_" + node.role().name() + "_JAVA_OPTIONS"));
    overrides.addAll(extraOptions);
    List<String> options = listDefaults(node, topology);
    if (overrides.stream().anyMatch(SELECTS_COLLECTOR)) {
      options.removeIf(SELECTS_COLLECTOR);
    }
    // The JVM refuses an initial heap above the user's limit.
    if (node.role() == NodeRole.WORKER && overrides.stream().anyMatch(LIMITS_HEAP)) {
      options.add(FIXED_HEAP_OPTION + false);
      options.add("-Xms16m");
    }
    options.addAll(overrides);
    return options;
  }

  /** Sizes a worker whose JVM has {@code processorCount}, which is twice its share of the host. */
  public static WorkerSize computeWorkerSize(NodeSpec node, Topology topology, int processorCount) {
    HostWorkers host = countHostWorkers(node, topology);
    int coreCount =
        host.hasSpares()
            ? Math.ceilDiv(getHostCoreCount(), host.activeCount())
            : processorCount / Math.min(2, host.count());
    return WorkerSize.compute(topology, node, host, coreCount);
  }

  public static HostWorkers countHostWorkers(NodeSpec worker, Topology topology) {
    return HostWorkers.of(topology, worker, getHostCoreCount());
  }

  /** Returns the cores that this node's launcher could use, under its affinity and its cgroup. */
  public static int getHostCoreCount() {
    return Integer.getInteger(HOST_CORES_PROPERTY, Runtime.getRuntime().availableProcessors());
  }

  /** Returns the options in an environment variable, which whitespace separates. */
  public static List<String> readVariable(String name) {
    String text = System.getenv().getOrDefault(name, "").strip();
    return text.isEmpty() ? List.of() : List.of(text.split("\\s+"));
  }

  private static List<String> listDefaults(NodeSpec node, Topology topology) {
    int processorCount = computeProcessorCount(node, topology);
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    options.add("-D" + HOST_CORES_PROPERTY + "=" + Runtime.getRuntime().availableProcessors());
    options.addAll(
        switch (node.role()) {
          case COORDINATOR -> listServerOptions("1g", "256m", "4m");
          case STORE -> listServerOptions("1536m", "64m", "4m");
          case GATEWAY -> listServerOptions("3g", "1g", "16m");
          case WORKER ->
              listWorkerOptions(
                  processorCount,
                  computeWorkerSize(node, topology, processorCount).heapMegabytes(),
                  countHostWorkers(node, topology).hasSpares());
        });
    boolean usesQuickCompiler = usesQuickCompiler(node, topology);
    if (usesQuickCompiler) {
      options.addAll(QUICK_COMPILER_OPTIONS);
    } else {
      options.addAll(INLINING_OPTIONS);
      options.addAll(EARLY_COMPILATION_OPTIONS);
    }
    if (node.role() == NodeRole.WORKER || node.role() == NodeRole.GATEWAY) {
      options.addAll(THREAD_PRIORITY_OPTIONS);
      // The kernels of operators use the Vector API.
      options.add("--add-modules=jdk.incubator.vector");
    } else if (usesQuickCompiler) {
      options.add("-Djdk.virtualThreadScheduler.parallelism=3");
    }
    return options;
  }

  /**
   * Returns whether the optimizing compiler would cost more CPU time than it saves: in a small
   * cluster's coordinator, whose work is spread thinly over much code. A worker always needs it,
   * because only that compiler turns the Vector API into instructions.
   */
  private static boolean usesQuickCompiler(NodeSpec node, Topology topology) {
    return node.role() == NodeRole.COORDINATOR
        && !topology.listNodes(NodeRole.WORKER).isEmpty()
        && topology.listHosts().size() == 1
        && Runtime.getRuntime().availableProcessors() <= MAX_SMALL_CLUSTER_CORE_COUNT;
  }

  /**
   * A small young generation with early promotion keeps pauses short. G1 frees promoted garbage
   * concurrently, so the heap follows the live data and not its limit. Common arrays must be under
   * half of {@code regionSize}, because a larger one makes the heap grow.
   */
  private static List<String> listServerOptions(
      String maxHeapSize, String youngSize, String regionSize) {
    return List.of(
        "-XX:+UseG1GC",
        PREFAULT_OPTION,
        "-Xms192m",
        "-XX:MaxHeapFreeRatio=85",
        "-Xmx" + maxHeapSize,
        "-XX:MaxNewSize=" + youngSize,
        "-XX:MaxTenuringThreshold=2",
        "-XX:G1PeriodicGCInterval=60000",
        "-XX:G1HeapRegionSize=" + regionSize);
  }

  /**
   * The first use of a page is costly, so the heap starts at its usual size, grows only with the
   * live data and never shrinks. G1 grows a heap within a pause, so a large one is committed at
   * once and mapped ahead of its use: journal/collector-pauses.md. The serial collector is the
   * smallest.
   */
  private static List<String> listWorkerOptions(
      int processorCount, int heapMegabytes, boolean mayBeSpare) {
    String maxHeap = "-Xmx" + heapMegabytes + "m";
    boolean isHeapFixed = !mayBeSpare && heapMegabytes >= MIN_PREFAULTED_HEAP_MEGABYTES;
    return processorCount > 2
        ? List.of(
            "-XX:+UseG1GC",
            PREFAULT_OPTION,
            FIXED_HEAP_OPTION + isHeapFixed,
            "-Xms" + (isHeapFixed ? heapMegabytes : mayBeSpare ? 16 : heapMegabytes / 3) + "m",
            // Marking starts so early that garbage leaves this part of a fixed heap unused.
            "-XX:G1ReservePercent=" + (isHeapFixed ? 25 : 10),
            maxHeap,
            "-XX:MaxNewSize=" + heapMegabytes / 8 + "m",
            "-XX:GCTimeRatio=4",
            // Evicted blocks leave holes in the native heap, at up to 100 MB a second.
            "-XX:TrimNativeHeapInterval=5000",
            "-XX:+ExplicitGCInvokesConcurrent",
            "-XX:G1HeapRegionSize="
                + Math.clamp(Integer.highestOneBit(heapMegabytes / MIN_REGION_COUNT), 1, 16)
                + "m",
            // G1 marks when the heap is nearly full, so a greater ratio grows it at each cycle.
            "-XX:MinHeapFreeRatio=10",
            "-XX:MaxHeapFreeRatio=100",
            "-XX:MaxTenuringThreshold=2",
            "-XX:CICompilerCount=" + Math.min(processorCount, MAX_COMPILER_THREAD_COUNT),
            "-XX:+UseTransparentHugePages")
        : List.of("-XX:+UseSerialGC", "-Xms16m", maxHeap);
  }

  /** Thread pools get twice the node's share of the cores, because load is never even. */
  private static int computeProcessorCount(NodeSpec node, Topology topology) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int peerCount =
        node.role() == NodeRole.WORKER
            ? countHostWorkers(node, topology).activeCount()
            : topology.countHostPeers(node);
    int limit = node.role() == NodeRole.STORE || node.role() == NodeRole.COORDINATOR ? 8 : 64;
    return Math.max(2, Math.min(Math.min(coreCount, limit), 2 * coreCount / peerCount));
  }
}
