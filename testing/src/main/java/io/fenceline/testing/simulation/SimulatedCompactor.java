package io.fenceline.testing.simulation;

import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.CatalogCommand.AcquireCatalogLease;
import io.fenceline.protocol.catalog.CatalogCommand.CommitCompaction;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.function.Consumer;

/** A compaction's protocol: rewrites one segment under a lease, which retires the original. */
final class SimulatedCompactor {
  private final SimulatedProcess process;
  private final SimulatedCluster cluster;

  SimulatedCompactor(SimulatedProcess process, SimulatedCluster cluster) {
    this.process = process;
    this.cluster = cluster;
  }

  void start() {
    process.scheduleRepeatedly(
        7 * Times.SECOND,
        () -> {
          if (cluster.isUnderLoad()) {
            cluster.network.callGroup(
                process,
                new AcquireCatalogLease("compaction", process.nodeId),
                lease ->
                    cluster.readManifest(process, manifest -> rewriteSegment(lease, manifest)));
          }
        });
  }

  private void rewriteSegment(Lease lease, Manifest manifest) {
    if (manifest.segments().isEmpty()) {
      return;
    }
    SegmentRef original = process.loop.drawElement(manifest.segments());
    Consumer<StagedBlob> commitBlob =
        blob -> {
          var replacement = new StagedSegment(blob, original.statistics());
          var commit =
              new CommitCompaction(
                  lease, manifest.dataset().datasetId(), List.of(original), List.of(replacement));
          cluster.network.callGroup(process, commit, _ -> {}, _ -> {});
        };
    cluster
        .stores
        .findIntactCopy(original.blob().blobId())
        .ifPresent(rows -> cluster.stores.stageBlob(process, lease.getBlobId(0), rows, commitBlob));
  }
}
