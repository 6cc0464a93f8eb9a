package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Starts attempts and recovers from those that end without completing.
 *
 * <p>Invariant: the first entry logged after a task's recovery deadline marks it failed, unless it
 * has made progress. That fails a run without states. Any other run, and a stream, gets a new
 * attempt.
 */
final class AttemptCommands {

  private final GateState state;
  private final TaskTransitions transitions;
  private final RunCommands runCommands;

  AttemptCommands(GateState state, TaskTransitions transitions, RunCommands runCommands) {
    this.state = state;
    this.transitions = transitions;
    this.runCommands = runCommands;
  }

  /** Ignores a grant that is no longer valid, which makes it idempotent. */
  void grantTask(Grant grant, LogTime time) {
    Run run = state.runs.findRunningRun(grant.runId()).orElse(null);
    if (run == null || run.isBlocked()) {
      return;
    }
    ActiveFlow flow = state.runs.getFlow(run);
    state.observer.onFlowChanged(flow.flowId());
    if (grant.isHedge()) {
      state
          .tasks
          .findTask(grant.runId(), grant.taskId())
          .filter(task -> canHedge(task, grant.workerId()))
          .map(task -> state.tasks.createTask(grant.runId(), TaskKind.RANGE, task.windows()))
          .ifPresent(copy -> startAttempt(run, copy, grant, time));
    } else if (grant.taskId() != Grant.NEW_TASK) {
      state
          .tasks
          .findTask(grant.runId(), grant.taskId())
          .filter(task -> task.attempt() == null)
          .ifPresent(task -> startAttempt(run, task, grant, time));
    } else if (!run.spec.isStream()
        && !grant.windows().isEmpty()
        && run.windows.contains(grant.windows())
        && flow.findClaimedWindows(run, state.tasks).countWindows(grant.windows()) == 0) {
      startAttempt(
          run, state.tasks.createTask(grant.runId(), TaskKind.RANGE, grant.windows()), grant, time);
    }
  }

  void revokeLease(Revocation revocation, LogTime time) {
    var cause = new RunFailure(ErrorCode.RUN_FAILED, revocation.reason());
    state
        .tasks
        .findLeasedTask(revocation.fenceToken())
        .ifPresent(
            task -> retryTask(task, AttemptEvent.Type.REVOKED, cause, time.elapsedNanos(), time));
  }

  void requestRelease(long fenceToken) {
    state
        .tasks
        .findLeasedTask(fenceToken)
        .filter(task -> task.kind() == TaskKind.RANGE)
        .ifPresent(task -> state.tasks.putTask(task.markReleasing()));
  }

  Ack failAttempt(FailAttempt command, LogTime time) {
    Task task = transitions.requireLeasedTask(command.lease(), time);
    retryTask(task, AttemptEvent.Type.FAILED, command.failure(), time.elapsedNanos(), time);
    return Ack.INSTANCE;
  }

  Ack confirmCaughtUp(Lease lease, boolean isInputLate, LogTime time) {
    Task task = transitions.requireLeasedTask(lease, time);
    if (isInputLate) {
      transitions.resetFailureCounts(task);
    } else if (task.kind() == TaskKind.STREAM) {
      transitions.advanceTask(task, task.windows().start(), time);
    }
    return Ack.INSTANCE;
  }

  boolean hasOverdueTask(LogTime time) {
    return state.leases.hasExpiredLease(time) || findTaskPastDeadline(time).isPresent();
  }

  /** Returns whether a lease or a recovery deadline depends on the logged clock. */
  boolean hasRunningTimeout() {
    return !state.leases.isEmpty() || state.tasks.findOldestRecoveringTask().isPresent();
  }

  /** Expires leases and enforces deadlines. Runs before the command of every entry. */
  void settleOverdueTasks(LogTime time) {
    state.leases.expireLeases(
        time,
        (lease, expiryNanos) -> {
          var cause = new RunFailure(ErrorCode.RUN_FAILED, "the lease expired");
          // The lease of an eviction has no task.
          state
              .tasks
              .findLeasedTask(lease.fenceToken())
              .ifPresent(
                  task -> retryTask(task, AttemptEvent.Type.EXPIRED, cause, expiryNanos, time));
        });
    for (var task = findTaskPastDeadline(time);
        task.isPresent();
        task = findTaskPastDeadline(time)) {
      String problem =
          "were not published within %d s of an interruption"
              .formatted(time.policy().recovery().timeoutNanos() / Times.SECOND);
      RunFailure failure = describeFailure(ErrorCode.TASK_DEADLINE_EXCEEDED, task.get(), problem);
      if (restartsAtDeadline(task.get(), time)) {
        transitions.restartOverdueTask(task.get(), failure.message(), time);
      } else {
        failTask(task.get(), failure, time);
      }
    }
  }

