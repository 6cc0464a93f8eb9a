package io.fenceline.testing.cluster;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.Directories;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.node.command.OperatorContext;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.WorkerSize;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.faults.agent.AgentControl;
import io.fenceline.testing.faults.agent.NodeConditions;
import io.fenceline.transport.FailureDetection;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes in a temporary directory, for tests and benchmarks.
 *
 * <p>Closing it kills the nodes, copies their logs to {@code target/cluster-logs} and deletes the
 * directory. The nodes also exit if this process dies. Thread-safe.
 */
public final class TestCluster implements AutoCloseable {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(60);
  private static final int FAULTLESS_DETECTION_FACTOR = 20;

  private final LocalCluster cluster;
  private final NodeContext context;
  private final FencelineClient client;

  private TestCluster(LocalCluster cluster) {
    this.cluster = cluster;
    context = OperatorContext.open(cluster.getDirectory());
    client = new FencelineClient(ClientConfig.read(cluster.getDirectory().getClientConfigFile()));
  }

  /** Starts with 3 coordinators, 3 stores, 1 gateway, 2 workers and 2 gate shards. */
  public static Builder builder() {
    return new Builder();
  }

  public FencelineClient getClient() {
    return client;
  }

  /** Returns the context of an unregistered node, for the internal protocol's clients. */
  public NodeContext getContext() {
    return context;
  }

  public ClusterDirectory getDirectory() {
    return cluster.getDirectory();
  }

  /** Returns the launcher, which can also start nodes without waiting for them. */
  public LocalCluster getLauncher() {
    return cluster;
  }

  /** Controls the nodes of a cluster that was built {@link Builder#withFaultAgent}. */
  public AgentControl getAgentControl() {
    return new AgentControl(getDirectory());
  }

  public List<NodeProcess> listNodes() {
    return cluster.listNodes();
  }

  public List<NodeProcess> listNodes(NodeRole role) {
    return cluster.listNodes(role);
  }

