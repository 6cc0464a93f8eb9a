package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.WorkEvent.TaskChanged;
import io.fenceline.coordinator.gate.WorkEvent.TaskRemoved;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.LogTime;
import java.util.Objects;

/**
 * The state changes of a task, each with its effects on leases, history and the scheduler's view.
 *
 * <p>Invariant: a task has an attempt exactly while the lease table holds that attempt's lease.
 */
final class TaskTransitions {
  private final GateState state;

  TaskTransitions(GateState state) {
    this.state = state;
  }

  void addWaitingTask(Run run, TaskKind kind, WindowRange windows) {
    putChangedTask(state.tasks.createTask(run.spec.runId(), kind, windows));
  }

  void startAttempt(Task task, Grant grant, boolean isPublished, LogTime time) {
    Lease lease = state.leases.grantLease("task-" + task.taskId(), grant.workerId(), time);
    var attempt =
        new Task.Attempt(
            lease, grant.incarnation(), task.windows(), isPublished, time.elapsedNanos(), null);
    state.history.recordEvent(AttemptEvent.Type.GRANTED, task, attempt, 0, "", time);
    putChangedTask(task.withAttempt(attempt, task.recovery()));
  }

  /**
   * Ends the task's attempt, which stopped at {@code endNanos}, and returns the task's recovery.
   */
  Task.Recovery interruptAttempt(
      Task task, AttemptEvent.Type type, RunFailure cause, long endNanos, LogTime time) {
    Task.Attempt attempt = requireNonNull(task.attempt());
    long endWallNanos = computeEndWallNanos(attempt, endNanos, time);
    endAttempt(task, type, cause.message(), time);
    Task.Recovery previous =
        Objects.requireNonNullElse(
            task.recovery(),
            new Task.Recovery(endNanos, endWallNanos, 0, 0, 0, attempt, "", false));
    boolean isReported = type == AttemptEvent.Type.FAILED;

    var recovery =
        new Task.Recovery(
            previous.isOverdue() ? endNanos : previous.startNanos(),
            previous.isOverdue() ? endWallNanos : previous.startWallNanos(),
            previous.attemptCount() + 1,
            previous.errorCount() + (isReported && !cause.errorCode().isRetryable() ? 1 : 0),
            previous.lostLeaseCount() + (isReported || isVoluntaryMove(cause, time) ? 0 : 1),
            attempt,
            cause.message(),
            false);
    putChangedTask(task.withAttempt(null, recovery));
    return recovery;
  }

  /** Tells whether the scheduler ended a lease whose worker had not failed. */
  private static boolean isVoluntaryMove(RunFailure cause, LogTime time) {
    return (cause.message().equals(WorkProtocol.Revocation.DRAIN_REASON)
            && time.policy().exemptsDrainsFromLostLeases())
        || (cause.message().endsWith(WorkProtocol.Revocation.SHORT_SILENCE_SUFFIX)
            && time.policy().isAtLeast(FeatureLevel.RELEASE_0_7));
  }

  /** Forgets the task's errors and lost leases. A running deadline stays. */
  void resetFailureCounts(Task task) {
    if (task.recovery() != null) {
      state.tasks.putTask(task.withRecovery(task.recovery().resetFailureCounts()));
    }
  }

  /**
   * Records progress up to window {@code start}, which ends a recovery and can complete the task.
   */
  void advanceTask(Task task, long start, LogTime time) {
    endRecovery(task, AttemptEvent.Type.RECOVERED, "", time);
    if (start >= task.windows().end()) {
      endAttempt(task, AttemptEvent.Type.COMPLETED, "", time);
      deleteTask(task, true);
      for (Task copy : state.tasks.listCopies(task)) {
        String detail = "task %d finished its windows first".formatted(task.taskId());
        endAttempt(copy, AttemptEvent.Type.SUPERSEDED, detail, time);
        endRecovery(copy, AttemptEvent.Type.RECOVERED, "", time);
        deleteTask(copy, false);
      }
      return;
    }
    if (time.policy().endsRecoveryOfCopies()) {
      endRecoveryOfCopies(task, start, time);
    }
    if (task.isReleasing()) {
      endAttempt(task, AttemptEvent.Type.RELEASED, "another user needed its slot", time);
      deleteTask(task, false);
    } else {
      state.tasks.putTask(task.withStart(start).withAttempt(task.attempt(), null));
    }
  }