  /** A task with states can need any time to compute them up to its next window. */
  private boolean restartsAtDeadline(Task task, LogTime time) {
    return switch (task.kind()) {
      case STREAM -> time.policy().restartsStreamsAtDeadline();
      case RANGE ->
          time.policy().restartsStatefulTasksAtDeadline()
              && state.runs.requireRun(task.runId()).spec.flow().cost().isSequential();
      case ROLL_UP -> false;
    };
  }

  /** A worker gets at most one copy, so that a repeated grant has no effect. */
  private boolean canHedge(Task task, NodeId workerId) {
    List<Task> copies = state.tasks.listCopies(task);
    return task.kind() == TaskKind.RANGE
        && task.attempt() != null
        && copies.size() + 1 < Grant.MAX_COPY_COUNT
        && copies.stream()
            .map(Task::attempt)
            .noneMatch(attempt -> attempt != null && attempt.lease().holder().equals(workerId));
  }

  /** Skips the windows that other runs have published since the task was created. */
  private void startAttempt(Run run, Task task, Grant grant, LogTime time) {
    ActiveFlow flow = state.runs.getFlow(run);
    long start = task.windows().start();
    start = task.kind() == TaskKind.ROLL_UP ? start : run.finishedWindows.findFirstAbsent(start);
    if (start >= task.windows().end()) {
      state.tasks.putTask(task);
      transitions.advanceTask(task, start, time);
      runCommands.completeFinishedRuns(flow, time);
    } else {
      Task remainder = task.withStart(start);
      transitions.startAttempt(
          remainder, grant, flow.publishedWindows().contains(remainder.windows()), time);
    }
  }

  private void retryTask(
      Task leasedTask, AttemptEvent.Type type, RunFailure cause, long endNanos, LogTime time) {
    Task.Recovery recovery = transitions.interruptAttempt(leasedTask, type, cause, endNanos, time);
    Task task = leasedTask.withAttempt(null, recovery);
    if (cause.isPermanent()) {
      failTask(task, cause, time);
    } else if (recovery.errorCount() >= time.policy().recovery().maxErrorCount()
        || recovery.lostLeaseCount() >= time.policy().recovery().maxLostLeaseCount()) {
      String problem = "failed in %d consecutive attempts".formatted(recovery.attemptCount());
      failTask(task, describeFailure(cause.errorCode(), task, problem), time);
    }
  }

  /** A failed roll-up leaves its publications as they are, so its stream continues. */
  private void failTask(Task task, RunFailure failure, LogTime time) {
    if (task.kind() == TaskKind.ROLL_UP) {
      transitions.dropTask(task, failure.message(), time);
    } else {
      runCommands.failRun(state.runs.requireRun(task.runId()), failure, time);
    }
  }

  private Optional<Task> findTaskPastDeadline(LogTime time) {
    Predicate<Task> isPastDeadline =
        task ->
            requireNonNull(task.recovery()).getDurationNanos(time)
                >= time.policy().recovery().timeoutNanos();
    Optional<Task> oldest = state.tasks.findOldestRecoveringTask().filter(isPastDeadline);
    return oldest.isEmpty() && time.policy().countsDeadlineFromRenewal()
        ? state.tasks.findOldestRecoveringTaskByWallTime().filter(isPastDeadline)
        : oldest;
  }

  private static RunFailure describeFailure(ErrorCode errorCode, Task task, String problem) {
    Task.Recovery recovery = requireNonNull(task.recovery());
    return new RunFailure(
        errorCode,
        "Windows %s %s. Last cause, on %s: %s"
            .formatted(
                task.windows(),
                problem,
                recovery.lastAttempt().lease().holder(),
                recovery.lastMessage()));
  }
}
