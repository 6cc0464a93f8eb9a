package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.RunMode;
import io.fenceline.rpc.gate.SchedulerRequest;
import io.fenceline.rpc.gate.TaskKind;
import io.fenceline.rpc.lease.Lease;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Decides which leases to revoke before they expire. Fencing makes a wrong decision safe, but it
 * wastes work. So suspicion is rate-limited, backs off for each task, and is suspended while most
 * workers are silent, which indicates overload or a partition of the scheduler.
 */
final class FailureDetector {
  private static final long RECONNECT_TIMEOUT_NANOS = 100 * Times.MILLISECOND;

  /** Applies to an attempt that the reports of its worker omit, such as an undelivered one. */
  private static final long OMISSION_TIMEOUT_NANOS = 3 * Times.SECOND;

  /**
   * For this time a new scheduler, which knows no worker's gaps yet, doubles the report timeouts.
   */
  private static final long START_UP_NANOS = 5 * Times.SECOND;

  private static final long STALL_TIMEOUT_NANOS = 10 * Times.SECOND;
  private static final long STRAGGLER_MIN_NANOS = 4 * Times.SECOND;
  private static final double STRAGGLER_RATE_RATIO = 20;

  private static final int MAX_BACKOFF_EXPONENT = 3;
  private static final long SESSION_TIMEOUT_NANOS =
      SchedulerRequest.POLL_WAIT.toNanos() + 3 * Times.SECOND;

  private final WorkerPool workers;
  private final BiConsumer<Placement, String> revoker;
  private final long startNanos;
  private long lastCheckNanos;
  private long lastRegistrationNanos;

  /** A token bucket: the number of suspected workers whose leases can be revoked now. */
  private double revocationBudget = 1;

  FailureDetector(WorkerPool workers, BiConsumer<Placement, String> revoker, long nowNanos) {
    this.workers = workers;
    this.revoker = revoker;
    startNanos = nowNanos;
    lastCheckNanos = nowNanos;
    lastRegistrationNanos = nowNanos;
  }

  /** While workers are still finding a new scheduler, the missing ones do not count as silent. */
  void recordRegistration(long nowNanos) {
    lastRegistrationNanos = nowNanos;
  }

  void checkWorkers(long nowNanos) {
    workers.listWorkers().removeIf(worker -> isForgettable(worker, nowNanos));
    refillBudget(nowNanos);
    int suspectedCount = 0;
    int availableCount = 0;

    for (WorkerState worker : workers.listWorkers()) {
      if (isSilent(worker, nowNanos)) {
        worker.liveness.setSuspected(true);
      }
      suspectedCount += worker.liveness.isSuspected() && !worker.listAttempts().isEmpty() ? 1 : 0;
      availableCount += worker.isAvailable() ? 1 : 0;
    }
    boolean isSuspicionCredible =
        availableCount > 0 && suspectedCount <= Math.max(2, availableCount);
    for (WorkerState worker : workers.listWorkers()) {
      revokeAttempts(worker, attempt -> findCertainFailure(attempt, nowNanos));

      if (isSuspicionCredible
          && (worker.liveness.isPresumedFailed || revocationBudget >= 1)
          && revokeAttempts(worker, attempt -> findSuspectedFailure(attempt, nowNanos))) {
        revocationBudget -= worker.liveness.isPresumedFailed ? 0 : 1;
        worker.liveness.isPresumedFailed = worker.liveness.isSuspected();
      }
    }
  }

  private void refillBudget(long nowNanos) {
    double workersPerSecond = Math.max(1, workers.listWorkers().size() / 10.0);
    double elapsedSeconds = (double) (nowNanos - lastCheckNanos) / Times.SECOND;
    revocationBudget =
        Math.min(2 * workersPerSecond, revocationBudget + workersPerSecond * elapsedSeconds);
    lastCheckNanos = nowNanos;
  }

  private boolean revokeAttempts(
      WorkerState worker, Function<Placement, Optional<String>> findReason) {
    boolean hasRevoked = false;
    for (Placement attempt : worker.listAttempts()) {
      Optional<String> reason = attempt.isRevoking ? Optional.empty() : findReason.apply(attempt);
      if (reason.isPresent()) {
        revoker.accept(attempt, reason.get());
        hasRevoked = true;
      }
    }
    return hasRevoked;
  }

  private static boolean isForgettable(WorkerState worker, long nowNanos) {
    return !worker.liveness.isConnected()
        && worker.getUsedSlotCount() + worker.getStreamCount() == 0
        && worker.liveness.getSilenceNanos(nowNanos) > SESSION_TIMEOUT_NANOS;
  }

