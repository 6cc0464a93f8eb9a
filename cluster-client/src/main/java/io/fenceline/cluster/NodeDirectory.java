package io.fenceline.cluster;

import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Caches the catalog's node registry by role. A stale list is served while it is reloaded, so that
 * blobs stay reachable without the catalog. It lists no spares, and few of the workers' metrics.
 * Thread-safe.
 */
public final class NodeDirectory {
  private static final long MIN_RELOAD_INTERVAL_NANOS = 2 * Times.SECOND;

  /** Keeps the cost linear when each of n workers lists all n. */
  private static final long RELOAD_INTERVAL_NANOS_PER_NODE = 50 * Times.MILLISECOND;

  /** Every worker lists all workers, and their other metrics would be most of that reply. */
  private static final Set<String> WORKER_METRIC_NAMES =
      Set.of(
          NodeContext.UPTIME_METRIC, NodeContext.HOST_CORES_METRIC, NodeContext.SLOW_HOST_METRIC);

  private record Listing(List<NodeStatus> nodes, long reloadNanos) {}

  private final GroupClient groupClient;
  private final Map<NodeRole, Listing> listings = new ConcurrentHashMap<>();
  private final Map<NodeRole, CompletableFuture<List<NodeStatus>>> pendingLoads =
      new ConcurrentHashMap<>();

  public NodeDirectory(GroupClient groupClient) {
    this.groupClient = groupClient;
  }

  /** Returns the registered nodes, up or down. Blocks only at the first call for {@code role}. */
  public List<NodeStatus> getNodes(NodeRole role) {
    Listing listing = listings.get(role);
    if (listing == null) {
      return Futures.await(startSharedLoad(role));
    }
    if (System.nanoTime() - listing.reloadNanos() > 0) {
      var _ = startSharedLoad(role);
    }
    return listing.nodes();
  }

  /** Asks the catalog now. */
  public List<NodeStatus> reloadNodes(NodeRole role) {
    List<NodeStatus> nodes =
        role == NodeRole.WORKER
            ? restoreMetrics(groupClient.call(new ListNodes(role, WORKER_METRIC_NAMES)))
            : List.copyOf(groupClient.call(new ListNodes(role)));
    long reportingCount = nodes.stream().filter(node -> !node.metrics().isEmpty()).count();
    long intervalNanos =
        Math.max(MIN_RELOAD_INTERVAL_NANOS, reportingCount * RELOAD_INTERVAL_NANOS_PER_NODE);
    listings.put(role, new Listing(nodes, System.nanoTime() + intervalNanos));
    return nodes;
  }

  /**
   * From an election until a worker's next heartbeat, the catalog has none of its metrics and so
   * lists it as up even if it is a spare or has failed. The previous listing decides about such a
   * worker.
   */
  private List<NodeStatus> restoreMetrics(List<NodeStatus> workers) {
    Listing previous = listings.get(NodeRole.WORKER);
    if (previous == null) {
      return List.copyOf(workers);
    }
    Map<NodeId, NodeStatus> previousById =
        previous.nodes().stream()
            .collect(Collectors.toMap(worker -> worker.node().nodeId(), worker -> worker));
    List<NodeStatus> restored = new ArrayList<>();
    for (NodeStatus worker : workers) {
      NodeStatus known = previousById.get(worker.node().nodeId());
      if (!worker.metrics().isEmpty()) {
        restored.add(worker);
      } else if (known != null) {
        restored.add(known.isUp() ? worker.withMetrics(known.metrics()) : known);
      }
    }
    return List.copyOf(restored);
  }

  /** A worker's first task asks for many blocks at once, and each needs the list. */
  private CompletableFuture<List<NodeStatus>> startSharedLoad(NodeRole role) {
    return pendingLoads.computeIfAbsent(
        role,
        _ ->
            CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return reloadNodes(role);
                  } finally {
                    var _ = pendingLoads.remove(role);
                  }
                },
                Thread::startVirtualThread));
  }
}
