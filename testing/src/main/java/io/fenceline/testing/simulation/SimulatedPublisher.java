package io.fenceline.testing.simulation;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.GateCommand.CommitSharedBlob;
import io.fenceline.protocol.gate.GateCommand.SliceCommit;
import io.fenceline.protocol.gate.GateCommand.SliceOutcome;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.lease.Lease;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One worker's shared blobs. Unlike a real worker, it lets tasks of every kind share one. */
final class SimulatedPublisher {
  /** {@code nextBlobId} takes a part of {@code lease}. */
  record Submission(
      Lease lease,
      WindowRange windows,
      byte[] content,
      Supplier<BlobId> nextBlobId,
      Consumer<SliceOutcome> onOutcome) {}

  private final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final Map<GroupId, List<Submission>> batches = new HashMap<>();

  SimulatedPublisher(SimulatedProcess process, SimulatedCluster cluster) {
    this.process = process;
    this.cluster = cluster;
  }

  void publishPart(Submission submission) {
    GroupId groupId = submission.lease().groupId();
    List<Submission> batch = batches.computeIfAbsent(groupId, _ -> new ArrayList<>());
    batch.add(submission);
    if (batch.size() == 1) {
      process.schedule(
          process.loop.drawDuration(1, 800),
          () -> {
            batches.remove(groupId);
            publishBatch(batch);
          });
    }
  }

  private void publishBatch(List<Submission> batch) {
    var content = new ByteArrayOutputStream();
    List<SliceCommit> slices = new ArrayList<>();
    for (Submission each : batch) {
      content.writeBytes(each.content());
      slices.add(
          new SliceCommit(
              each.lease(),
              each.windows(),
              ContentHash.of(each.content()),
              each.content().length,
              new InputState(ContentHash.ZERO, List.of()),
              null,
              null));
    }
    Submission first = batch.getFirst();
    cluster.stores.stageBlob(
        process,
        first.nextBlobId().get(),
        content.toByteArray(),
        blob ->
            cluster.network.callGroup(
                process,
                new CommitSharedBlob(first.lease(), blob, slices),
                outcomes ->
                    IntStream.range(0, batch.size())
                        .forEach(index -> batch.get(index).onOutcome().accept(outcomes.get(index))),
                _ -> batch.forEach(each -> each.onOutcome().accept(new SliceOutcome(null)))));
  }
}
