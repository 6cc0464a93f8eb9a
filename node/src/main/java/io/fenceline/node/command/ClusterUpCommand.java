package io.fenceline.node.command;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ClientConfig;
import io.fenceline.coordinator.backup.BackupRestorer;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.Limits;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.Topology;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.tier.TierSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster up}. */
@Command(
    name = "up",
    description = {
      "Start a cluster on this machine, and wait until it is ready.",
      "On an existing directory, start the nodes that are not running. A higher count of workers,"
          + " stores or gateways adds nodes."
    })
public final class ClusterUpCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private ObjectStoreOptions objectStoreOptions;
  @Spec private CommandSpec command;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Default: 1 per 8 cores, at least 2.")
  private @Nullable Integer workerCount;

  @Option(names = "--stores", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer storeCount;

  @Option(names = "--coordinators", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer coordinatorCount;

  @Option(names = "--gateways", paramLabel = "N", description = "Default: 1.")
  private @Nullable Integer gatewayCount;

  @Option(names = "--gate-shards", paramLabel = "N", description = "Default: 8.")
  private @Nullable Integer gateShardCount;

  @Option(
      names = "--slots",
      paramLabel = "N",
      description = "Concurrent tasks per worker. Default: its share of the cores, at least 4.")
  private @Nullable Integer slotCount;

  @Option(
      names = "--worker-heap",
      paramLabel = "MIB",
      description = "Heap per worker. Default: from the machine's memory, at least 950.")
  private @Nullable Integer workerHeapMegabytes;

  @Option(
      names = "--store-capacity",
      paramLabel = "SIZE",
      description = "The most that each store keeps on disk, such as 500GB. Default: no limit.")
  private @Nullable String storeCapacity;

  @Option(names = "--host", description = "This machine's name in a topology of several hosts.")
  private @Nullable String host;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    NodeCounts newClusterCounts = resolveCounts(NodeCounts.getLocalDefault());
    int shardCount = requireNonNullElse(gateShardCount, ClusterConfig.DEFAULT_GATE_SHARD_COUNT);
    Limits.checkRange("gate-shards", shardCount, 1, 256);
    Topology.checkWorkerSettings(slotCount, workerHeapMegabytes);
    Long capacityByteCount = storeCapacity == null ? null : ByteSizes.parse(storeCapacity);
    if (!directory.isInitialized()) {
      checkNewCluster(directory, newClusterCounts);
    }
    TierSettings tier = objectStoreOptions.resolveSettings(directory);
    try (var _ = directoryOption.lockDirectory()) {
      boolean isNew = !directory.isInitialized();
      if (isNew) {
        LocalCluster.initialize(directory, newClusterCounts, shardCount);
      }
      updateTopology(directory, capacityByteCount);
      var cluster = new LocalCluster(directory, host, _ -> ExtraOptions.NONE);
      cluster
          .listNodes(NodeRole.COORDINATOR)
          .forEach(node -> BackupRestorer.checkNoUnfinishedRestore(node.getDataDirectory()));
      if (tier != null && !tier.equals(directory.readTierSettings())) {
        applyTierSettings(cluster, tier);
      }
      cluster.checkBucketCredentials();
      boolean isFullStart = cluster.listNodes().stream().noneMatch(NodeProcess::isRunning);
      cluster.start();
      if (isFullStart && !isNew) {
        FeatureLevelRaiser.raiseAfterFullStart(cluster, command.commandLine().getErr());
      }
      printSummary(cluster);
    }
    return 0;
  }

  /** Runs before the directory is locked, because locking creates it. */
  private void checkNewCluster(ClusterDirectory directory, NodeCounts counts) {
    if (host != null) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "%s holds no cluster: --host needs a directory from 'cluster init'"
              .formatted(directory.path()));
    }
    Topology.checkRoles(counts::getCount);
  }

  private void updateTopology(ClusterDirectory directory, @Nullable Long capacityByteCount)
      throws IOException {
    Topology topology = directory.readTopology();
    checkUnchanged("--gate-shards", gateShardCount, directory.readConfig().gateShardCount());
    checkUnchanged(
        "--coordinators", coordinatorCount, topology.listNodes(NodeRole.COORDINATOR).size());
    Topology updated =
        LocalCluster.growTopology(
                topology, topology.selectHost(host), resolveCounts(new NodeCounts(0, 0, 0, 0)))
            .withWorkerSettings(slotCount, workerHeapMegabytes)
            .withStoreCapacity(capacityByteCount);
    directory.writeTopology(updated);
  }

  private void applyTierSettings(LocalCluster cluster, TierSettings tier) throws IOException {
    cluster.getDirectory().writeTierSettings(tier);
    if (cluster.listNodes(NodeRole.STORE).stream().anyMatch(NodeProcess::isRunning)) {
      command
          .commandLine()
          .getErr()
          .println("Restart the stores to apply the object store's new settings.");
    }
  }

  private NodeCounts resolveCounts(NodeCounts defaults) {
    return new NodeCounts(
        requireNonNullElse(coordinatorCount, defaults.coordinators()),
        requireNonNullElse(storeCount, defaults.stores()),
        requireNonNullElse(gatewayCount, defaults.gateways()),
        requireNonNullElse(workerCount, defaults.workers()));
  }

  private static void checkUnchanged(String option, @Nullable Integer requested, int current) {
    if (requested != null && requested != current) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s=%d applies only to a new cluster; this one has %d"
              .formatted(option, requested, current));
    }
  }

  private void printSummary(LocalCluster cluster) {
    PrintWriter output = command.commandLine().getErr();
    ClusterDirectory directory = cluster.getDirectory();
    output.printf(
        "The cluster in %s is ready (%s).%n",
        directory.path(),
        Stream.of(NodeRole.values())
            .map(role -> role + "s: " + cluster.listNodes(role).size())
            .collect(Collectors.joining(", ")));
    if (!directory.path().equals(ClientConfig.getDefaultClusterDirectory())) {
      output.printf("To use it, set FENCELINE_CONFIG=%s%n", directory.getClientConfigFile());
    }
  }
}
