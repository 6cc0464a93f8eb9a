package io.fenceline.node.command;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.CoordinatorNode;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.gateway.GatewayNode;
import io.fenceline.gateway.GatewayOptions;
import io.fenceline.node.NodeRunner;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.HostWorkers;
import io.fenceline.node.config.Limits;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.node.config.WorkerSize;
import io.fenceline.node.launcher.JvmOptions;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.raft.RaftSettings;
import io.fenceline.store.StoreNode;
import io.fenceline.store.StoreOptions;
import io.fenceline.transport.Address;
import io.fenceline.worker.WorkerNode;
import io.fenceline.worker.WorkerOptions;
import io.fenceline.worker.warmup.KernelSelection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fenceline node}. */
@Command(
    name = "node",
    description = {
      "Run one node in the foreground.",
      "Its addresses and failure domain default to its entry in the directory's topology.json."
    })
public final class NodeCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;

  @Parameters(paramLabel = "ROLE", description = "One of ${COMPLETION-CANDIDATES}.")
  private NodeRole role;

  @Option(names = "--id", required = true, description = "The node's name, such as store-2.")
  private String name;

  @Option(names = "--data-dir", paramLabel = "PATH", description = "Default: DIR/nodes/NAME.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "Where other nodes reach it.")
  private @Nullable String address;

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: its address.")
  private @Nullable String listenAddress;

  @Option(names = "--http-address", paramLabel = "HOST:PORT", description = "A gateway's API.")
  private @Nullable String httpAddress;

  @Option(
      names = "--failure-domain",
      paramLabel = "NAME",
      description = "Its host or rack. A blob's copies go to distinct failure domains.")
  private @Nullable String failureDomain;

  @Option(
      names = "--slots",
      paramLabel = "N",
      description =
          "A worker's concurrent tasks. Default: the topology's slot_count, or its share of the cores.")
  private @Nullable Integer slotCount;

  @Option(
      names = "--capacity-bytes",
      paramLabel = "N",
      description = "The disk limit of a store's blobs, or of a worker's cache.")
  private @Nullable Long capacityByteCount;

  @Option(
      names = "--snapshot-entries",
      paramLabel = "N",
      description = "A coordinator's logged commands between two snapshots of a group.")
  int snapshotEntryCount = RaftSettings.DEFAULT.snapshotEntryCount();

  @Option(
      names = "--trust-disk",
      description = "Let a coordinator vote without consulting its peers. See docs/operations.md.")
  private boolean trustsDisk;

  @Option(names = "--owner-pid", paramLabel = "PID", description = "Exit when this process ends.")
  private @Nullable Long ownerPid;

  @Override
  public Integer call() throws IOException {
    Topology.checkWorkerSettings(slotCount, null);
    Limits.checkRange("snapshot-entries", snapshotEntryCount, 1, Integer.MAX_VALUE);
    Limits.checkRange(
        "capacity-bytes", requireNonNullElse(capacityByteCount, 1L), 1, Long.MAX_VALUE);
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid --id '%s': expected at most 64 letters, digits, '.', '_' and '-'"
              .formatted(name));
    }
    if (role == NodeRole.WORKER) {
      KernelSelection.selectKernels();
    }
    ClusterDirectory directory = directoryOption.getDirectory();
    NodeSpec spec = resolveSpec(directory, new NodeId(name));
    var runner =
        new NodeRunner(
            directory,
            spec,
            requireNonNullElse(dataDirectory, directory.getDataDirectory(spec.nodeId())),
            listenAddress == null ? spec.address() : Address.parse(listenAddress));
    runner.runNode(context -> startRole(context, spec), ownerPid);
    return 0;
  }

  /** Returns a parser of this command alone, without the other commands of {@code fenceline}. */
  public CommandLine createCommandLine() {
    return new CommandLine(this)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true);
  }

  List<String> listJvmOptions() {
    ClusterDirectory directory = directoryOption.getDirectory();
    return JvmOptions.listOptions(
        resolveSpec(directory, new NodeId(name)),
        directory.readTopology(),
        JvmOptions.readVariable("FENCELINE_JAVA_OPTIONS"));
  }

  private NodeSpec resolveSpec(ClusterDirectory directory, NodeId nodeId) {
    Topology topology = directory.readTopology();
    Optional<NodeSpec> entry =
        topology.listNodes(role).stream().filter(node -> node.nodeId().equals(nodeId)).findFirst();
    Address nodeAddress = resolveAddress("--address", address, entry.map(NodeSpec::address));
    return new NodeSpec(
        nodeId,
        role,
        nodeAddress,
        role == NodeRole.GATEWAY
            ? resolveAddress("--http-address", httpAddress, entry.map(NodeSpec::httpAddress))
            : null,
        requireNonNullElse(
            failureDomain,
            entry
                .map(NodeSpec::failureDomain)
                .or(() -> topology.findFailureDomain(nodeAddress.host()))
                .orElse(nodeAddress.host())));
  }

  private Address resolveAddress(String option, @Nullable String text, Optional<Address> fallback) {
    if (text != null) {
      return Address.parse(text);
    }
    return fallback.orElseThrow(() ->
        new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "%s is required, because topology.json has no %s named %s"
                .formatted(option, role, name)));
  }

  private AutoCloseable startRole(NodeContext context, NodeSpec spec) {
    return switch (role) {
      case COORDINATOR ->
          CoordinatorNode.start(context, new RaftSettings(snapshotEntryCount, trustsDisk));
      case WORKER -> WorkerNode.start(context, createWorkerOptions(spec));
      case STORE -> StoreNode.start(context, createStoreOptions());
      case GATEWAY ->
          GatewayNode.start(
              context,
              new GatewayOptions(
                  requireNonNull(spec.httpAddress()),
                  directoryOption.getDirectory().getAdminTokenFile()));
    };
  }

  private StoreOptions createStoreOptions() {
    ClusterDirectory directory = directoryOption.getDirectory();
    long defaultByteCount =
        requireNonNullElse(directory.readTopology().storeCapacityBytes(), Long.MAX_VALUE);
    return new StoreOptions(
        requireNonNullElse(capacityByteCount, defaultByteCount), directory.readTierSettings());
  }

  private WorkerOptions createWorkerOptions(NodeSpec spec) {
    Topology topology = directoryOption.getDirectory().readTopology();
    WorkerSize size =
        JvmOptions.computeWorkerSize(spec, topology, Runtime.getRuntime().availableProcessors());
    int workerSlotCount = requireNonNullElse(slotCount, size.slotCount());
    HostWorkers host = JvmOptions.countHostWorkers(spec, topology);
    boolean hasFixedSlots = slotCount != null || topology.slotCount() != null;
    return new WorkerOptions(
        workerSlotCount,
        new WorkerCapacity.Host(
            spec.address().host(),
            JvmOptions.getHostCoreCount(),
            hasFixedSlots ? workerSlotCount : Runtime.getRuntime().availableProcessors(),
            host.maxCount()),
        (long) size.blockMegabytes() << 20,
        requireNonNullElse(capacityByteCount, WorkerOptions.DEFAULT_DISK_BYTE_COUNT),
        host.activeCount(),
        host.hasSpares(),
        directoryOption.getDirectory().resolveHostCacheDirectory(spec.address().host()),
        topology.listHosts().size() > 1);
  }
}
