package io.fenceline.worker.session;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.InputState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * One attempt at a range or stream task: stages, commits and verifies its output.
 *
 * <p>The executor passes the assignment's windows to {@link #stagePart} in order, and calls {@link
 * #commitParts}. The attempt ends when its last window is committed, when it is revoked, or with
 * {@link #reportFailure}. One thread at a time may stage and commit; the other methods are
 * thread-safe.
 */
public interface TaskAttempt {
  /** Returns what to compute. For a standby, the lease is another worker's. */
  Assignment getAssignment();

  /** Stages a part computed from the run's snapshot. */
  default void stagePart(WindowRange windows, byte[] resultBlob, DatasetReads reads) {
    stagePart(
        windows,
        resultBlob,
        reads,
        new InputState(requireNonNull(getAssignment().run().snapshotId()), List.of()));
  }

  /**
   * Starts staging {@code resultBlob} in the background. The bytes stay in memory until their
   * commit, so the caller must bound them.
   */
  void stagePart(WindowRange windows, byte[] resultBlob, DatasetReads reads, InputState inputs);

  /**
   * May start staging a part that is ahead of earlier windows. Only a later {@link #stagePart} with
   * the same array makes it part of a commit. Thread-safe.
   */
  default void prestagePart(WindowRange windows, byte[] resultBlob) {}

  /**
   * Blocks until the staged parts, if any, are published or verified against the published version.
   *
   * @throws io.fenceline.core.FencelineException which the caller must pass to {@link
   *     #reportFailure}
   */
  void commitParts();

  /** Commits the staged parts, and then the flow's states after {@code window}. */
  default void commitCheckpoint(long window, byte[] checkpoint) {}

  /**
   * Tells the gate that a stream has rebuilt its state and waits for its next window, so that the
   * recovery deadline does not fail a stream with long windows. Never blocks; repeats cost nothing.
   *
   * @param nextAsOfTime that of the next window. A live stream that is past it waits for a lagging
   *     input, so its deadline still applies
   */
  void reportCaughtUp(long nextAsOfTime);

  /**
   * Tells the gate that a stream has waited for an input without failing, so its earlier lost
   * leases were not its fault. Never blocks; repeats cost nothing.
   */
  default void reportLateInput() {}

  /** Completes with the first window of its lease, once the attempt has one. */
  default CompletableFuture<Long> getLeaseStart() {
    return CompletableFuture.completedFuture(getAssignment().windows().start());
  }

  /** Blocks a standby until its promotion or the timeout, so that other streams get the CPU. */
  default void yieldToLeaseHolders(long timeoutNanos) {}

  /**
   * Counts work done, such as bytes read and values computed. The scheduler revokes a range task
   * whose count stops for 10 seconds, or grows far more slowly than those of its run's other tasks.
   */
  void addProgress(long workUnitCount);

  /** The time that the attempt's thread waits for a core then does not count as a stall. */
  default void setRunQueueReader(LongSupplier runQueueNanos) {}

  /** Until {@code grant} completes, the scheduler may copy the task to a worker with memory. */
  default void recordMemoryRequest(CompletableFuture<?> grant) {}

  /** Tells the scheduler the memory that a stream has asked its worker for. */
  default void recordStreamMemory(long byteCount) {}

  /** Returns whether the lease is known to have ended, so that further work is wasted. */
  boolean isRevoked();

  /** Counts time that the attempt spent on its inputs, for the run's report. */
  default void addInputTime(long nanos) {}

  /** Reports that the staged executor evaluates a part of the plan. */
  default void recordStages() {}

  /** Runs {@code callback}, which must not block, once {@link #isRevoked} is true. */
  void onRevoked(Runnable callback);

  /**
   * Ends the attempt without blocking. An error of the user category or a {@code HASH_MISMATCH}
   * fails the run; any other is retried. Does nothing if the attempt has ended.
   */
  void reportFailure(Throwable cause);
}
