package io.fenceline.cluster.blob;

import io.fenceline.cluster.Rendezvous;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.protocol.cluster.NodeInfo;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decides which stores should hold a blob. Writers, readers and repair share this order. */
public final class BlobPlacement {
  private static final String KEY_PREFIX = "#@";
  private static final int KEY_DIGIT_COUNT = 8;

  private BlobPlacement() {}

  /** Releases 0.4.0 and 0.5.0 ended the resources of a step's blobs with a common placement key. */
  public static List<NodeInfo> rankStores(BlobId blobId, Collection<NodeInfo> stores) {
    String resource = blobId.resource();
    int keyStart = resource.length() - KEY_DIGIT_COUNT;
    boolean isColocated = resource.startsWith(KEY_PREFIX, keyStart - KEY_PREFIX.length());
    String key = isColocated ? resource.substring(keyStart) : blobId.toString();
    return Rendezvous.rankNodes(ContentHash.of(key).toLong(), stores);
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
