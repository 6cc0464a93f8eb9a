package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.AttemptTrace;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateCommand.CommitSharedBlob;
import io.fenceline.protocol.gate.GateCommand.ConfirmWindows;
import io.fenceline.protocol.gate.GateCommand.SliceCommit;
import io.fenceline.protocol.gate.GateCommand.SliceOutcome;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.TaskTimes;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.Ack;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The commit: checks owner, token, window order, reverts and receipts, and only then publishes,
 * advances the task and completes runs. A rejected commit changes nothing but the history, except
 * that one from reverted inputs ends its run.
 */
final class CommitCommands {

  /**
   * An attempt's latest write that overlapped published windows, kept to answer its repeat. The
   * repeat of any other commit is recognized by its blobs, which saves a record for each commit.
   */
  private record OverlapWrite(
      Lease lease, WindowRange windows, List<BlobRef> blobs, CommitResult result) {}

  /** An {@link OutputPart} or a slice, without receipts. */
  private record Part(
      WindowRange windows,
      BlobRef blob,
      InputState inputs,
      ResultIndex.@Nullable Reference index,
      @Nullable DatasetReads reads) {
    static Part of(OutputPart part) {
      return new Part(
          part.windows(), part.blob().toBlobRef(), part.inputs(), part.index(), part.reads());
    }

    static Part of(SliceCommit slice, BlobRef blob) {
      return new Part(slice.windows(), blob, slice.inputs(), slice.index(), slice.reads());
    }
  }

  private static final CommitResult NO_OVERLAP = new CommitResult(List.of());

  private final GateState state;
  private final TaskTransitions transitions;
  private final RunCommands runCommands;
  private final RollUpCommands rollUpCommands;

  CommitCommands(
      GateState state,
      TaskTransitions transitions,
      RunCommands runCommands,
      RollUpCommands rollUpCommands) {
    this.state = state;
    this.transitions = transitions;
    this.runCommands = runCommands;
    this.rollUpCommands = rollUpCommands;
  }

