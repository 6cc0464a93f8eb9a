package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.Supervision;
import io.fenceline.protocol.gate.TaskTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run and its progress. {@link RunTable} stores it. */
final class Run {
  /** The stored form of the mutable fields. */
  record Stored(
      RunId runId,
      long submitTime,
      RunState state,
      WindowRange windows,
      List<WindowRange> finishedWindows,
      long computedWindowCount,
      @Nullable Long finishTime,
      @Nullable RunFailure failure,
      @Nullable RollUpBacklog rollUpBacklog,
      @Nullable String stoppedBy,
      boolean isUnblocked,
      int retryCount,
      @Nullable TaskTimes taskTimes,
      @Nullable Long requestTime,
      @Nullable Long readyTime,
      @Nullable RollUpBacklog mergedBacklog,
      boolean isPinned,
      @Nullable Long minCursor) {}

  /**
   * The parts that a stream has committed from window {@code start} on, and no task rolls up yet.
   */
  record RollUpBacklog(long start, int partCount, long byteCount) {}

  final RunSpec spec;
  final long submitTime;
  RunState state;
  WindowRange windows;
  long computedWindowCount;
  @Nullable Long finishTime;
  @Nullable RunFailure failure;
  @Nullable RollUpBacklog rollUpBacklog;

  /** The roll-ups of its parts that no task merges again yet. */
  @Nullable RollUpBacklog mergedBacklog;

  @Nullable String stoppedBy;
  @Nullable TaskTimes taskTimes;
  boolean isUnblocked;
  int retryCount;
  boolean isPinned;

  /** Its cursor at its last retry, if it has a retention: windows before it can be evicted. */
  @Nullable Long minCursor;

  /** When its request reached a gateway. Null if the cluster submitted it, or release 0.5.0 did. */
  @Nullable Long requestTime;

  /** When it was last released or retried. */
  @Nullable Long readyTime;

  /**
   * While a run that reuses publications is running, this is its flow's set of published windows.
   */
  WindowSet finishedWindows;

  Run(RunSpec spec, long submitTime) {
    this(
        spec,
        new Stored(
            spec.runId(),
            submitTime,
            RunState.RUNNING,
            spec.windows(),
            List.of(),
            0,
            null,
            null,
            null,
            null,
            false,
            0,
            null,
            null,
            null,
            null,
            false,
            null));
  }

  Run(RunSpec spec, Stored stored) {
    this.spec = spec;
    submitTime = stored.submitTime();
    state = stored.state();
    windows = stored.windows();
    finishedWindows = WindowSet.of(stored.finishedWindows());
    computedWindowCount = stored.computedWindowCount();
    finishTime = stored.finishTime();
    failure = stored.failure();
    rollUpBacklog = stored.rollUpBacklog();
    stoppedBy = stored.stoppedBy();
    isUnblocked = stored.isUnblocked();
    retryCount = stored.retryCount();
    taskTimes = stored.taskTimes();
    requestTime = stored.requestTime();
    readyTime = stored.readyTime();
    mergedBacklog = stored.mergedBacklog();
    isPinned = stored.isPinned();
    minCursor = stored.minCursor();
  }

  /** Returns whether the run must get no task. The scheduler does not know of such a run. */
  boolean isBlocked() {
    return spec.supervision() == Supervision.HELD && !isUnblocked;
  }

  ContentHash getFlowId() {
    return spec.flow().flowId();
  }

  /** Returns the first unfinished window, so the cursor moves only over contiguous windows. */
  long getCursor() {
    long start = minCursor == null ? windows.start() : minCursor;
    return Math.min(finishedWindows.findFirstAbsent(start), windows.end());
  }

  @Nullable Long findExpireTime() {
    Long retentionNanos = spec.retentionNanos();
    return retentionNanos == null || finishTime == null || isPinned
        ? null
        : finishTime + retentionNanos;
  }

  Stored toStored() {
    boolean isShared = state == RunState.RUNNING && spec.reusesPublications();
    return new Stored(
        spec.runId(),
        submitTime,
        state,
        windows,
        isShared ? List.of() : finishedWindows.listRanges(),
        computedWindowCount,
        finishTime,
        failure,
        rollUpBacklog,
        stoppedBy,
        isUnblocked,
        retryCount,
        taskTimes,
        requestTime,
        readyTime,
        mergedBacklog,
        isPinned,
        minCursor);
  }

  RunStatus toStatus() {
    return new RunStatus(
        spec.runId(),
        spec.owner(),
        getFlowId(),
        spec.snapshotId(),
        spec.mode(),
        windows,
        state,
        getCursor(),
        getCursor()
            - windows.start()
            + (spec.isStream()
                ? 0
                : finishedWindows.countWindows(new WindowRange(getCursor(), windows.end()))),
        computedWindowCount,
        submitTime,
        finishTime,
        isStopped() ? finishTime : null,
        stoppedBy,
        failure,
        spec.metadata(),
        taskTimes,
        findExpireTime());
  }

  /** Only a stop shortens a run's windows. */
  private boolean isStopped() {
    return windows.end() < spec.windows().end();
  }
}
