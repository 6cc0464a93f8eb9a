package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.gate.WorkEvent.RunEnded;
import io.fenceline.coordinator.gate.WorkEvent.RunStarted;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogPolicy.GateLimits;
import io.fenceline.raft.state.LogTime;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts and ends runs. Invariant: only a running run has tasks. */
final class RunCommands {
  /** The reserve above each limit of a shard is this part of it. */
  private static final int RESERVE_DIVISOR = 4;

  private final GateState state;
  private final TaskTransitions transitions;

  RunCommands(GateState state, TaskTransitions transitions) {
    this.state = state;
    this.transitions = transitions;
  }

  RunStatus submitRun(GateCommand.SubmitRun command, LogTime time) {
    RunSpec spec = command.spec();
    Optional<Run> existing = state.runs.findRun(spec.runId());
    if (existing.isPresent()) {
      requireSameSubmission(existing.get().spec, spec);
      return existing.get().toStatus();
    }
    if (!WindowRange.ALL.contains(spec.windows())) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Windows %s are outside %s".formatted(spec.windows(), WindowRange.ALL));
    }
    requireCapacity(spec, time.policy());
    state.retentions.addRun(spec, time);
    Run run = state.runs.insertRun(state.uncheckedWindows.admitRun(spec), time);
    run.requestTime = command.requestTime();
    return startRun(run, time);
  }

  RunStatus retryRun(RunId runId, LogTime time) {
    Run run = state.runs.requireRun(runId);
    if (run.state != RunState.FAILED && run.state != RunState.CANCELLED) {
      return run.toStatus();
    }
    requireCapacity(run.spec, time.policy());
    state.retentions.addRun(run.spec, time);
    state.retentions.deleteExpiry(runId, run.findExpireTime());
    run.minCursor = run.spec.retentionNanos() == null ? null : run.getCursor();
    run.isUnblocked = false;
    run.retryCount += run.spec.supervision() == null ? 0 : 1;
    state.runs.markRunning(run);
    return resumeRun(run, time);
  }

  RunStatus unblockRun(GateCommand.UnblockRun command, LogTime time) {
    Run run = state.runs.requireRun(command.runId());
    if (run.state != RunState.RUNNING
        || !run.isBlocked()
        || run.retryCount != command.retryCount()) {
      return run.toStatus();
    }
    run.isUnblocked = true;
    return resumeRun(run, time);
  }

  RunStatus failSupervisedRun(GateCommand.FailRun command, LogTime time) {
    Run run = state.runs.requireRun(command.runId());
    if (run.state == RunState.RUNNING && run.retryCount == command.retryCount()) {
      endRun(run, RunState.FAILED, command.failure(), time);
    }
    return run.toStatus();
  }

  RunStatus cancelRun(RunId runId, LogTime time) {
    Run run = state.runs.requireRun(runId);
    if (run.state == RunState.RUNNING) {
      endRun(run, RunState.CANCELLED, null, time);
    }
    return run.toStatus();
  }

  RunStatus stopStream(RunId runId, @Nullable String user, LogTime time) {
    Run run = state.runs.requireRun(runId);
    if (!run.spec.isStream()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE, "Run %s is not a stream; cancel it instead".formatted(runId));
    }
    if (run.state == RunState.RUNNING) {
      run.windows = new WindowRange(run.windows.start(), run.getCursor());
      run.stoppedBy = user;
      endRun(run, RunState.SUCCEEDED, null, time);
    }
    return run.toStatus();
  }

  void failRun(Run run, RunFailure failure, LogTime time) {
    state.counters.hashMismatchCount += failure.errorCode() == ErrorCode.HASH_MISMATCH ? 1 : 0;
    endRun(run, RunState.FAILED, failure, time);
  }

  /** Ends each run of {@code flow} that has finished its windows and is not still verifying any. */
  void completeFinishedRuns(ActiveFlow flow, LogTime time) {
    state.observer.onFlowChanged(flow.flowId());
    for (Run run : List.copyOf(flow.runs())) {
      if (run.getCursor() == run.windows.end() && !isComputing(run)) {
        endRun(run, RunState.SUCCEEDED, null, time);
      }
    }
  }

  private boolean isComputing(Run run) {
    return state.tasks.listTasks(run.spec.runId()).stream()
        .anyMatch(task -> task.kind() == TaskKind.RANGE && task.attempt() != null);
  }

  private RunStatus resumeRun(Run run, LogTime time) {
    if (time.policy().tracesRuns()) {
      run.readyTime = time.wallNanos();
    }
    return startRun(run, time);
  }

  private RunStatus startRun(Run run, LogTime time) {
    if (!run.isBlocked()) {
      state.observer.onWorkEvent(new RunStarted(run.spec));
    }
    if (!run.isBlocked() && run.spec.isStream() && run.getCursor() < run.windows.end()) {
      transitions.addWaitingTask(
          run, TaskKind.STREAM, new WindowRange(run.getCursor(), run.windows.end()));
    }
    completeFinishedRuns(state.runs.getFlow(run), time);
    return run.toStatus();
  }

  private void endRun(Run run, RunState finalState, @Nullable RunFailure failure, LogTime time) {
    for (Task task : state.tasks.listTasks(run.spec.runId())) {
      transitions.dropTask(
          task, "the run's state became " + finalState.name().toLowerCase(Locale.ROOT), time);
    }
    state.runs.markEnded(run, finalState, failure, time);
    state.retentions.endRun(run, time);
    if (finalState == RunState.SUCCEEDED) {
      state.uncheckedWindows.removeVerified(run.spec, run.windows);
    }
    state.observer.onRunEnded(run);
    if (!run.isBlocked()) {
      state.observer.onWorkEvent(new RunEnded(run.spec.runId()));
    }
    state.observer.onFlowChanged(run.getFlowId());
  }

  /** Returns whether {@code spec} could start only in the reserve. */
  boolean isFull(RunSpec spec, GateLimits limits) {
    return state.runs.getRunningCount() >= limits.maxRunningRunCount()
        || state.runs.getOpaqueByteCount() + RunTable.countOpaqueBytes(spec)
            > limits.maxOpaqueByteCount();
  }

  private void requireCapacity(RunSpec spec, LogPolicy policy) {
    GateLimits limits = policy.gate();
    long byteCount = state.runs.getOpaqueByteCount() + RunTable.countOpaqueBytes(spec);
    if (isFull(spec, limits) && !(policy.reservesRunCapacity() && fitsReserve(spec, limits))) {
      throw new FencelineException(
          ErrorCode.QUOTA_EXCEEDED,
          "Shard %s would have %d running runs with %d bytes of definitions; the limits are %d and %d"
              .formatted(
                  spec.runId().getGroupId(),
                  state.runs.getRunningCount() + 1,
                  byteCount,
                  limits.maxRunningRunCount(),
                  limits.maxOpaqueByteCount()));
    }
  }

  private boolean fitsReserve(RunSpec spec, GateLimits limits) {
    RunTable runs = state.runs;
    long byteCount = RunTable.countOpaqueBytes(spec);
    return fitsReserve(
            runs.getRunningCount() + 1,
            runs.getRunningCount(spec.owner()) + 1,
            limits.maxRunningRunCount())
        && fitsReserve(
            runs.getOpaqueByteCount() + byteCount,
            runs.getOpaqueByteCount(spec.owner()) + byteCount,
            limits.maxOpaqueByteCount());
  }

  /**
   * Above {@code limit}, an owner may use only as much as it leaves of the reserve. So one owner's
   * runs never exclude another's.
   */
  private static boolean fitsReserve(long totalUsage, long ownerUsage, long limit) {
    return totalUsage <= limit || ownerUsage <= limit + limit / RESERVE_DIVISOR - totalUsage;
  }

  /**
   * The default start of a live run is the current time, which differs between repeats. {@link
   * UncheckedWindows} can have set the first one's {@code recompute}.
   */
  private static void requireSameSubmission(RunSpec first, RunSpec repeat) {
    if (first.mode() != repeat.mode()
        || (first.recompute() != repeat.recompute()
            && (repeat.recompute() || !first.flow().checksIntegers()))
        || (first.mode() != RunMode.LIVE && !first.windows().equals(repeat.windows()))) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "The idempotency key was already used for run %s, with mode=%s, recompute=%s and windows=%s"
              .formatted(first.runId(), first.mode(), first.recompute(), first.windows()));
    }
  }
}
