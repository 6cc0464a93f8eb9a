package io.fenceline.node.launcher;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.node.LogRotation;
import io.fenceline.node.NodeMain;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.tier.BucketCredentials;
import io.fenceline.store.tier.TierSettings;
import io.fenceline.worker.memory.HostDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and stops one host's nodes of a cluster directory. Thread-safe. */
public final class LocalCluster {
  public static final String LOOPBACK_HOST = "127.0.0.1";
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /** Additions to a node's JVM options and to its arguments. */
  public record ExtraOptions(List<String> jvmOptions, List<String> arguments) {
    public static final ExtraOptions NONE = new ExtraOptions(List.of(), List.of());

    /** Makes a node exit when the current process does, however that ends. */
    public static ExtraOptions createTemporary() {
      return new ExtraOptions(List.of(), List.of("--owner-pid=" + ProcessHandle.current().pid()));
    }
  }

  private final ClusterDirectory directory;
  private final String host;
  private final Function<NodeSpec, ExtraOptions> extraOptions;

  /** {@code host} may be null if the topology has only one. */
  public LocalCluster(
      ClusterDirectory directory,
      @Nullable String host,
      Function<NodeSpec, ExtraOptions> extraOptions) {
    this.directory = directory;
    this.host = directory.readTopology().selectHost(host);
    this.extraOptions = extraOptions;
  }

  /** Writes the configuration of a new cluster on loopback, with default worker settings. */
  public static void initialize(ClusterDirectory directory, NodeCounts counts, int gateShardCount)
      throws IOException {
    Topology.checkRoles(counts::getCount);
    Topology topology = growTopology(Topology.createEmpty(), LOOPBACK_HOST, counts);
    directory.createDirectory();
    directory.initialize(topology, gateShardCount);
  }

  /** Adds nodes on free ports of {@code host} until each role has at least its count. */
  public static Topology growTopology(Topology topology, String host, NodeCounts counts) {
    var ports = new PortAllocator(host, topology);
    Topology grown = topology;
    for (NodeRole role : NodeRole.values()) {
      int missingCount = counts.getCount(role) - topology.listNodes(role).size();
      grown =
          grown.withNodes(
              role,
              missingCount,
              host,
              ports::allocatePort,
              topology.findFailureDomain(host).orElse(host.equals(LOOPBACK_HOST) ? null : host));
    }
    return grown;
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public List<NodeProcess> listNodes() {
    return directory.readTopology().nodes().stream()
        .filter(node -> node.address().host().equals(host))
        .map(node -> new NodeProcess(directory, node))
        .toList();
  }

  public List<NodeProcess> listNodes(NodeRole role) {
    return listNodes().stream().filter(node -> node.getSpec().role() == role).toList();
  }

  /** Returns the coordinators, and then the stores. */
  public List<NodeProcess> listStorageNodes() {
    return Stream.of(NodeRole.COORDINATOR, NodeRole.STORE)
        .flatMap(role -> listNodes(role).stream())
        .toList();
  }

  /** A store inherits this process's environment, and reads no moved blob without the keys. */
  public void checkBucketCredentials() {
    TierSettings tier = directory.readTierSettings();
    if (tier != null && !listNodes(NodeRole.STORE).stream().allMatch(NodeProcess::isRunning)) {
      BucketCredentials.read(tier);
    }
  }

  /** Starts the nodes that are not running, and waits until the cluster is ready. */
  public void start() {
    List<NodeProcess> nodes = listNodes();
    startNodes(nodes);
    awaitReady(nodes);
  }

  /** Starts those of {@code nodes} that are not running. Does not wait for them to be ready. */
  public synchronized void startNodes(List<NodeProcess> nodes) {
    Topology topology = directory.readTopology();
    Map<NodeId, Process> startingProcesses = new HashMap<>();
    for (NodeProcess node : nodes) {
      if (!node.isRunning()) {
        startingProcesses.put(node.getNodeId(), spawnNode(node, topology));
      }
    }
    // The command line of a process is empty for a moment while the wrapper executes the JVM.
    for (NodeProcess node : nodes) {
      Process process = startingProcesses.remove(node.getNodeId());
      while (process != null && process.isAlive() && !hasExecutedJvm(node)) {
        Futures.sleep(Duration.ofMillis(1));
      }
    }
  }

  /** Waits until every group has a leader and {@code nodes} are up. Fails if one of them exits. */
  public void awaitReady(List<NodeProcess> nodes) {
    ReadinessProbe.awaitReady(directory, () -> readPids(nodes));
  }

  /** Sends SIGTERM to the nodes, and SIGKILL to those that still run after a timeout. */
  public void stop() {
    stopNodes(listNodes());
    deleteHostCache();
  }

  /** As {@link #stop}, for some of the nodes. */
  public void stopNodes(List<NodeProcess> nodes) {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (NodeProcess node : nodes) {
      if (!node.awaitExit(deadlineNanos)) {
        node.kill();
      }
    }
  }

  /** Sends SIGKILL to all nodes at once, and waits for them to end. */
  public void kill() {
    List<NodeProcess> nodes = listNodes();
    List<ProcessHandle> processes =
        nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    nodes.forEach(NodeProcess::kill);
    // A dying process loses its command line, by which a node is found, before it has exited.
    ProcessHandle.current()
        .children()
        .filter(processes::contains)
        .forEach(child -> Futures.await(child.onExit()));
    deleteHostCache();
  }

  /** Returns where this host's workers share their blocks and segments. */
  public Path resolveHostCacheDirectory() {
    return directory.resolveHostCacheDirectory(host);
  }

  /** Frees the memory that killed workers have left. */
  private void deleteHostCache() {
    try {
      HostDirectory.deleteDirectory(resolveHostCacheDirectory());
    } catch (UncheckedIOException | FencelineException _) {
      // The cluster's files are damaged. The machine's next worker deletes the abandoned cache.
    }
  }

  private static boolean hasExecutedJvm(NodeProcess node) {
    return node.findProcess()
        .flatMap(process -> process.info().command())
        .filter(command -> command.endsWith("java") && node.isRunning())
        .isPresent();
  }

  private static Map<NodeId, Long> readPids(List<NodeProcess> nodes) {
    Map<NodeId, Long> pids = new HashMap<>();
    for (NodeProcess node : nodes) {
      Optional<ProcessHandle> process = node.findProcess();
      if (process.isEmpty()) {
        throw new FencelineException(
            ErrorCode.UNAVAILABLE,
            "Node %s exited. %s ends with:\n%s"
                .formatted(node, node.getLogFile(), node.readLogTail()));
      }
      pids.put(node.getNodeId(), process.get().pid());
    }
    return pids;
  }

  private Process spawnNode(NodeProcess node, Topology topology) {
    NodeSpec spec = node.getSpec();
    ExtraOptions extra = extraOptions.apply(spec);
    List<String> jvmOptions =
        new ArrayList<>(List.of("-cp", System.getProperty("java.class.path")));
    jvmOptions.addAll(JvmOptions.listOptions(spec, topology, extra.jvmOptions()));
    jvmOptions.add("-D%s=%s".formatted(LogRotation.FILE_PROPERTY, node.getLogFile()));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                NodeMain.class.getName(),
                spec.role().toString(),
                "--id=" + spec.nodeId(),
                "--dir=" + directory.path(),
                "--address=" + spec.address(),
                "--failure-domain=" + spec.failureDomain()));
    if (spec.role() == NodeRole.GATEWAY) {
      arguments.add("--http-address=" + spec.httpAddress());
    }
    arguments.addAll(extra.arguments());
    try {
      return node.spawn(jvmOptions, arguments);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