  /** An idle worker is expected only to poll; one with an attempt, to report its progress. */
  private boolean isSilent(WorkerState worker, long nowNanos) {
    long timeoutNanos =
        worker.listAttempts().isEmpty()
            ? SESSION_TIMEOUT_NANOS
            : computeWorkerTimeoutNanos(worker, nowNanos) * 2 / 3;
    return worker.liveness.getSilenceNanos(nowNanos) > timeoutNanos;
  }

  private long computeWorkerTimeoutNanos(WorkerState worker, long nowNanos) {
    long timeoutNanos = worker.liveness.timing.computeTimeoutNanos(workers.listWorkers().size());
    return nowNanos - startNanos < START_UP_NANOS
        ? Math.min(2 * timeoutNanos, ReportTiming.MAX_TIMEOUT_NANOS)
        : timeoutNanos;
  }

  private static Optional<String> findCertainFailure(Placement attempt, long nowNanos) {
    WorkerState worker = attempt.worker;
    if (!worker.isRegistered()) {
      return Optional.empty();
    }
    if (worker.incarnation != attempt.requireAttempt().incarnation()) {
      return Optional.of("the worker restarted");
    }
    boolean isDisconnected =
        !worker.liveness.isConnected()
            && worker.liveness.getSilenceNanos(nowNanos) >= RECONNECT_TIMEOUT_NANOS;
    return isDisconnected ? Optional.of("the worker's connection closed") : Optional.empty();
  }

  private long computeAttemptTimeoutNanos(Placement attempt, long nowNanos) {
    // A retry that has reported for a whole lease duration is no longer part of a revocation loop.
    boolean isEstablished = attempt.lastReportNanos - attempt.startNanos > Lease.DURATION.toNanos();
    long timeoutNanos =
        isEstablished || attempt.attemptIndex == 0
            ? computeWorkerTimeoutNanos(attempt.worker, nowNanos)
            : ReportTiming.MAX_TIMEOUT_NANOS * computeBackoffFactor(attempt) / 2;
    // A successor without a standby must rebuild the lookback, which can take longer than a lease.
    boolean lacksStandby =
        attempt.run.spec.mode() == RunMode.LIVE
            && attempt.kind == TaskKind.STREAM
            && attempt.run.standbyReportNanos < nowNanos - timeoutNanos / 2;
    return lacksStandby ? Lease.DURATION.toNanos() : timeoutNanos;
  }

  private static long computeBackoffFactor(Placement attempt) {
    return 1L << Math.min(attempt.attemptIndex, MAX_BACKOFF_EXPONENT);
  }

  private Optional<String> findSuspectedFailure(Placement attempt, long nowNanos) {
    long timeoutNanos = computeAttemptTimeoutNanos(attempt, nowNanos);
    long silenceNanos = attempt.worker.liveness.getSilenceNanos(nowNanos);
    if (silenceNanos > timeoutNanos
        && (attempt.worker.isRegistered() || nowNanos - lastRegistrationNanos > timeoutNanos)) {
      return Optional.of(
          "the worker sent no report for %d ms".formatted(silenceNanos / Times.MILLISECOND));
    }
    long omissionNanos = nowNanos - attempt.lastReportNanos;
    if (omissionNanos > Math.max(timeoutNanos, OMISSION_TIMEOUT_NANOS)) {
      return Optional.of(
          "the worker did not report the task for %d ms"
              .formatted(omissionNanos / Times.MILLISECOND));
    }
    long stallNanos = attempt.lastReportNanos - attempt.lastProgressNanos;
    if (attempt.usesSlot() && stallNanos > STALL_TIMEOUT_NANOS * computeBackoffFactor(attempt)) {
      return Optional.of(
          "the task made no progress for %d ms".formatted(stallNanos / Times.MILLISECOND));
    }
    return isStraggler(attempt)
        ? Optional.of("the task's progress rate is far below its peers'")
        : Optional.empty();
  }

  /**
   * Tasks that are slow on several workers wait for the same scans, so moving one gains nothing.
   */
  private static boolean isStraggler(Placement attempt) {
    return attempt.kind == TaskKind.RANGE
        && attempt.attemptIndex == 0
        && isSlow(attempt, STRAGGLER_MIN_NANOS)
        && attempt.run.listPlacements().stream()
            .noneMatch(other ->
                !other.worker.equals(attempt.worker) && isSlow(other, STRAGGLER_MIN_NANOS / 2));
  }

  private static boolean isSlow(Placement attempt, long minAgeNanos) {
    return attempt.lastReportNanos - attempt.startNanos > minAgeNanos
        && attempt.getProgressRate() * STRAGGLER_RATE_RATIO < attempt.run.getMedianProgressRate();
  }
}
