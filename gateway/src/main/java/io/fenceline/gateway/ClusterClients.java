package io.fenceline.gateway;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.AttachmentReader;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.gateway.http.MemoryBudget;

/**
 * The clients of the catalog, the gate and the stores, and the memory, that a gateway's routes
 * share.
 */
public record ClusterClients(
    NodeContext node,
    CatalogClient catalog,
    CalendarClient calendars,
    GateClient gate,
    BlobClient blobs,
    TreeScorers scorers,
    MemoryBudget memory) {
  public static ClusterClients create(NodeContext node) {
    var catalog = new CatalogClient(node);
    var blobs = new BlobClient(node);
    return new ClusterClients(
        node,
        catalog,
        new CalendarClient(catalog),
        new GateClient(node),
        blobs,
        new TreeScorers(new AttachmentReader(catalog, blobs)::readBlobs),
        MemoryBudget.createForHeap());
  }

  public long getWallNanos() {
    return node.getTimeSource().getWallNanos();
  }
}