  /** Returns the node with a name such as {@code worker-1}. */
  public NodeProcess getNode(String name) {
    return listNodes().stream()
        .filter(node -> node.getNodeId().name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The cluster has no node " + name));
  }

  /** Waits until a coordinator says that it leads the group. */
  public NodeProcess awaitLeader(GroupId groupId) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < LEADER_TIMEOUT.toNanos()) {
      for (NodeProcess node : listNodes(NodeRole.COORDINATOR)) {
        if (isLeader(node, groupId)) {
          return node;
        }
      }
      Futures.sleep(Duration.ofMillis(20));
    }
    throw new AssertionError("Group %s has no leader after %s".formatted(groupId, LEADER_TIMEOUT));
  }

  /** Returns whether a majority of the coordinators answers within a second. */
  public boolean hasCoordinatorMajority() {
    List<CompletableFuture<Boolean>> answers =
        listNodes(NodeRole.COORDINATOR).stream()
            .map(node -> context.getTransport().send(node.getSpec().address(), new GetLeadership()))
            .map(reply ->
                reply
                    .handle((_, failure) -> failure == null)
                    .completeOnTimeout(false, 1, TimeUnit.SECONDS))
            .toList();
    return answers.stream().filter(CompletableFuture::join).count() > answers.size() / 2;
  }

  /** Returns the current value of one of a node's metrics, or 0 if it has not reported it. */
  public long readMetric(NodeProcess node, String name) {
    return context
        .getTransport()
        .call(node.getSpec().address(), new GetMetrics())
        .getOrDefault(name, 0L);
  }

  /** Starts the node if it is not running, and waits until it is up. */
  public void startNode(NodeProcess node) {
    cluster.startNodes(List.of(node));
    cluster.awaitReady(List.of(node));
  }

  /** Starts every node that is not running, and waits until all are up. */
  public void startAllNodes() {
    cluster.start();
  }

  public void restartNode(NodeProcess node) {
    node.kill();
    startNode(node);
  }

  /** Kills the node and deletes its data directory. */
  public void wipeNode(NodeProcess node) {
    node.kill();
    Directories.deleteRecursively(node.getDataDirectory());
  }

  /** Sends SIGKILL to all nodes at once. */
  public void killAllNodes() {
    cluster.kill();
  }

  /** Runs a command against this cluster, in this process. */
  public CliResult runCli(Object... arguments) {
    List<Object> command = new ArrayList<>(List.of(arguments));
    command.addAll(List.of("--config", getDirectory().getClientConfigFile()));
    return CliResult.runCommand(InputStream.nullInputStream(), command);
  }

  /** Writes a file that is deleted with the cluster. */
  public Path writeFile(String name, String text) {
    try {
      Path directory = Files.createDirectories(getDirectory().path().resolve("files"));
      return Files.writeString(directory.resolve(name), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    context.close();
    cluster.kill();
    try {
      saveLogs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Directories.deleteRecursively(getDirectory().path());
    }
  }

  private boolean isLeader(NodeProcess node, GroupId groupId) {
    return context
        .getTransport()
        .send(node.getSpec().address(), new GetLeadership())
        .thenApply(leadership -> leadership.ledGroupIds().contains(groupId))
        .exceptionally(_ -> false)
        .join();
  }

  private void saveLogs() throws IOException {
    Path logDirectory =
        Path.of("target", "cluster-logs").resolve(getDirectory().path().getFileName());
    Files.createDirectories(logDirectory);
    for (NodeProcess node : listNodes()) {
      if (Files.exists(node.getLogFile())) {
        Files.copy(node.getLogFile(), logDirectory.resolve(node + ".log"));
      }
    }
  }

  /** The shape of a cluster. */
  public static final class Builder {
    private int coordinatorCount = 3;
    private int storeCount = 3;
    private int gatewayCount = 1;
    private int workerCount = 2;
    private int gateShardCount = 2;
    private int slotCount = WorkerSize.MIN_DEFAULT_SLOT_COUNT;
    private int workerHeapMegabytes = WorkerSize.MIN_DEFAULT_HEAP_MEGABYTES;
    private List<String> jvmOptions = listQuickStartOptions();
    private Function<NodeSpec, ExtraOptions> extraOptions = _ -> ExtraOptions.NONE;
    private @Nullable NodeConditions initialConditions;

    private Builder() {}

    public Builder coordinators(int count) {
      coordinatorCount = count;
      return this;
    }

    public Builder stores(int count) {
      storeCount = count;
      return this;
    }

    public Builder gateways(int count) {
      gatewayCount = count;
      return this;
    }

    public Builder workers(int count) {
      workerCount = count;
      return this;
    }

    public Builder gateShards(int count) {
      gateShardCount = count;
      return this;
    }

    public Builder slots(int count) {
      slotCount = count;
      return this;
    }

    public Builder workerHeapMegabytes(int megabytes) {
      workerHeapMegabytes = megabytes;
      return this;
    }

    /** Uses the JVM options of {@code cluster up}, instead of ones that favor a quick start. */
    public Builder forBenchmark() {
      jvmOptions = List.of();
      return this;
    }

    /** For a test that injects no fault: its nodes tolerate much longer silences of each other. */
    public Builder withoutFaults() {
      String option =
          "-D%s=%d".formatted(FailureDetection.FACTOR_PROPERTY, FAULTLESS_DETECTION_FACTOR);
      jvmOptions = Stream.concat(jvmOptions.stream(), Stream.of(option)).toList();
      return this;
    }

    /** Adds JVM options and {@code fenceline node} arguments at each start of a node. */
    public Builder extraOptions(Function<NodeSpec, ExtraOptions> options) {
      extraOptions = options;
      return this;
    }

    /** Runs the fault agent in every node, starting with {@code conditions}. */
    public Builder withFaultAgent(NodeConditions conditions) {
      initialConditions = conditions;
      return this;
    }

    /** Starts the nodes, and waits until the cluster is ready. */
    public TestCluster start() {
      TestCluster cluster = create();
      try {
        cluster.startAllNodes();
      } catch (RuntimeException e) {
        cluster.close();
        throw e;
      }
      return cluster;
    }

    /** Writes the cluster's directory, and starts no node. */
    public TestCluster create() {
      try {
        var directory = new ClusterDirectory(Files.createTempDirectory("fenceline-"));
        var counts = new NodeCounts(coordinatorCount, storeCount, gatewayCount, workerCount);
        LocalCluster.initialize(directory, counts, gateShardCount);
        directory.writeTopology(
            directory.readTopology().withWorkerSettings(slotCount, workerHeapMegabytes));
        return open(directory);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Takes ownership of an existing directory, whose topology applies. Starts no node. */
    public TestCluster open(ClusterDirectory directory) {
      var agents = new AgentControl(directory);
      if (initialConditions != null) {
        agents.installAgent(initialConditions);
      }
      return new TestCluster(
          new LocalCluster(directory, null, node -> resolveOptions(node, agents)));
    }

    /** {@code bin/test} names a file of further options, which select a class data archive. */
    private static List<String> listQuickStartOptions() {
      List<String> options =
          new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"));
      String optionsFile = System.getProperty("fenceline.nodeOptionsFile");
      if (optionsFile != null) {
        try {
          options.addAll(Files.readAllLines(Path.of(optionsFile)));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return options;
    }

    private ExtraOptions resolveOptions(NodeSpec node, AgentControl agents) {
      ExtraOptions extra = extraOptions.apply(node);
      List<String> allJvmOptions = new ArrayList<>(jvmOptions);
      allJvmOptions.addAll(extra.jvmOptions());
      if (initialConditions != null) {
        allJvmOptions.add(agents.getJvmOption(node.nodeId()));
      }
      return new ExtraOptions(
          allJvmOptions,
          Stream.concat(
                  ExtraOptions.createTemporary().arguments().stream(), extra.arguments().stream())
              .toList());
    }
  }
}
