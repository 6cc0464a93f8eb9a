package io.fenceline.gateway;

import io.fenceline.rpc.blob.BlobClient;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.gate.GateClient;

/** The clients of the catalog, the gate and the stores that a gateway's routes share. */
public record ClusterClients(
    NodeContext node, CatalogClient catalog, GateClient gate, BlobClient blobs) {
  public static ClusterClients create(NodeContext node) {
    return new ClusterClients(
        node, new CatalogClient(node), new GateClient(node), new BlobClient(node));
  }

  public long getWallNanos() {
    return node.getTimeSource().getWallNanos();
  }
}
