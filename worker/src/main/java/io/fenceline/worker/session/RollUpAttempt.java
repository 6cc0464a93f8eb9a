package io.fenceline.worker.session;

import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Urgency;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.GateCommand.CommitRollUps;
import io.fenceline.protocol.gate.GateCommand.RollUp;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.ProvenanceBlob;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.transport.Ack;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Merges the small publications of a stream into range blobs. The gate cannot read blobs, so each
 * merged blob is verified against its originals here, before it replaces them.
 */
final class RollUpAttempt implements Runnable {
  private static final long MAX_GROUP_BYTE_COUNT = 24 << 20;

  private final Assignment assignment;
  private final AttemptLease lease;
  private final SessionServices services;
  private final ContentHash flowId;
  private final BlobWriter writer;

  RollUpAttempt(Assignment assignment, AttemptLease lease, SessionServices services) {
    this.assignment = assignment;
    this.lease = lease;
    this.services = services;
    writer =
        BlobWriter.forLease(
            services.blobClient(),
            assignment.lease(),
            SpacePriority.CONTINUOUS,
            Urgency.BACKGROUND);
    flowId = assignment.run().flow().flowId();
  }

  @Override
  public void run() {
    try {
      List<RollUp> rollUps =
          groupPublications().stream()
              .filter(group -> group.size() > 1)
              .map(this::mergeGroup)
              .toList();
      writer.commitBlobs(
          rollUps.stream()
              .flatMap(rollUp -> Stream.of(rollUp.blob(), rollUp.provenanceBlob()))
              .toList(),
          blobs -> sendCommit(rollUps, blobs.iterator()));
      lease.markCompleted();
    } catch (RuntimeException | OutOfMemoryError e) {
      lease.reportFailure(e);
    }
  }

  /** Groups the contiguous commits and roll-ups that lie wholly inside the task's windows. */
  private List<List<Publication>> groupPublications() {
    List<List<Publication>> groups = new ArrayList<>();
    long groupByteCount = 0;
    WindowRange windows = assignment.windows();
    // A listing clips publications to its range, so only a wider one shows which lie inside.
    var listedWindows = new WindowRange(windows.start() - 1, windows.end() + 1);
    for (Publication publication :
        services.gateClient().streamPublications(flowId, listedWindows).toList()) {
      if (!windows.contains(publication.windows())
          || !(publication.isMergeable() || publication.isRollUp())) {
        continue;
      }
      groupByteCount += publication.blob().byteCount();
      if (groups.isEmpty()
          || groups.getLast().getLast().windows().end() != publication.windows().start()
          || groups.getLast().size() == GateQuery.MAX_PAGE_SIZE
          || groupByteCount > MAX_GROUP_BYTE_COUNT) {
        groups.add(new ArrayList<>());
        groupByteCount = publication.blob().byteCount();
      }
      groups.getLast().add(publication);
    }
    return groups;
  }

  private RollUp mergeGroup(List<Publication> group) {
    List<ResultSlice> slices = readSlices(group);
    byte[] mergedBlob = ResultSlice.mergeSlices(slices);
    for (ResultSlice slice : slices) {
      new ResultSlice(slice.windows(), mergedBlob).verifyWindows(slice.blob());
    }
    List<Provenance> provenance =
        group.stream()
            .flatMap(publication ->
                services.publicationReader().readProvenance(flowId, publication).stream())
            .toList();
    return new RollUp(
        new WindowRange(group.getFirst().windows().start(), group.getLast().windows().end()),
        writer.stageBlob(mergedBlob),
        writer.stageBlob(ProvenanceBlob.encode(provenance)),
        ResultIndex.createReference(mergedBlob));
  }

  /** Only this task's commit can retire these blobs. */
  private List<ResultSlice> readSlices(List<Publication> group) {
    Iterator<byte[]> blobs =
        services.blobClient().readAll(group.stream().map(Publication::blob).toList()).iterator();
    List<ResultSlice> slices = new ArrayList<>();
    for (Publication publication : group) {
      slices.add(new ResultSlice(publication.windows(), blobs.next()));
      lease.addProgress(publication.blob().byteCount());
    }
    return slices;
  }

  private Ack sendCommit(List<RollUp> rollUps, Iterator<StagedBlob> blobs) {
    List<RollUp> current = new ArrayList<>();
    for (RollUp rollUp : rollUps) {
      current.add(new RollUp(rollUp.windows(), blobs.next(), blobs.next(), rollUp.index()));
    }
    return lease.callGate(new CommitRollUps(assignment.lease(), current));
  }
}
