package io.fenceline.worker.session;

import io.fenceline.cluster.LatencyHistogram;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.cluster.gate.PublicationReader;
import io.fenceline.core.TimeSource;
import io.fenceline.transport.Transport;

/** The clients that all attempts of one session share. */
record SessionServices(
    GateClient gateClient,
    BlobClient blobClient,
    PublicationReader publicationReader,
    LatencyHistogram commitLatencies,
    StreamPublisher streamPublisher,
    Transport transport,
    TimeSource timeSource) {
  static SessionServices create(NodeContext context) {
    var gateClient = new GateClient(context);
    var blobClient = new BlobClient(context);
    var commitLatencies = new LatencyHistogram(context.getMetrics(), "commit");
    return new SessionServices(
        gateClient,
        blobClient,
        new PublicationReader(gateClient, blobClient),
        commitLatencies,
        new StreamPublisher(context.getGroupClient(), commitLatencies),
        context.getTransport(),
        context.getTimeSource());
  }
}
