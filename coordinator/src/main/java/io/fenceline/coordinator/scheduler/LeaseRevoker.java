package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.transport.FailureDetection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which leases to end before they expire. A brief silence moves only a stream that another
 * worker can continue at once, because a range task is hedged instead.
 */
final class LeaseRevoker {
  private static final long SILENCE_TIMEOUT_NANOS = FailureDetection.FACTOR * 2 * Times.SECOND;
  private static final long STALL_TIMEOUT_NANOS = 10 * Times.SECOND;
  private static final long OVER_BUDGET_DELAY_NANOS = 20 * Times.SECOND;
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** A worker that rebuilds many states has long pauses, and a move discards what it has built. */
  private static final long REBUILD_SILENCE_NANOS =
      FailureDetection.FACTOR * 1_500 * Times.MILLISECOND;

  /** While workers are still finding a new scheduler, the missing ones do not count as failed. */
  private static final long REGISTRATION_WAIT_NANOS = 600 * Times.MILLISECOND;

  /** How long a draining worker keeps a stream whose standby has not caught up. */
  private static final long STANDBY_WAIT_NANOS = 10 * Times.SECOND;

  private final WorkerPool workers;
  private final RepeatBudget budget;
  private final BiConsumer<Placement, String> revoker;

  LeaseRevoker(WorkerPool workers, RepeatBudget budget, BiConsumer<Placement, String> revoker) {
    this.workers = workers;
    this.budget = budget;
    this.revoker = revoker;
  }

  void revokeLeases(long nowNanos) {
    for (WorkerState worker : workers.listWorkers()) {
      for (Placement attempt : worker.listAttempts()) {
        String reason = attempt.isRevoking ? null : findReason(attempt, nowNanos);
        if (reason != null) {
          revoker.accept(attempt, reason);
        }
      }
    }
  }

  private @Nullable String findReason(Placement attempt, long nowNanos) {
    WorkerState worker = attempt.worker;
    if (worker.isRegistered() && worker.incarnation != attempt.requireAttempt().incarnation()) {
      return "the worker restarted";
    }
    if (worker.health.isLost(nowNanos)) {
      return "the worker's connection closed";
    }
    if (attempt.kind == TaskKind.STREAM && worker.isDraining() && canHandOver(attempt, nowNanos)) {
      return Revocation.DRAIN_REASON;
    }
    boolean isSilent = isSilent(attempt, nowNanos);
    if ((isSilent || gainsFromQuickMove(attempt, nowNanos))
        && workers.isSlownessCredible()
        && (worker.isRegistered()
            || nowNanos - workers.getLastRegistrationNanos() > REGISTRATION_WAIT_NANOS)) {
      return "the worker sent no report for %d ms%s"
          .formatted(
              worker.health.getSilenceNanos(nowNanos) / Times.MILLISECOND,
              isSilent ? "" : Revocation.SHORT_SILENCE_SUFFIX);
    }
    if (!isStalled(attempt)) {
      return null;
    }
    budget.recordRepeat(attempt.run.estimateTaskNanos(attempt.windows));
    return "the task made no progress for %d ms".formatted(attempt.stallNanos / Times.MILLISECOND);
  }

  /** When many tasks stall, they wait for something that their retries would need too. */
  private boolean isStalled(Placement attempt) {
    long timeoutNanos = extendForRetry(STALL_TIMEOUT_NANOS, attempt);
    // A retry has a deadline.
    return attempt.usesSlot()
        && attempt.stallNanos > timeoutNanos
        && (budget.allowsRepeat()
            || attempt.attemptIndex > 0
            || attempt.stallNanos > timeoutNanos + OVER_BUDGET_DELAY_NANOS);
  }

  private static boolean isSilent(Placement attempt, long nowNanos) {
    long delayNanos = attempt.worker.health.getDelayNanos(nowNanos);
    // A range task has a hedge meanwhile. Its worker may be silent for as long as it had worked.
    long workedNanos =
        attempt.kind == TaskKind.RANGE ? nowNanos - delayNanos - attempt.startNanos : 0;
    return delayNanos > Math.max(workedNanos, extendForRetry(SILENCE_TIMEOUT_NANOS, attempt));
  }

  private boolean gainsFromQuickMove(Placement attempt, long nowNanos) {
    return attempt.isLiveStream()
        && attempt.worker.health.isFailed(nowNanos)
        && canMoveQuickly(attempt, nowNanos);
  }

  /**
   * A worker that follows the inputs builds a small state about as fast as an idle standby does.
   */
  private boolean canMoveQuickly(Placement stream, long nowNanos) {
    FlowDescriptor flow = stream.run.getSizedFlow();
    if (flow.cost().hasSmallState()
        && stream.isCatchingUp
        && stream.worker.health.getDelayNanos(nowNanos) < REBUILD_SILENCE_NANOS) {
      return false;
    }
    return stream.run.hasReadyStandby(nowNanos)
        || (flow.cost().hasSmallState()
            && countRetries(stream) < MAX_BACKOFF_EXPONENT
            && workers.listWorkers().stream()
                .anyMatch(other -> other.canRunStream(flow) && other.hasStreamOn(flow)));
  }

  /** The task itself can be the cause, such as of long garbage collections. */
  private static long extendForRetry(long timeoutNanos, Placement attempt) {
    return timeoutNanos << Math.min(countRetries(attempt), MAX_BACKOFF_EXPONENT);
  }

  /** A live stream that has caught up keeps its attempt for days, but is no longer a retry. */
  private static int countRetries(Placement attempt) {
    return attempt.isLiveStream() && !attempt.isCatchingUp ? 0 : attempt.attemptIndex;
  }

  private boolean canHandOver(Placement stream, long nowNanos) {
    return (stream.run.hasReadyStandby(nowNanos)
            || stream.worker.getDrainNanos(nowNanos) > STANDBY_WAIT_NANOS)
        && workers.listWorkers().stream()
            .anyMatch(other -> other.canRunStream(stream.run.getSizedFlow()));
  }
}
