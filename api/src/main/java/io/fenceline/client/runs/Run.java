package io.fenceline.client.runs;

import io.fenceline.client.http.ErrorResponse;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run's state at one moment.
 *
 * @param snapshotId null for a live run
 * @param windowCount for an on-seal run, or a live run that has not been stopped, the windows so
 *     far
 * @param publishedWindowCount the finished windows, including those that earlier runs published
 * @param computedWindowCount the windows that this run computed itself
 * @param publishedThrough the end of the last window before the first unfinished one
 * @param lagMillis for a running live run, how long its next window is overdue
 * @param waitReason why no worker is computing a running run
 * @param stopTime when a user stopped this live run, whose state is then {@code SUCCEEDED}
 * @param stoppedBy that user; null too if release 0.3.0 or an earlier one stopped the run
 * @param error why the run failed
 * @param notes what the submission found about the inputs, such as unsealed rows
 * @param waitingFor an input flow that lacks a window which the run needs, or for an on-seal run,
 *     the input that must be sealed further
 * @param executor what evaluated its tasks; null for a live run, and until a task has published a
 *     window
 * @param onSeal whether it publishes new windows at each seal, until it is cancelled
 * @param preview whether it publishes nothing, so that each read of its results computes them
 * @param sweepId equal for the runs of one sweep; null for any other run
 * @param expireTime from when its windows can be evicted; null while it runs, and if it never
 *     expires
 */
public record Run(
    String runId,
    ContentHash flowId,
    @Nullable ContentHash snapshotId,
    Mode mode,
    State state,
    long windowCount,
    long publishedWindowCount,
    long computedWindowCount,
    String owner,
    String flowName,
    Map<String, Double> params,
    @Nullable Instant publishedThrough,
    @Nullable Long lagMillis,
    @Nullable String waitReason,
    Instant submitTime,
    @Nullable Instant finishTime,
    @Nullable Instant stopTime,
    @Nullable String stoppedBy,
    @Nullable ErrorResponse error,
    List<String> notes,
    @Nullable String waitingFor,
    List<String> sharedColumns,
    @Nullable TaskTimes taskTimes,
    @Nullable Executor executor,
    boolean onSeal,
    boolean preview,
    @Nullable ContentHash sweepId,
    @Nullable Instant expireTime,
    List<String> tags) {

  /**
   * Where a run's tasks spent their time, summed over all of them.
   *
   * @param inputMillis waiting for bars and columns, and computing masks
   * @param stagingMillis waiting for stores
   */
  public record TaskTimes(long inputMillis, long evaluationMillis, long stagingMillis) {}

  /** The order in which tasks evaluate a plan. Both give identical bytes. */
  public enum Executor {
    /** All keys, one bar after another. */
    ROWS,
    /** Long lookbacks for a few keys at a time, and the rest by rows. */
    STAGED
  }

  /** The driver that evaluates the windows. All three publish identical bytes. */
  public enum Mode {
    BATCH,
    REPLAY,
    LIVE
  }

  /**
   * A stopped live run has succeeded, and has a {@code stopTime}. A failed or cancelled run can be
   * retried.
   */
  public enum State {
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED
  }

  /** Returns this run, or throws its error if it failed or was cancelled. */
  public Run checkNotFailed() {
    checkOutcome(runId, state, error);
    return this;
  }

  /** Throws {@code RUN_FAILED} or {@code CANCELLED} if {@code state} is that. */
  public static void checkOutcome(String runId, State state, @Nullable ErrorResponse error) {
    if (state == State.CANCELLED) {
      throw new FencelineException(ErrorCode.CANCELLED, "Run %s was cancelled".formatted(runId));
    }
    if (state == State.FAILED) {
      FencelineException cause = Objects.requireNonNull(error).toException();
      throw new FencelineException(
          ErrorCode.RUN_FAILED,
          "Run %s failed with %s: %s".formatted(runId, cause.getErrorCode(), cause.getMessage()),
          cause);
    }
  }
}
