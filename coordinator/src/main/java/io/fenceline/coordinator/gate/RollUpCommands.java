package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateCommand.CommitRollUps;
import io.fenceline.protocol.gate.GateCommand.RollUp;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.Ack;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates the tasks that merge a stream's small publications, and then those roll-ups once more,
 * and commits their results.
 */
final class RollUpCommands {

  private final GateState state;
  private final TaskTransitions transitions;

  RollUpCommands(GateState state, TaskTransitions transitions) {
    this.state = state;
    this.transitions = transitions;
  }

  void addToBacklog(Run run, WindowRange windows, int byteCount) {
    if (run.spec.isStream()) {
      run.rollUpBacklog = addPart(run.rollUpBacklog, windows, byteCount);
    }
  }

  /**
   * Creates a task for a full backlog, which ends before {@code commitStart}. A stream's latest
   * commit is never rolled up, because its blobs identify its repeat.
   */
  void scheduleRollUp(Run run, long commitStart, LogPolicy.RollUps policy) {
    Run.RollUpBacklog backlog = run.rollUpBacklog;
    if (backlog == null
        || backlog.start() >= commitStart
        || (backlog.partCount() < policy.maxBacklogPartCount()
            && backlog.byteCount() < policy.maxBacklogByteCount())) {
      return;
    }
    run.rollUpBacklog = null;
    if (backlog.partCount() >= policy.minPartCount()
        && state.tasks.listTasks(run.spec.runId()).size() < policy.maxTaskCount()) {
      transitions.addWaitingTask(
          run, TaskKind.ROLL_UP, new WindowRange(backlog.start(), commitStart));
    }
  }

  Ack commitRollUps(CommitRollUps commit, LogTime time) {
    List<StagedBlob> blobs = commit.listBlobs();
    if (state.blobs.areCommitted(commit.lease(), blobs)) {
      return Ack.INSTANCE;
    }
    if (!state.leases.isCurrent(commit.lease(), time)) {
      state.history.recordRejection(
          AttemptEvent.Type.COMMIT_REJECTED, commit.lease().fenceToken(), time);
    }
    Task task = transitions.requireLeasedTask(commit.lease(), time);
    requireDisjointWindows(task, commit.rollUps());
    Run run = state.runs.requireRun(task.runId());
    ContentHash flowId = run.getFlowId();
    LogPolicy.RollUps policy = time.policy().rollUps();
    List<List<Publication>> originals =
        commit.rollUps().stream()
            .map(rollUp -> listOriginals(flowId, rollUp.windows(), policy))
            .toList();
    state.blobs.commitBlobs(commit.lease(), blobs, time);

    for (int index = 0; index < originals.size(); index++) {
      RollUp rollUp = commit.rollUps().get(index);
      var merged =
          new Publication(
              rollUp.windows(),
              rollUp.blob().toBlobRef(),
              null,
              rollUp.provenanceBlob().toBlobRef(),
              rollUp.index());
      state.publications.replacePublications(flowId, originals.get(index), merged);
      originals.get(index).forEach(this::retireBlobs);
      if (policy.maxRollUpCount() > 0
          && originals.get(index).stream().noneMatch(Publication::isRollUp)) {
        run.mergedBacklog = addPart(run.mergedBacklog, merged.windows(), merged.blob().byteCount());
      }
    }
    transitions.advanceTask(task, task.windows().end(), time);
    scheduleSecondRollUp(run, task.windows().end(), policy);
    return Ack.INSTANCE;
  }

  /** Waits for the run's other roll-up tasks, whose windows the new one would overlap. */
  private void scheduleSecondRollUp(Run run, long taskEnd, LogPolicy.RollUps policy) {
    Run.RollUpBacklog backlog = run.mergedBacklog;
    if (backlog == null
        || (backlog.partCount() < policy.maxRollUpCount()
            && backlog.byteCount() < policy.maxBacklogByteCount())
        || state.tasks.listTasks(run.spec.runId()).stream()
            .anyMatch(task -> task.kind() == TaskKind.ROLL_UP)) {
      return;
    }
    run.mergedBacklog = null;
    if (backlog.partCount() >= policy.minPartCount()) {
      long end = run.rollUpBacklog == null ? taskEnd : run.rollUpBacklog.start();
      transitions.addWaitingTask(run, TaskKind.ROLL_UP, new WindowRange(backlog.start(), end));
    }
  }

  private void retireBlobs(Publication original) {
    state.blobs.retireReference(original.blob());
    if (original.provenanceBlob() != null) {
      state.blobs.retireReference(original.provenanceBlob());
    }
  }

  private static Run.RollUpBacklog addPart(
      Run.@Nullable RollUpBacklog backlog, WindowRange windows, int byteCount) {
    return backlog == null
        ? new Run.RollUpBacklog(windows.start(), 1, byteCount)
        : new Run.RollUpBacklog(
            Math.min(backlog.start(), windows.start()),
            backlog.partCount() + 1,
            backlog.byteCount() + byteCount);
  }

  private static void requireDisjointWindows(Task task, List<RollUp> rollUps) {
    List<WindowRange> ranges = rollUps.stream().map(RollUp::windows).toList();
    long windowCount = ranges.stream().mapToLong(WindowRange::getWindowCount).sum();
    if (task.kind() != TaskKind.ROLL_UP
        || WindowSet.of(ranges).countWindows(task.windows()) != windowCount) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "%s task %d over %s cannot roll up %s"
              .formatted(task.kind(), task.taskId(), task.windows(), ranges));
    }
  }

  /**
   * Returns the publications that exactly cover {@code windows}, each the only user of its blob or
   * slice.
   */
  private List<Publication> listOriginals(
      ContentHash flowId, WindowRange windows, LogPolicy.RollUps policy) {
    List<Publication> originals =
        state.publications.listPublications(flowId, windows, GateQuery.MAX_PAGE_SIZE);
    long coveredWindowCount =
        originals.stream()
            .filter(original ->
                original.isMergeable() || (original.isRollUp() && policy.maxRollUpCount() > 0))
            .filter(original -> windows.contains(original.windows()))
            .mapToLong(original -> original.windows().getWindowCount())
            .sum();
    if (originals.isEmpty() || coveredWindowCount != windows.getWindowCount()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Windows %s of flow %s are not covered exactly by whole commits"
              .formatted(windows, flowId));
    }
    return originals;
  }
}
