package io.fenceline.cluster;

import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.MembershipProtocol;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Rendezvous hashing: the relative order of two nodes for a key never depends on other nodes. */
public final class Rendezvous {
  private Rendezvous() {}

  /** Tells whether {@code node}, of the gateways that are up, should do the work {@code key}. */
  public static boolean isAssignedGateway(NodeContext node, String key) {
    return findGateway(node, key)
        .filter(gateway -> gateway.nodeId().equals(node.getNodeId()))
        .isPresent();
  }

  /** Returns the gateway that is up and ranks first for {@code key}. */
  public static Optional<NodeInfo> findGateway(NodeContext node, String key) {
    List<NodeInfo> gateways =
        node.getNodeDirectory().getNodes(NodeRole.GATEWAY).stream()
            .filter(MembershipProtocol.NodeStatus::isUp)
            .map(MembershipProtocol.NodeStatus::node)
            .toList();
    return rankNodes(ContentHash.of(key).toLong(), gateways).stream().findFirst();
  }

  /** Returns {@code nodes} in their order of preference for {@code keyHash}. */
  public static List<NodeInfo> rankNodes(long keyHash, Collection<NodeInfo> nodes) {
    List<NodeInfo> ranked = new ArrayList<>(nodes);
    ranked.sort(
        Comparator.comparingLong((NodeInfo node) -> computeScore(keyHash, node.nodeId()))
            .thenComparing(NodeInfo::nodeId));
    return ranked;
  }

  /**
   * Returns {@code workers} in their order of preference for {@code keyHash}: by host, and then
   * within it. A host's workers share their blocks, so replacing one of them moves no block.
   */
  public static List<NodeInfo> rankWorkers(long keyHash, Collection<NodeStatus> workers) {
    record Rank(NodeInfo node, double hostScore, long score) {}
    return workers.stream()
        .map(worker ->
            new Rank(
                worker.node(),
                computeHostScore(
                    keyHash,
                    worker.node().address().host(),
                    worker.metrics().getOrDefault(NodeContext.HOST_CORES_METRIC, 1L)),
                computeScore(keyHash, worker.node().nodeId())))
        .sorted(Comparator.comparingDouble(Rank::hostScore).thenComparingLong(Rank::score))
        .map(Rank::node)
        .toList();
  }

  /** The node with the least score is preferred. */
  public static long computeScore(long keyHash, NodeId nodeId) {
    return computeScore(keyHash, nodeId.name());
  }

  /** The least score is preferred. A host has it for a share of the keys that follows its cores. */
  public static double computeHostScore(long keyHash, String hostName, long coreCount) {
    double uniform = computeScore(keyHash, hostName) * 0x1p-64 + 0.5;
    return -Math.log1p(-uniform) / coreCount;
  }

  private static long computeScore(long keyHash, String name) {
    return HashCommon.murmurHash3(keyHash + HashCommon.murmurHash3((long) name.hashCode()));
  }
}
