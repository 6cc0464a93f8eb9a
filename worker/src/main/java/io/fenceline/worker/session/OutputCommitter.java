package io.fenceline.worker.session;

import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Urgency;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.core.trace.Trace.Timed;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.AttemptTrace;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.ConfirmWindows;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.PreviewRequest;
import io.fenceline.protocol.gate.ProvenanceBlob;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.TaskTimes;
import io.fenceline.transport.Address;
import io.fenceline.transport.Payload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commit protocol for an attempt's uncommitted parts. Their bytes are kept until the
 * commit, to verify overlaps. Only {@link #prestagePart} is thread-safe.
 */
final class OutputCommitter {
  private static final int MAX_CHECKPOINT_COUNT = 64;
  private static final long CHECKPOINT_QUOTA_FACTOR = 4;

  private final Assignment assignment;
  private final AttemptLease lease;
  private final SessionServices services;
  private final PartBuffer parts = new PartBuffer();
  private final List<CompletableFuture<Timed<StagedBlob>>> stagedParts = new ArrayList<>();

  /** By the identity of their contents. */
  private final Map<byte[], CompletableFuture<Timed<StagedBlob>>> prestagedParts =
      Collections.synchronizedMap(new IdentityHashMap<>());

  private final BlobWriter writer;
  private final LagRecorder lags;

  // The times since the previous commit.
  private long startNanos = System.nanoTime();
  private long inputNanos;
  private boolean hasStages;

  OutputCommitter(Assignment assignment, AttemptLease lease, SessionServices services) {
    this.assignment = assignment;
    this.lease = lease;
    this.services = services;
    lags =
        new LagRecorder(
            services.liveWindowLags(),
            services.lateWindows(),
            services.timeSource().getWallNanos(),
            assignment.attemptIndex() > 0);
    writer =
        BlobWriter.forLease(
            services.blobClient(),
            assignment.lease(),
            assignment.run().mode() == RunMode.LIVE ? SpacePriority.CONTINUOUS : SpacePriority.BULK,
            selectUrgency(assignment));
  }

  private static Urgency selectUrgency(Assignment assignment) {
    if (assignment.run().mode() == RunMode.LIVE) {
      return Urgency.LIVE;
    }
    // A small result must not follow the backlog of large ones because it took a few seconds to
    // compute.
    return assignment.workNanos() > RunSpec.MAX_MEDIUM_RUN_NANOS ? Urgency.LONG : Urgency.SHORT;
  }

  void addInputTime(long nanos) {
    inputNanos += nanos;
  }

  void recordStages() {
    hasStages = true;
  }

  boolean isEmpty() {
    return parts.getPartCount() == 0;
  }

  void addPart(ResultPart part) {
    parts.addPart(part);
    if (!assignment.isPublished() && !assignment.run().isPreview()) {
      // A live stream usually commits its parts at once, in a blob that it shares with others.
      boolean defersPart = assignment.run().mode() == RunMode.LIVE && !lease.isRevoked();
      if (!defersPart || !stagedParts.isEmpty() || !StreamPublisher.canShare(parts)) {
        stageParts(parts.getPartCount() - (defersPart ? 1 : 0), Thread::startVirtualThread);
      }
    }
  }

  void prestagePart(WindowRange windows, byte[] content) {
    if (hasSlices() && !assignment.isPublished() && !assignment.run().isPreview()) {
      prestagedParts.put(content, startStaging(windows, content, Thread::startVirtualThread));
    }
  }

  /** Such an attempt has no checkpoints, so its windows can order its blobs. */
  private boolean hasSlices() {
    return assignment.sliceCount() > 1;
  }

  /** Publishes or verifies all parts, and returns the index after their last window. */
  long commitParts() {
    long endWindow = parts.getWindows().end();
    boolean isLive = assignment.run().mode() == RunMode.LIVE;
    List<ResultPart> liveParts = isLive ? List.copyOf(parts.listParts()) : List.of();
    if (isLive && canShareBlob()) {
      publishSharedParts();
    }
    if (!isEmpty()) {
      commitOwnParts();
    }
    if (isLive) {
      PhaseTimes times = Trace.takeTimes();
      long commitTime = services.timeSource().getWallNanos();
      liveParts.forEach(part -> lags.recordPart(part, times, commitTime));
    }
    parts.clear();
    stagedParts.clear();
    startNanos = System.nanoTime();
    inputNanos = 0;
    return endWindow;
  }

  private boolean canShareBlob() {
    return stagedParts.isEmpty()
        && !assignment.isPublished()
        && !assignment.run().isPreview()
        && !lease.isRevoked()
        && StreamPublisher.canShare(parts);
  }

  /** Removes the parts that a shared blob has committed. Only the last of them can overlap. */
  private void publishSharedParts() {
    StreamPublisher.Outcome outcome =
        services
            .streamPublisher()
            .publishParts(assignment.lease(), writer, List.copyOf(parts.listParts()));
    if (outcome.partCount() > 0) {
      confirmOverlaps(parts.listParts().get(outcome.partCount() - 1).windows(), outcome.overlaps());
    }
    for (int index = 0; index < outcome.partCount(); index++) {
      parts.removeOldestPart();
    }
  }

  private void confirmOverlaps(WindowRange windows, List<WindowRange> overlaps) {
    if (!overlaps.isEmpty()) {
      try (var _ = Trace.enterPhase(Phase.COMMIT)) {
        overlaps.forEach(this::verifyOverlap);
        lease.callGate(new ConfirmWindows(assignment.lease(), windows, readTrace()));
      }
    }
  }

  private void commitOwnParts() {
    WindowRange windows = parts.getWindows();
    Address previewGateway = assignment.run().previewGateway();
    if (previewGateway != null) {
      try (var _ = Trace.enterPhase(Phase.STAGING)) {
        parts.listParts().forEach(part -> deliverPart(previewGateway, part));
      }
    } else {
      confirmOverlaps(windows, assignment.isPublished() ? List.of(windows) : publishParts());
    }
  }

  /**
   * All parts must be committed, because a lease commits its blobs in order. A checkpoint only
   * saves time, so one that would take much of the owner's remaining quota is left out.
   */
  void commitCheckpoint(long window, byte[] checkpoint) {
    services
        .byteQuotas()
        .commitIfWithinQuota(
            assignment,
            CHECKPOINT_QUOTA_FACTOR * checkpoint.length,
            () -> writeCheckpoint(window, checkpoint));
  }

  private void writeCheckpoint(long window, byte[] checkpoint) {
    writer.commitBlobs(
        List.of(writer.stageBlob(checkpoint)),
        blobs ->
            lease.callGate(
                new GateCommand.CommitCheckpoint(
                    assignment.lease(), window, blobs.getFirst(), MAX_CHECKPOINT_COUNT, true)));
  }

  /** Starts staging those of the first {@code partCount} parts that it has not started. */
  private void stageParts(int partCount, Executor executor) {
    for (ResultPart part : parts.listParts().subList(stagedParts.size(), partCount)) {
      CompletableFuture<Timed<StagedBlob>> prestaged = prestagedParts.remove(part.content());
      stagedParts.add(
          prestaged != null ? prestaged : startStaging(part.windows(), part.content(), executor));
    }
  }

  private CompletableFuture<Timed<StagedBlob>> startStaging(
      WindowRange windows, byte[] content, Executor executor) {
    return CompletableFuture.supplyAsync(() -> stagePart(windows, content), executor);
  }

  private Timed<StagedBlob> stagePart(WindowRange windows, byte[] content) {
    double runByteCount =
        (double) content.length
            / windows.getWindowCount()
            * assignment.run().windows().getWindowCount();
    long position = hasSlices() ? windows.start() - assignment.windows().start() : 0;
    Timed<StagedBlob> blob =
        Trace.measureCall(Phase.STAGING, () -> writer.stageBlob(content, runByteCount, position));
    lease.addProgress(blob.value().byteCount());
    return blob;
  }

  private List<WindowRange> publishParts() {
    long evaluatedNanos = System.nanoTime();
    return writer.commitBlobs(
        finishStaging(),
        blobs ->
            services
                .byteQuotas()
                .commitWithinQuota(
                    assignment,
                    () -> countNewBytes(blobs),
                    () -> sendCommit(blobs, evaluatedNanos)));
  }

  /** The gate charges each blob in proportion to its windows that are not stored yet. */
  private long countNewBytes(List<StagedBlob> blobs) {
    List<WindowRange> storedRanges =
        services
            .gateClient()
            .streamPublications(assignment.run().flow().flowId(), parts.getWindows())
            .filter(publication -> !publication.isEvicted())
            .map(Publication::windows)
            .toList();
    long byteCount = 0;
    for (int index = 0; index < blobs.size(); index++) {
      WindowRange windows = parts.listParts().get(index).windows();
      double storedCount =
          storedRanges.stream()
              .mapToLong(stored -> stored.intersect(windows).getWindowCount())
              .sum();
      byteCount +=
          (long)
              Math.ceil(
                  blobs.get(index).byteCount() * (1 - storedCount / windows.getWindowCount()));
    }
    return byteCount;
  }

  private List<StagedBlob> finishStaging() {
    try (var span = Trace.enterPhase(Phase.STAGING)) {
      stageParts(parts.getPartCount(), Runnable::run);
      List<Timed<StagedBlob>> blobs = stagedParts.stream().map(Futures::await).toList();
      span.divideBy(
          blobs.stream().map(Timed::times).reduce(PhaseTimes.EMPTY, PhaseTimes::addTimes));
      return blobs.stream().map(Timed::value).toList();
    }
  }

  private @Nullable AttemptTrace readTrace() {
    return assignment.run().isStream()
        ? null
        : new AttemptTrace(
            Trace.readTimes(), services.timeSource().getWallNanos(), Trace.readWorkNanos());
  }

  private List<WindowRange> sendCommit(List<StagedBlob> blobs, long evaluatedNanos) {
    List<OutputPart> outputParts = new ArrayList<>();
    for (ResultPart part : parts.listParts()) {
      outputParts.add(part.toOutputPart(blobs.get(outputParts.size())));
    }
    TaskTimes times =
        assignment.run().isStream()
            ? null
            : new TaskTimes(
                inputNanos,
                evaluatedNanos - startNanos - inputNanos,
                System.nanoTime() - evaluatedNanos,
                hasStages);
    try {
      var commit = new CommitOutput(assignment.lease(), outputParts, times, readTrace(), false);
      return services.commitLatencies().measureCall(() -> lease.callGate(commit)).overlaps();
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
        throw e;
      }
    }
    // No window of a running run is evicted, so the commit has no others than these.
    verifyOverlap(outputParts.getFirst().windows().span(outputParts.getLast().windows()));
    return lease
        .callGate(new CommitOutput(assignment.lease(), outputParts, times, readTrace(), true))
        .overlaps();
  }

  private void deliverPart(Address gateway, ResultPart part) {
    var delivery =
        new PreviewRequest.DeliverPreview(
            assignment.run().runId(),
            assignment.lease(),
            part.windows(),
            Payload.of(part.content()));
    delivery.callGateway(services.transport(), gateway);
    lease.addProgress(part.content().length);
  }

  private void verifyOverlap(WindowRange overlap) {
    ContentHash flowId = assignment.run().flow().flowId();
    services
        .gateClient()
        .streamPublications(flowId, overlap)
        .forEach(publication -> verifyPublication(flowId, publication));
  }

  private void verifyPublication(ContentHash flowId, Publication publication) {
    byte[] publishedBlob = null;
    for (ResultPart part : parts.listParts()) {
      WindowRange commonWindows = part.windows().intersect(publication.windows());
      if (!commonWindows.isEmpty() && publication.isEvicted()) {
        publishedBlob =
            publishedBlob == null ? services.blobClient().read(publication.blob()) : publishedBlob;
        new ResultSlice(commonWindows, part.content())
            .verifyHashes(ProvenanceBlob.decodeHashes(publishedBlob));
      } else if (!commonWindows.isEmpty() && !publication.blob().hasContent(part.content())) {
        if (publishedBlob == null) {
          publishedBlob = services.publicationReader().readResultBlob(flowId, publication);
        }
        new ResultSlice(commonWindows, part.content()).verifyWindows(publishedBlob);
      }
    }
    lease.addProgress(publication.blob().byteCount());
  }
}
