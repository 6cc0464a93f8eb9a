package io.fenceline.testing.simulation;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import io.fenceline.protocol.catalog.CatalogCommand.OpenProducer;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import java.nio.charset.StandardCharsets;

/** A feed producer's protocol. Two processes can share a producer id, and then fence each other. */
final class SimulatedProducer {
  static final String DATASET_NAME = "ticks";
  static final Schema SCHEMA = Schema.of();

  private static final SegmentStatistics ONE_ROW = new SegmentStatistics(1, 1, 0, 0, 0, 0, 0, 0);

  private final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final String producerId;
  private int batchCount;

  SimulatedProducer(SimulatedProcess process, SimulatedCluster cluster, String producerId) {
    this.process = process;
    this.cluster = cluster;
    this.producerId = producerId;
  }

  void openSession() {
    String sessionId = process.nodeId + "/" + process.getIncarnation();
    cluster.network.callGroup(
        process,
        new OpenProducer(DATASET_NAME, SCHEMA, producerId, sessionId, false),
        producer -> scheduleAppend(producer.lease(), producer.nextSequence()));
  }

  private void scheduleAppend(Lease lease, long sequence) {
    process.schedule(
        process.loop.drawDuration(100, 12_000),
        () -> {
          if (cluster.isUnderLoad()) {
            byte[] rows = (process.nodeId + "/" + batchCount++).getBytes(StandardCharsets.UTF_8);
            cluster.stores.stageBlob(
                process,
                lease.getBlobId(sequence, ContentHash.of(rows)),
                rows,
                blob -> appendBatch(lease, sequence, blob));
          }
        });
  }

  private void appendBatch(Lease lease, long sequence, StagedBlob blob) {
    var request =
        new AppendBatch(
            DATASET_NAME,
            producerId,
            lease.fenceToken(),
            sequence,
            SCHEMA,
            new StagedSegment(blob, ONE_ROW),
            null,
            null,
            null,
            null,
            null);
    cluster.network.callGroup(
        process,
        request,
        result -> {
          cluster.acknowledgedKnownTimes.put(blob.contentHash(), result.knownTime());
          scheduleAppend(lease, sequence + 1);
        },
        _ -> openSession());
  }
}