  /** {@code isVerified} tells that the leader has checked the signatures of the receipts. */
  CommitResult commitOutput(CommitOutput commit, boolean isVerified, LogTime time) {
    List<Part> parts = commit.parts().stream().map(Part::of).toList();
    WindowRange windows = joinWindows(parts);
    List<StagedBlob> blobs = commit.listBlobs();
    if (!commit.restoresWindows() && hasEvictedWindows(commit.lease(), windows)) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Some of windows %s are evicted; compare their hashes first".formatted(windows));
    }
    Task task;
    try {
      task = requireNextWindows(commit.lease(), windows, time);
      requireUnrevertedInputs(state.runs.requireRun(task.runId()), parts, time);
      if (isVerified) {
        state.blobs.commitVerifiedBlobs(commit.lease(), blobs, time);
      } else {
        state.blobs.commitBlobs(commit.lease(), blobs, time);
      }
    } catch (FencelineException rejection) {
      return answerRepeat(commit.lease(), windows, blobs, rejection, time);
    }
    return publishParts(
        task.withTrace(commit.trace()), commit.lease(), parts, commit.times(), time);
  }

  /** Only the command that commits the blob can publish its slices, so each outcome is final. */
  List<SliceOutcome> commitSharedBlob(CommitSharedBlob commit, LogTime time) {
    requireOwnSlices(commit);
    List<BlobRef> sliceRefs = commit.listSliceRefs();
    boolean isNew = true;
    try {
      state.blobs.commitSharedBlob(commit.lease(), commit.blob(), sliceRefs, time);
    } catch (FencelineException _) {
      isNew = false;
    }
    List<SliceOutcome> outcomes = new ArrayList<>();
    for (SliceCommit slice : commit.slices()) {
      Part part = Part.of(slice, sliceRefs.get(outcomes.size()));
      CommitResult result =
          isNew ? commitSlice(slice.lease(), part, time) : findSliceResult(slice.lease(), part);
      if (result == null) {
        state.history.recordRejection(
            AttemptEvent.Type.COMMIT_REJECTED, slice.lease().fenceToken(), time);
      }
      outcomes.add(new SliceOutcome(result));
    }
    return outcomes;
  }

  private static void requireOwnSlices(CommitSharedBlob commit) {
    boolean isValid =
        commit.slices().stream()
                .allMatch(slice ->
                    slice.byteCount() > 0 && slice.lease().holder().equals(commit.lease().holder()))
            && commit.slices().stream().mapToLong(SliceCommit::byteCount).sum()
                == commit.blob().byteCount();
    if (!isValid) {
      throw new FencelineException(
          ErrorCode.INVALID_RECEIPT,
          "The slices of blob %s must be of leases of %s, and add up to byteCount=%d"
              .formatted(
                  commit.blob().blobId(), commit.lease().holder(), commit.blob().byteCount()));
    }
  }

  /** Returns null, and retires the slice, if it is rejected. */
  private @Nullable CommitResult commitSlice(Lease lease, Part part, LogTime time) {
    if (hasEvictedWindows(lease, part.windows())) {
      state.blobs.retireReference(part.blob());
      return null;
    }
    Task task;
    try {
      task = requireNextWindows(lease, part.windows(), time);
      requireUnrevertedInputs(state.runs.requireRun(task.runId()), List.of(part), time);
    } catch (FencelineException _) {
      state.blobs.retireReference(part.blob());
      return null;
    }
    return publishParts(task, lease, List.of(part), null, time);
  }

  private boolean hasEvictedWindows(Lease lease, WindowRange windows) {
    return state
        .tasks
        .findLeasedTask(lease.fenceToken())
        .map(task -> state.runs.getFlow(state.runs.requireRun(task.runId())))
        .filter(flow -> flow.evictedWindows().countWindows(windows) > 0)
        .isPresent();
  }

  /** Returns the first answer to a slice's commit, or null unless that has succeeded. */
  private @Nullable CommitResult findSliceResult(Lease lease, Part part) {
    return findOverlapResult(lease, part.windows(), List.of(part.blob()))
        .orElse(state.blobs.hasSlice(part.blob()) ? NO_OVERLAP : null);
  }

  /** Publishes parts that have passed all checks, and whose blobs are committed. */
  private CommitResult publishParts(
      Task task, Lease lease, List<Part> parts, @Nullable TaskTimes times, LogTime time) {
    WindowRange windows = joinWindows(parts);

    Run run = state.runs.requireRun(task.runId());
    long overlapCount = state.runs.getFlow(run).publishedWindows().countWindows(windows);
    if (countsPublications(run, task, time)) {
      run.computedWindowCount += windows.getWindowCount() - overlapCount;
    }
    var unverifiedWindows = new WindowSet();
    rollUpCommands.scheduleRollUp(run, windows.start(), time.policy().rollUps());
    for (Part part : parts) {
      publishPart(run, lease, part, time).forEach(unverifiedWindows::add);
    }
    var result = new CommitResult(unverifiedWindows.listRanges());
    state.counters.commitCount++;
    run.taskTimes = times == null ? run.taskTimes : times.addTimes(run.taskTimes);
    if (overlapCount > 0) {
      saveOverlapWrite(lease, windows, parts.stream().map(Part::blob).toList(), result);
    }
    if (unverifiedWindows.isEmpty()) {
      finishWindows(run, task, windows, time);
    } else {
      runCommands.completeFinishedRuns(state.runs.getFlow(run), time);
    }
    return result;
  }

  Ack confirmWindows(ConfirmWindows confirmation, LogTime time) {
    Lease lease = confirmation.lease();
    WindowRange windows = confirmation.windows();
    Task task;
    try {
      task = requireNextWindows(lease, windows, time).withTrace(confirmation.trace());
    } catch (FencelineException rejection) {
      answerRepeat(lease, windows, List.of(), rejection, time);
      return Ack.INSTANCE;
    }

    Run run = state.runs.requireRun(task.runId());
    if (run.spec.isPreview()) {
      saveOverlapWrite(lease, windows, List.of(), NO_OVERLAP);
      finishWindows(run, task, windows, time);
      return Ack.INSTANCE;
    }
    if (!state.runs.getFlow(run).publishedWindows().contains(windows)) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Windows %s of run %s cannot be confirmed: not all are published"
              .formatted(windows, task.runId()));
    }
    List<WindowRange> verifiedWindows =
        findOverlapWrite(lease, windows)
            .map(write -> write.result().overlaps())
            .orElse(List.of(windows));
    state.counters.verifiedWindowCount += WindowSet.of(verifiedWindows).countWindows(windows);
    saveOverlapWrite(lease, windows, List.of(), NO_OVERLAP);
    finishWindows(run, task, windows, time);
    return Ack.INSTANCE;
  }

  /** Checks the token, and that {@code windows} start at the task's cursor and stay inside it. */
  private Task requireNextWindows(Lease lease, WindowRange windows, LogTime time) {
    Task task = transitions.requireLeasedTask(lease, time);
    boolean isNext = windows.start() == task.windows().start();
    if (!isNext
        || windows.isEmpty()
        || !task.windows().contains(windows)
        || task.kind() == TaskKind.ROLL_UP) {
      throw new FencelineException(
          ErrorCode.OUT_OF_ORDER,
          "Windows %s are not a prefix of the unfinished windows %s of %s task %d"
              .formatted(windows, task.windows(), task.kind(), task.taskId()));
    }
    return task;
  }

  /**
   * Ends the run and throws if a part would publish a window from what a revert has dropped. A part
   * that only repeats published windows passes.
   */
  private void requireUnrevertedInputs(Run run, List<Part> parts, LogTime time) {
    for (Part part : parts) {
      RevertedGenerations.Entry reverted =
          part.reads() == null ? null : state.reverts.findRevertedInput(run.spec, part.reads());
      if (reverted == null || repeatsPublishedWindows(run, part, time)) {
        continue;
      }
      FencelineException refusal = reverted.createRefusal("windows");
      if (run.spec.mode() == RunMode.LIVE && reverted.streamsStoppedBy() != null) {
        runCommands.stopStream(run.spec.runId(), reverted.streamsStoppedBy(), time);
      } else {
        runCommands.failRun(
            run,
            new RunFailure(refusal.getErrorCode(), requireNonNull(refusal.getMessage())),
            time);
      }
      throw refusal;
    }
  }

  /** The worker has compared the hashes of evicted windows before their commit. */
  private boolean repeatsPublishedWindows(Run run, Part part, LogTime time) {
    ActiveFlow flow = state.runs.getFlow(run);
    boolean countsEvicted = time.policy().isAtLeast(FeatureLevel.RELEASE_0_7);
    return (countsEvicted ? flow.getVisibleWindows() : flow.publishedWindows())
        .contains(part.windows());
  }

  /**
   * Publishes the part's windows that have no version, restores its evicted ones, and returns those
   * that the worker must compare.
   */
  private List<WindowRange> publishPart(Run run, Lease lease, Part part, LogTime time) {
    ActiveFlow flow = state.runs.getFlow(run);
    var provenance =
        new Provenance(
            part.windows(),
            run.spec.runId(),
            part.inputs(),
            lease.holder(),
            lease.fenceToken(),
            time.wallNanos());
    List<WindowRange> gaps = flow.publishedWindows().listGaps(part.windows());
    int publicationCount = 0;
    for (WindowRange gap : gaps) {
      List<WindowRange> newRanges = flow.evictedWindows().listGaps(gap);
      for (WindowRange evicted : WindowSet.of(newRanges).listGaps(gap)) {
        publicationCount +=
            state.publications.restoreWindows(
                flow, evicted, part.windows(), part.blob(), part.index(), run.spec.owner());
      }
      for (WindowRange range : newRanges) {
        state.publications.insertPublication(
            flow, new Publication(range, part.blob(), provenance, null, part.index()));
        publicationCount++;
        state.counters.publishedWindowCount += range.getWindowCount();
      }
    }
    if (gaps.isEmpty()) {
      state.blobs.retireReference(part.blob());
    } else {
      rollUpCommands.addToBacklog(run, part.windows(), part.blob().byteCount());
      if (time.policy().countsResultBytes()) {
        state.counters.resultBytesByOwner.merge(
            run.spec.owner(), countNewBytes(part, gaps, time), Long::sum);
      }
      if ((publicationCount > 1 || !gaps.getFirst().equals(part.windows()))
          && time.policy().isAtLeast(FeatureLevel.RELEASE_0_7)
          && state.retentions.canExpire(flow.flowId(), part.windows())) {
        state.splitBlobs.addBlob(
            part.blob(),
            new SplitBlobTable.Usage(
                run.spec.owner(), countNewBytes(part, gaps, time), publicationCount));
      }
    }
    List<WindowRange> overlaps = WindowSet.of(gaps).listGaps(part.windows());
    if (overlaps.isEmpty() || !isPublishedFromEqualBlob(flow, part, time)) {
      return overlaps;
    }
    state.counters.verifiedWindowCount += WindowSet.of(overlaps).countWindows(part.windows());
    return List.of();
  }

  /** Returns the share of the part's bytes that its newly published {@code gaps} have. */
  private static long countNewBytes(Part part, List<WindowRange> gaps, LogTime time) {
    if (!time.policy().countsOnlyNewResultBytes()) {
      return part.blob().byteCount();
    }
    double newWindowCount = gaps.stream().mapToLong(WindowRange::getWindowCount).sum();
    return (long)
        Math.ceil(part.blob().byteCount() * (newWindowCount / part.windows().getWindowCount()));
  }

  private boolean isPublishedFromEqualBlob(ActiveFlow flow, Part part, LogTime time) {
    int maxCount = time.policy().gate().maxComparedPublicationCount();
    List<Publication> publications =
        state.publications.listPublications(flow.flowId(), part.windows(), maxCount + 1);
    return publications.size() <= maxCount
        && publications.stream()
            .allMatch(
                publication -> publication.blob().contentHash().equals(part.blob().contentHash()));
  }

  /** A hedged run can end before a copy has compared its windows, so they count when published. */
  private static boolean countsPublications(Run run, Task task, LogTime time) {
    return run.spec.reusesPublications()
        && task.kind() == TaskKind.RANGE
        && time.policy().countsWindowsAtPublication();
  }

  private void finishWindows(Run run, Task task, WindowRange windows, LogTime time) {
    if (!run.spec.reusesPublications()) {
      run.computedWindowCount +=
          windows.getWindowCount() - run.finishedWindows.countWindows(windows);
      run.finishedWindows.add(windows);
    } else if (!countsPublications(run, task, time)) {
      run.computedWindowCount += windows.getWindowCount();
    }
    AttemptTrace trace = requireNonNull(task.attempt()).trace();
    if (trace != null && task.kind() == TaskKind.RANGE) {
      state.observer.onWorkEvent(new WorkEvent.TaskMeasured(task.taskId(), trace.workNanos()));
    }
    transitions.advanceTask(task, windows.end(), time);
    runCommands.completeFinishedRuns(state.runs.getFlow(run), time);
  }

  /**
   * Returns the first answer if the write has already succeeded; otherwise throws {@code
   * rejection}.
   */
  private CommitResult answerRepeat(
      Lease lease,
      WindowRange windows,
      List<StagedBlob> blobs,
      FencelineException rejection,
      LogTime time) {
    Optional<CommitResult> result = findOverlapResult(lease, windows, toBlobRefs(blobs));
    if (result.isPresent()) {
      return result.get();
    }
    if (state.blobs.areCommitted(lease, blobs)) {
      return NO_OVERLAP;
    }
    state.history.recordRejection(AttemptEvent.Type.COMMIT_REJECTED, lease.fenceToken(), time);
    throw rejection;
  }

  private Optional<CommitResult> findOverlapResult(
      Lease lease, WindowRange windows, List<BlobRef> blobs) {
    return findOverlapWrite(lease, windows)
        .filter(first -> first.blobs().equals(blobs))
        .map(OverlapWrite::result);
  }

  private Optional<OverlapWrite> findOverlapWrite(Lease lease, WindowRange windows) {
    return state
        .records
        .find(GateKeys.OVERLAP_WRITES.add(lease.fenceToken()), OverlapWrite.class)
        .filter(write -> write.lease().equals(lease) && write.windows().equals(windows));
  }

  private void saveOverlapWrite(
      Lease lease, WindowRange windows, List<BlobRef> blobs, CommitResult result) {
    state.records.put(
        GateKeys.OVERLAP_WRITES.add(lease.fenceToken()),
        new OverlapWrite(lease, windows, blobs, result));
  }

  private static List<BlobRef> toBlobRefs(List<StagedBlob> blobs) {
    return blobs.stream().map(StagedBlob::toBlobRef).toList();
  }

  private static WindowRange joinWindows(List<Part> parts) {
    long start = parts.isEmpty() ? 0 : parts.getFirst().windows().start();
    long end = start;
    for (Part part : parts) {
      if (part.windows().start() != end || part.windows().isEmpty()) {
        throw new FencelineException(
            ErrorCode.OUT_OF_ORDER,
            "A part has windows %s; expected at least one window, from %d"
                .formatted(part.windows(), end));
      }
      end = part.windows().end();
    }
    return new WindowRange(start, end);
  }
}
