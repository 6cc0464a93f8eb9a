package io.fenceline.coordinator.gate;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.AttemptTrace;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.LogTime;
import org.jspecify.annotations.Nullable;

/**
 * Windows of a run that one worker at a time may finish, in order.
 *
 * @param windows the windows that are not finished yet
 * @param attempt null while the task waits for a worker
 * @param recovery null unless an attempt has ended since the task's last progress
 * @param isReleasing whether the attempt ends at its next commit
 */
public record Task(
    long taskId,
    RunId runId,
    TaskKind kind,
    WindowRange windows,
    @Nullable Attempt attempt,
    @Nullable Recovery recovery,
    boolean isReleasing) {
  /**
   * A lease on a task.
   *
   * @param incarnation the only process of the holder that may receive the assignment
   * @param windows the task's unfinished windows at the grant
   * @param isPublished whether all of them were published at the grant
   * @param trace that of its last commit
   */
  public record Attempt(
      Lease lease,
      long incarnation,
      WindowRange windows,
      boolean isPublished,
      long grantNanos,
      @Nullable AttemptTrace trace) {}

  /**
   * The consecutive attempts that ended without progress.
   *
   * @param startNanos the end of the first, from which the recovery deadline counts
   * @param startWallNanos the same moment as a wall time, which also runs while all replicas are
   *     down
   * @param errorCount those that reported an error other than a transient one
   * @param lostLeaseCount those that expired or were revoked
   * @param isOverdue the task was marked failed at its deadline, and no attempt has ended since
   */
  public record Recovery(
      long startNanos,
      long startWallNanos,
      int attemptCount,
      int errorCount,
      int lostLeaseCount,
      Attempt lastAttempt,
      String lastMessage,
      boolean isOverdue) {
    Recovery markOverdue() {
      return new Recovery(
          startNanos,
          startWallNanos,
          attemptCount,
          errorCount,
          lostLeaseCount,
          lastAttempt,
          lastMessage,
          true);
    }

    Recovery resetFailureCounts() {
      return new Recovery(
          startNanos, startWallNanos, attemptCount, 0, 0, lastAttempt, lastMessage, isOverdue);
    }

    long getDurationNanos(LogTime time) {
      return Math.max(time.elapsedNanos() - startNanos, time.wallNanos() - startWallNanos);
    }
  }

  /** Creates a task that is not releasing. */
  public Task(
      long taskId,
      RunId runId,
      TaskKind kind,
      WindowRange windows,
      @Nullable Attempt attempt,
      @Nullable Recovery recovery) {
    this(taskId, runId, kind, windows, attempt, recovery, false);
  }

  public int getAttemptIndex() {
    return recovery == null ? 0 : recovery.attemptCount();
  }

  /** Returns whether a recovery deadline is running. */
  boolean hasDeadline() {
    return recovery != null && !recovery.isOverdue();
  }

  Task withAttempt(@Nullable Attempt newAttempt, @Nullable Recovery newRecovery) {
    return new Task(taskId, runId, kind, windows, newAttempt, newRecovery);
  }

  Task withRecovery(@Nullable Recovery newRecovery) {
    return new Task(taskId, runId, kind, windows, attempt, newRecovery, isReleasing);
  }

  Task withTrace(@Nullable AttemptTrace trace) {
    if (trace == null || attempt == null) {
      return this;
    }
    var traced =
        new Attempt(
            attempt.lease(),
            attempt.incarnation(),
            attempt.windows(),
            attempt.isPublished(),
            attempt.grantNanos(),
            trace);
    return new Task(taskId, runId, kind, windows, traced, recovery, isReleasing);
  }

  Task markReleasing() {
    return new Task(taskId, runId, kind, windows, attempt, recovery, true);
  }

  Task withStart(long start) {
    return new Task(taskId, runId, kind, new WindowRange(start, windows.end()), attempt, recovery);
  }
}
