package io.fenceline.cluster;

import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.NodeInfo;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Rendezvous hashing: the relative order of two nodes for a key never depends on other nodes. */
public final class Rendezvous {
  private Rendezvous() {}

  /** Returns {@code nodes} in their order of preference for {@code keyHash}. */
  public static List<NodeInfo> rankNodes(long keyHash, Collection<NodeInfo> nodes) {
    List<NodeInfo> ranked = new ArrayList<>(nodes);
    ranked.sort(
        Comparator.comparingLong((NodeInfo node) -> computeScore(keyHash, node.nodeId()))
            .thenComparing(NodeInfo::nodeId));
    return ranked;
  }

  /** The node with the least score is preferred. */
  public static long computeScore(long keyHash, NodeId nodeId) {
    return HashCommon.murmurHash3(
        keyHash + HashCommon.murmurHash3((long) nodeId.name().hashCode()));
  }
}
