package io.fenceline.node.config;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code topology.json}: the nodes that the launcher starts, on all hosts. A null
 * setting of the workers follows each host's size: see {@link WorkerSize}.
 */
public record Topology(
    int formatVersion,
    @Nullable Integer slotCount,
    @Nullable Integer workerHeapMegabytes,
    @Nullable Long storeCapacityBytes,
    List<NodeSpec> nodes) {
  private static final int FORMAT_VERSION = 1;

  public Topology {
    if (formatVersion != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "The topology has format_version=%d; this release reads %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    checkWorkerSettings(slotCount, workerHeapMegabytes);
    if (storeCapacityBytes != null) {
      Limits.checkRange("store_capacity_bytes", storeCapacityBytes, 1, Long.MAX_VALUE);
    }
    nodes = List.copyOf(nodes);
  }

  /** Refuses a setting that is out of range. A null argument is not checked. */
  public static void checkWorkerSettings(@Nullable Integer slots, @Nullable Integer heapMegabytes) {
    if (slots != null) {
      Limits.checkRange("slots", slots, 1, 1_024);
    }
    if (heapMegabytes != null) {
      Limits.checkRange("worker_heap_megabytes", heapMegabytes, 64, 1 << 20);
    }
  }

  public static Topology createEmpty() {
    return new Topology(FORMAT_VERSION, null, null, null, List.of());
  }

  /** Replaces the workers' settings. A null argument keeps the current value. */
  public Topology withWorkerSettings(@Nullable Integer slots, @Nullable Integer heapMegabytes) {
    return new Topology(
        formatVersion,
        slots == null ? slotCount : slots,
        heapMegabytes == null ? workerHeapMegabytes : heapMegabytes,
        storeCapacityBytes,
        nodes);
  }

  /** Limits the blob bytes of each store. A null argument keeps the current value. */
  public Topology withStoreCapacity(@Nullable Long byteCount) {
    return byteCount == null
        ? this
        : new Topology(formatVersion, slotCount, workerHeapMegabytes, byteCount, nodes);
  }

  /**
   * Adds {@code count} nodes, each named by its role and the next number.
   *
   * @param failureDomain null makes each node a failure domain of its own
   */
  public Topology withNodes(
      NodeRole role, int count, String host, IntSupplier ports, @Nullable String failureDomain) {
    List<NodeSpec> allNodes = new ArrayList<>(nodes);
    int firstNumber = findNextNumber(role);
    for (int index = 0; index < count; index++) {
      var nodeId = new NodeId(role + "-" + (firstNumber + index));
      allNodes.add(
          new NodeSpec(
              nodeId,
              role,
              new Address(host, ports.getAsInt()),
              role == NodeRole.GATEWAY ? new Address(host, ports.getAsInt()) : null,
              Objects.requireNonNullElse(failureDomain, nodeId.name())));
    }
    return new Topology(
        formatVersion, slotCount, workerHeapMegabytes, storeCapacityBytes, allNodes);
  }

  public List<NodeSpec> listNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Counts {@code node} and the other nodes with its role and host. */
  public int countHostPeers(NodeSpec node) {
    return 1
        + (int)
            listNodes(node.role()).stream()
                .filter(peer -> peer.address().host().equals(node.address().host()))
                .filter(peer -> !peer.nodeId().equals(node.nodeId()))
                .count();
  }

  /** Returns the failure domain of {@code host}, unless each of its nodes has one of its own. */
  public Optional<String> findFailureDomain(String host) {
    return Stream.concat(listNodes(NodeRole.STORE).stream(), nodes.stream())
        .filter(node -> node.address().host().equals(host))
        .filter(node -> !node.failureDomain().equals(node.nodeId().name()))
        .map(NodeSpec::failureDomain)
        .findFirst();
  }

  public List<String> listHosts() {
    return nodes.stream().map(node -> node.address().host()).distinct().toList();
  }

  /** Returns {@code host} if the topology has it, or its only host if {@code host} is null. */
  public String selectHost(@Nullable String host) {
    List<String> hosts = listHosts();
    if (host == null ? hosts.size() != 1 : !hosts.contains(host)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--host must name this machine: one of %s".formatted(String.join(", ", hosts)));
    }
    return Objects.requireNonNullElse(host, hosts.getFirst());
  }

  /** Refuses node counts with which no request can be served. Workers can be added later. */
  public static void checkRoles(ToIntFunction<NodeRole> nodeCounts) {
    for (NodeRole role : NodeRole.values()) {
      if (role != NodeRole.WORKER && nodeCounts.applyAsInt(role) == 0) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT, "A cluster needs at least 1 " + role);
      }
    }
  }

  private int findNextNumber(NodeRole role) {
    return 1
        + nodes.stream()
            .map(node -> node.nodeId().name())
            .filter(name -> name.matches(role + "-\\d{1,9}"))
            .mapToInt(name -> Integer.parseInt(name.substring(name.indexOf('-') + 1)))
            .max()
            .orElse(0);
  }
}
