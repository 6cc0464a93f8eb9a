package io.fenceline.rpc.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.cluster.Rendezvous;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decides which stores should hold a blob. Writers, readers and repair share this order. */
public final class BlobPlacement {
  private BlobPlacement() {}

  public static List<NodeInfo> rankStores(BlobId blobId, Collection<NodeInfo> stores) {
    return Rendezvous.rankNodes(ContentHash.of(blobId.toString()).toLong(), stores);
  }

  /** Returns the best {@code copyCount} stores in distinct failure domains, or all there are. */
  public static List<NodeInfo> selectStores(
      BlobId blobId, Collection<NodeInfo> stores, int copyCount) {
    Map<String, NodeInfo> storesByDomain = new LinkedHashMap<>();
    for (NodeInfo store : rankStores(blobId, stores)) {
      if (storesByDomain.size() < copyCount) {
        storesByDomain.putIfAbsent(store.failureDomain(), store);
      }
    }
    return List.copyOf(storesByDomain.values());
  }
}
