package io.fenceline.rpc.gate.session;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.rpc.gate.Assignment;
import io.fenceline.rpc.gate.GateCommand.ConfirmCaughtUp;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.rpc.gate.WindowRange;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One attempt at a range or stream task: stages, commits and verifies its output.
 *
 * <p>The executor passes the assignment's windows to {@link #stagePart} in order, and calls {@link
 * #commitParts}. The attempt ends when its last window is committed, when it is revoked, or with
 * {@link #reportFailure}. One thread at a time may stage and commit; the other methods are
 * thread-safe.
 */
public final class TaskAttempt {
  private static final long MAX_UNCOMMITTED_BYTE_COUNT = 32 << 20;
  private static final int MAX_UNCOMMITTED_PART_COUNT = 64;
  private static final long MAX_UNCOMMITTED_NANOS = 2 * Times.SECOND;

  private final Assignment assignment;
  private final AttemptLease lease;
  private final OutputCommitter committer;
  private final AtomicBoolean isRecovering;
  private long lastCommitNanos = System.nanoTime();

  TaskAttempt(Assignment assignment, AttemptLease lease, SessionServices services) {
    this.assignment = assignment;
    this.lease = lease;
    committer = new OutputCommitter(assignment, lease, services);
    isRecovering = new AtomicBoolean(assignment.attemptIndex() > 0);
  }

  public Assignment getAssignment() {
    return assignment;
  }

  /** Stages a part computed from the run's snapshot. */
  public void stagePart(WindowRange windows, byte[] resultBlob) {
    stagePart(
        windows,
        resultBlob,
        new InputState(requireNonNull(assignment.run().snapshotId()), List.of()));
  }

  /**
   * Starts staging {@code resultBlob} in the background. Once the uncommitted parts reach 32 MiB or
   * the last commit is 2 seconds old, also commits them, which blocks.
   */
  public void stagePart(WindowRange windows, byte[] resultBlob, InputState inputs) {
    committer.addPart(windows, resultBlob, inputs);
    if (committer.getByteCount() >= MAX_UNCOMMITTED_BYTE_COUNT
        || committer.getPartCount() >= MAX_UNCOMMITTED_PART_COUNT
        || System.nanoTime() - lastCommitNanos >= MAX_UNCOMMITTED_NANOS) {
      commitParts();
    }
  }

  /**
   * Blocks until the staged parts, if any, are published or verified against the published version.
   *
   * @throws FencelineException which the caller must pass to {@link #reportFailure}
   */
  public void commitParts() {
    if (committer.getPartCount() == 0) {
      return;
    }
    long committedEnd = committer.commitParts();
    lastCommitNanos = System.nanoTime();
    isRecovering.set(false);
    if (committedEnd == assignment.windows().end()) {
      lease.markCompleted();
    }
  }

  /**
   * Tells the gate that a stream has rebuilt its state and waits for its next window, so that the
   * recovery deadline does not fail a stream with long windows. Never blocks; repeats cost nothing.
   */
  public void reportCaughtUp() {
    if (isRecovering.getAndSet(false)) {
      Thread.startVirtualThread(() -> {
        try {
          lease.callGate(new ConfirmCaughtUp(assignment.lease()));
        } catch (FencelineException e) {
          reportFailure(e);
        }
      });
    }
  }

  /**
   * Counts work done, such as bytes read and values computed. The scheduler revokes a range task
   * whose count stops for 10 seconds, or grows far more slowly than those of its run's other tasks.
   */
  public void addProgress(long workUnitCount) {
    lease.addProgress(workUnitCount);
  }

  /** Returns whether the lease is known to have ended, so that further work is wasted. */
  public boolean isRevoked() {
    return lease.isRevoked();
  }

  /** Runs {@code callback}, which must not block, once {@link #isRevoked} is true. */
  public void onRevoked(Runnable callback) {
    lease.onRevoked(callback);
  }

  /**
   * Ends the attempt without blocking. An error of the user category or a {@code HASH_MISMATCH}
   * fails the run; any other is retried. Does nothing if the attempt has ended.
   */
  public void reportFailure(Throwable cause) {
    lease.reportFailure(cause);
  }
}
