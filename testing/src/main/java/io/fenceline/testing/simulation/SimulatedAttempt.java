package io.fenceline.testing.simulation;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateCommand.CommitRollUps;
import io.fenceline.protocol.gate.GateCommand.ConfirmWindows;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.GateCommand.RollUp;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.function.Consumer;

/** One attempt's protocol: read the manifest, compute, stage, commit, and verify overlaps. */
final class SimulatedAttempt {
  private final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final SimulatedPublisher publisher;
  private final Assignment assignment;
  private final Lease lease;
  private final Runnable onEnded;
  private long nextPartNumber;
  private long sliceCount;

  SimulatedAttempt(
      SimulatedProcess process,
      SimulatedCluster cluster,
      SimulatedPublisher publisher,
      Assignment assignment,
      Runnable onEnded) {
    this.publisher = publisher;
    this.process = process;
    this.cluster = cluster;
    this.assignment = assignment;
    this.onEnded = onEnded;
    lease = assignment.lease();
  }

  void start() {
    if (assignment.kind() == TaskKind.ROLL_UP) {
      listPublications(assignment.windows(), this::rollUp);
    } else {
      computeFrom(assignment.windows().start());
    }
  }

  AttemptProgress getProgress() {
    return new AttemptProgress(lease, nextPartNumber + sliceCount, 0, false);
  }

  private void computeFrom(long cursor) {
    long end = assignment.windows().end();
    if (cursor == end) {
      onEnded.run();
      return;
    }
    // A faulty worker skips a window, which the gate must refuse.
    long start = cursor + 1 < end && drawRareFault() ? cursor + 1 : cursor;
    int windowCount = assignment.kind() == TaskKind.STREAM ? 1 : process.loop.drawInt(1, 6);
    var windows = new WindowRange(start, Math.min(end, start + windowCount));
    readInput(
        windows,
        values ->
            process.schedule(
                process.loop.drawDuration(1, assignment.kind() == TaskKind.STREAM ? 20 : 4_000),
                () -> publishValues(windows, values)));
  }

  private void readInput(WindowRange windows, Consumer<WindowValues> onComputed) {
    long asOfTime = WindowValues.getAsOfTime(windows.end() - 1);
    var request = new ReadManifest(assignment.run().flow().inputKey(), 0, asOfTime, false, 2_000);
    callGroup(
        request,
        manifest -> {
          if (manifest.dataset().frontier() >= asOfTime) {
            onComputed.accept(WindowValues.compute(windows, manifest.segments()));
          } else {
            readInput(windows, onComputed);
          }
        });
  }

  private void publishValues(WindowRange windows, WindowValues values) {
    if (drawRareFault()) {
      failAttempt(
          new FencelineException(
              process.loop.drawElement(
                  List.of(ErrorCode.DISK_FULL, ErrorCode.INTERNAL, ErrorCode.OPERATOR_FAILED)),
              "Injected"));
    } else if (assignment.isPublished()) {
      nextPartNumber++;
      verifyValues(windows, values);
    } else if (process.loop.drawBoolean(0.4)) {
      publisher.publishPart(
          new SimulatedPublisher.Submission(
              lease,
              windows,
              values.encode(),
              () -> lease.getBlobId(nextPartNumber++),
              outcome -> {
                if (outcome.result() == null) {

                  publishAlone(windows, values);
                } else {
                  sliceCount++;
                  finishCommit(windows, values, outcome.result());
                }
              }));
    } else {
      publishAlone(windows, values);
    }
  }

  private void publishAlone(WindowRange windows, WindowValues values) {
    stageBlob(
        values,
        blob -> {
          var part = new OutputPart(windows, blob, new InputState(ContentHash.ZERO, List.of()));
          cluster.network.callGroup(
              process,
              new CommitOutput(lease, List.of(part)),
              result -> finishCommit(windows, values, result),
              failure -> {
                if (failure.getErrorCode() == ErrorCode.SEQUENCE_CONFLICT) {
                  restoreWindows(part, values);
                } else {
                  failAttempt(failure);
                }
              });
        });
  }

  private void restoreWindows(OutputPart part, WindowValues values) {
    cluster.readChecker.observeValues(assignment.run().flow().flowId(), part.windows(), values);
    callGroup(
        new CommitOutput(lease, List.of(part), null, null, true),
        result -> finishCommit(part.windows(), values, result));
  }

  private void finishCommit(WindowRange windows, WindowValues values, CommitResult result) {
    if (result.overlaps().isEmpty()) {
      computeFrom(windows.end());
    } else {
      verifyValues(windows, values);
    }
  }

  private void verifyValues(WindowRange windows, WindowValues values) {
    listPublications(
        windows,
        _ -> {
          cluster.readChecker.observeValues(assignment.run().flow().flowId(), windows, values);
          callGroup(new ConfirmWindows(lease, windows), _ -> computeFrom(windows.end()));
        });
  }

  private void rollUp(List<Publication> publications) {
    List<Publication> originals =
        publications.stream().takeWhile(Publication::isMergeable).toList();
    List<byte[]> blobs =
        originals.stream()
            .flatMap(original -> cluster.stores.findContent(original.blob()).stream())
            .toList();
    if (originals.isEmpty() || blobs.size() < originals.size()) {
      callGroup(new CommitRollUps(lease, List.of()), _ -> onEnded.run());
      return;
    }
    var windows =
        new WindowRange(
            originals.getFirst().windows().start(), originals.getLast().windows().end());
    WindowValues merged = WindowValues.decode(blobs);
    stageBlob(
        merged,
        blob ->
            stageBlob(
                merged,
                provenanceBlob ->
                    callGroup(
                        new CommitRollUps(
                            lease, List.of(new RollUp(windows, blob, provenanceBlob))),
                        _ -> onEnded.run())));
  }

  private void listPublications(WindowRange windows, Consumer<List<Publication>> onReply) {
    cluster.readChecker.listPublications(
        process, lease.groupId(), assignment.run().flow().flowId(), windows, onReply);
  }

  private void stageBlob(WindowValues values, Consumer<StagedBlob> onStaged) {
    cluster.stores.stageBlob(process, lease.getBlobId(nextPartNumber++), values.encode(), onStaged);
  }

  private <R> void callGroup(GroupRequest<R> request, Consumer<R> onReply) {
    cluster.network.callGroup(process, request, onReply, this::failAttempt);
  }

  private void failAttempt(FencelineException failure) {
    onEnded.run();
    var request =
        new FailAttempt(lease, new RunFailure(failure.getErrorCode(), failure.getMessage()));
    cluster.network.callGroup(process, request, _ -> {}, _ -> {});
  }

  private boolean drawRareFault() {
    return cluster.network.drawFault() && process.loop.drawBoolean(0.3);
  }
}
