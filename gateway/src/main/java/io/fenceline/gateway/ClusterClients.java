package io.fenceline.gateway;

import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.rpc.blob.BlobClient;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.gate.GateClient;

/**
 * The clients of the catalog, the gate and the stores, and the memory, that a gateway's routes
 * share.
 */
public record ClusterClients(
    NodeContext node,
    CatalogClient catalog,
    GateClient gate,
    BlobClient blobs,
    MemoryBudget memory) {
  public static ClusterClients create(NodeContext node) {
    return new ClusterClients(
        node,
        new CatalogClient(node),
        new GateClient(node),
        new BlobClient(node),
        MemoryBudget.createForHeap());
  }

  public long getWallNanos() {
    return node.getTimeSource().getWallNanos();
  }
}
