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
import java.util.Objects;

/** Creates the tasks that merge a stream's small publications, and commits their results. */
final class RollUpCommands {

  private final GateState state;
  private final TaskTransitions transitions;

  RollUpCommands(GateState state, TaskTransitions transitions) {
    this.state = state;
    this.transitions = transitions;
  }

  void addToBacklog(Run run, WindowRange windows, int byteCount) {
    if (run.spec.isStream()) {
      Run.RollUpBacklog backlog =
          Objects.requireNonNullElse(
              run.rollUpBacklog, new Run.RollUpBacklog(windows.start(), 0, 0));
      run.rollUpBacklog =
          new Run.RollUpBacklog(
              backlog.start(), backlog.partCount() + 1, backlog.byteCount() + byteCount);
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
    ContentHash flowId = state.runs.requireRun(task.runId()).getFlowId();
    List<List<Publication>> originals =
        commit.rollUps().stream().map(rollUp -> listOriginals(flowId, rollUp.windows())).toList();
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
      originals.get(index).forEach(original -> state.blobs.retireReference(original.blob()));
    }
    transitions.advanceTask(task, task.windows().end(), time);
    return Ack.INSTANCE;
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
  private List<Publication> listOriginals(ContentHash flowId, WindowRange windows) {
    List<Publication> originals =
        state.publications.listPublications(flowId, windows, GateQuery.MAX_PAGE_SIZE);
    long coveredWindowCount =
        originals.stream()
            .filter(original -> original.isMergeable() && windows.contains(original.windows()))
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