  /**
   * A checkpoint publishes nothing, so a running deadline stays. The task is then not released
   * either, which would discard that deadline.
   */
  void recordCheckpoint(Task task, LogTime time) {
    if (task.hasDeadline() && time.policy().resetsFailuresAtCheckpoint()) {
      resetFailureCounts(task);
    } else {
      advanceTask(task, task.windows().start(), time);
    }
  }

  /**
   * Marks the task failed, and lets it wait for a new attempt. Its counts of errors and lost leases
   * stay, so that a run that causes them still ends.
   */
  void restartOverdueTask(Task task, String reason, LogTime time) {
    endAttempt(task, AttemptEvent.Type.FAILED, reason, time);
    endRecovery(task, AttemptEvent.Type.ABANDONED, reason, time);
    putChangedTask(task.withAttempt(null, requireNonNull(task.recovery()).markOverdue()));
  }

  void dropTask(Task task, String reason, LogTime time) {
    endAttempt(task, AttemptEvent.Type.CANCELLED, reason, time);
    endRecovery(task, AttemptEvent.Type.ABANDONED, reason, time);
    deleteTask(task, false);
  }

  /**
   * The token check: returns the task that {@code lease} may write, or throws {@code
   * STALE_FENCE_TOKEN}.
   */
  Task requireLeasedTask(Lease lease, LogTime time) {
    state.leases.requireCurrent(lease, time);
    return state
        .tasks
        .findLeasedTask(lease.fenceToken())
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.STALE_FENCE_TOKEN, lease + " is not the lease of a task"));
  }

  /**
   * A lease does not age while its shard has no leader, so it can end later than its renewal
   * implies. The deadline counts that time, up to one lease duration, so that a task survives a
   * long outage.
   */
  private long computeEndWallNanos(Task.Attempt attempt, long endNanos, LogTime time) {
    long endWallNanos = time.wallNanos() - (time.elapsedNanos() - endNanos);
    Long renewalTime = state.leases.findRenewalTime(attempt.lease().fenceToken());
    long leaseNanos = time.policy().leaseNanos();
    return renewalTime == null || !time.policy().countsDeadlineFromRenewal()
        ? endWallNanos
        : Math.clamp(renewalTime + leaseNanos, endWallNanos - leaseNanos, endWallNanos);
  }

  private void endAttempt(Task task, AttemptEvent.Type type, String detail, LogTime time) {
    Task.Attempt attempt = task.attempt();
    if (attempt != null) {
      state.history.recordEvent(
          type, task, attempt, time.elapsedNanos() - attempt.grantNanos(), detail, time);
      state.leases.endLease(attempt.lease().fenceToken());
    }
  }

  private void endRecovery(Task task, AttemptEvent.Type type, String detail, LogTime time) {
    Task.Recovery recovery = task.recovery();
    if (recovery != null && task.hasDeadline()) {
      Task.Attempt attempt = Objects.requireNonNullElse(task.attempt(), recovery.lastAttempt());
      state.history.recordEvent(
          type, task, attempt, time.elapsedNanos() - recovery.startNanos(), detail, time);
    }
  }

  /** A copy has recovered once {@code task}, now at {@code start}, has passed its next window. */
  private void endRecoveryOfCopies(Task task, long start, LogTime time) {
    for (Task copy : state.tasks.listCopies(task)) {
      if (copy.recovery() != null && start > copy.windows().start()) {
        endRecovery(copy, AttemptEvent.Type.RECOVERED, "", time);
        putChangedTask(copy.withRecovery(null));
      }
    }
  }

  private void putChangedTask(Task task) {
    state.tasks.putTask(task);
    state.observer.onWorkEvent(new TaskChanged(task));
  }

  private void deleteTask(Task task, boolean isCompleted) {
    state.tasks.deleteTask(task);
    state.observer.onWorkEvent(new TaskRemoved(task.taskId(), isCompleted));
    state
        .runs
        .findRunningRun(task.runId())
        .ifPresent(run -> state.observer.onFlowChanged(run.getFlowId()));
  }
}
