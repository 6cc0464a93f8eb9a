package io.fenceline.cluster;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Caches the catalog's node registry by role. A stale list is served while it is reloaded, so that
 * blobs stay reachable without the catalog. Of the metrics of workers, it has only the uptime.
 * Thread-safe.
 */
public final class NodeDirectory {
  private static final long MIN_RELOAD_INTERVAL_NANOS = 2 * Times.SECOND;

  /** Keeps the cost linear when each of n workers lists all n. */
  private static final long RELOAD_INTERVAL_NANOS_PER_NODE = 50 * Times.MILLISECOND;

  /** Every worker lists all workers, and their other metrics would be most of that reply. */
  private static final Set<String> WORKER_METRIC_NAMES =
      Set.of(NodeContext.UPTIME_METRIC, NodeContext.SPARE_METRIC);

  private record Listing(List<NodeStatus> nodes, long loadNanos) {}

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
    long intervalNanos =
        Math.max(
            MIN_RELOAD_INTERVAL_NANOS, listing.nodes().size() * RELOAD_INTERVAL_NANOS_PER_NODE);
    if (System.nanoTime() - listing.loadNanos() > intervalNanos) {
      var _ = startSharedLoad(role);
    }
    return listing.nodes();
  }

  /** Asks the catalog now. */
  public List<NodeStatus> reloadNodes(NodeRole role) {
    Set<String> metricNames = role == NodeRole.WORKER ? WORKER_METRIC_NAMES : null;
    List<NodeStatus> nodes = List.copyOf(groupClient.call(new ListNodes(role, metricNames)));
    listings.put(role, new Listing(nodes, System.nanoTime()));
    return nodes;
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
