package io.fenceline.worker.session;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.WaitHistogram;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.cluster.gate.PublicationReader;
import io.fenceline.core.TimeSource;
import io.fenceline.transport.Transport;
import java.util.function.IntPredicate;

/** The clients that all attempts of one session share. */
record SessionServices(
    GateClient gateClient,
    BlobClient blobClient,
    PublicationReader publicationReader,
    WaitHistogram commitLatencies,
    WaitHistogram liveWindowLags,
    LateWindowLog lateWindows,
    StreamPublisher streamPublisher,
    StreamSizes streamSizes,
    ByteQuotaClient byteQuotas,
    Transport transport,
    TimeSource timeSource,
    IntPredicate hasFeatureLevel) {
  static SessionServices create(NodeContext context) {
    var gateClient = new GateClient(context);
    var blobClient = new BlobClient(context);
    var commitLatencies = context.getMetrics().getCountedHistogram("commit");
    return new SessionServices(
        gateClient,
        blobClient,
        new PublicationReader(gateClient, blobClient),
        commitLatencies,
        context.getMetrics().getHistogram("live_window"),
        new LateWindowLog(),
        new StreamPublisher(context.getGroupClient(), commitLatencies),
        new StreamSizes(),
        new ByteQuotaClient(context),
        context.getTransport(),
        context.getTimeSource(),
        context::isAtLeast);
  }
}
