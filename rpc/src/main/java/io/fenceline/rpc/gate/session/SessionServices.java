package io.fenceline.rpc.gate.session;

import io.fenceline.rpc.blob.BlobClient;
import io.fenceline.rpc.cluster.LatencyHistogram;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.gate.GateClient;
import io.fenceline.rpc.gate.PublicationReader;

/** The clients that all attempts of one session share. */
record SessionServices(
    GateClient gateClient,
    BlobClient blobClient,
    PublicationReader publicationReader,
    ResultFormat resultFormat,
    LatencyHistogram commitLatencies) {
  static SessionServices create(NodeContext context, ResultFormat resultFormat) {
    var gateClient = new GateClient(context);
    var blobClient = new BlobClient(context);
    return new SessionServices(
        gateClient,
        blobClient,
        new PublicationReader(gateClient, blobClient),
        resultFormat,
        new LatencyHistogram(context.getMetrics(), "commit"));
  }
}
