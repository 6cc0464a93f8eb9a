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

  private static final long STALL_TIMEOUT_NANOS = 10 * Times.SECOND;
  private static final long STRAGGLER_MIN_NANOS = 4 * Times.SECOND;
  private static final double STRAGGLER_RATE_RATIO = 20;

  private static final int MAX_BACKOFF_EXPONENT = 3;
  private static final long SESSION_TIMEOUT_NANOS =
      SchedulerRequest.POLL_WAIT.toNanos() + 3 * Times.SECOND;

  private final WorkerPool workers;
  private final BiConsumer<Placement, String> revoker;
  private long lastCheckNanos;

  /** A token bucket: the number of suspected workers whose leases can be revoked now. */
  private double revocationBudget;

  FailureDetector(WorkerPool workers, BiConsumer<Placement, String> revoker, long nowNanos) {
    this.workers = workers;
    this.revoker = revoker;
    lastCheckNanos = nowNanos;
  }

  void checkWorkers(long nowNanos) {
    workers.listWorkers().removeIf(worker -> isForgettable(worker, nowNanos));
    refillBudget(nowNanos);
    int suspectedCount = 0;
    int availableCount = 0;

    for (WorkerState worker : workers.listWorkers()) {
      worker.isSuspected |= isSilent(worker, nowNanos);
      suspectedCount += worker.isSuspected && !worker.listAttempts().isEmpty() ? 1 : 0;
      availableCount += worker.isAvailable() ? 1 : 0;
    }
    boolean isSuspicionCredible =
        availableCount > 0 && suspectedCount <= Math.max(2, availableCount);
    for (WorkerState worker : workers.listWorkers()) {
      revokeAttempts(worker, attempt -> findCertainFailure(attempt, nowNanos));

      if (isSuspicionCredible
          && (worker.isPresumedFailed || revocationBudget >= 1)
          && revokeAttempts(worker, attempt -> findSuspectedFailure(attempt, nowNanos))) {
        revocationBudget -= worker.isPresumedFailed ? 0 : 1;
        worker.isPresumedFailed = worker.isSuspected;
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
    return !worker.isConnected
        && worker.getUsedSlotCount() + worker.getStreamCount() == 0
        && nowNanos - worker.lastContactNanos > SESSION_TIMEOUT_NANOS;
  }

  /** An idle worker is expected only to poll; one with an attempt, to report its progress. */
  private boolean isSilent(WorkerState worker, long nowNanos) {
    long silenceNanos = nowNanos - worker.lastContactNanos;
    if (worker.listAttempts().isEmpty()) {
      return silenceNanos > SESSION_TIMEOUT_NANOS;
    }
    long oldestAttemptNanos = nowNanos - worker.listAttempts().iterator().next().startNanos;
    return Math.min(silenceNanos, oldestAttemptNanos) > getReportTimeoutNanos(worker) * 2 / 3;
  }

  private long getReportTimeoutNanos(WorkerState worker) {
    return worker.reportTiming.computeTimeoutNanos(workers.listWorkers().size());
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
        !worker.isConnected && nowNanos - worker.lastContactNanos >= RECONNECT_TIMEOUT_NANOS;
    return isDisconnected ? Optional.of("the worker's connection closed") : Optional.empty();
  }

  private Optional<String> findSuspectedFailure(Placement attempt, long nowNanos) {
    long backoffFactor = 1L << Math.min(attempt.attemptIndex, MAX_BACKOFF_EXPONENT);
    // A retry that has reported for a whole lease duration is no longer part of a revocation loop.
    boolean isEstablished = attempt.lastReportNanos - attempt.startNanos > Lease.DURATION.toNanos();
    long reportTimeoutNanos =
        isEstablished || attempt.attemptIndex == 0
            ? getReportTimeoutNanos(attempt.worker)
            : ReportTiming.MAX_TIMEOUT_NANOS * backoffFactor / 2;
    // A successor without a standby must rebuild the lookback, which can take longer than a lease.
    if (attempt.run.spec.mode() == RunMode.LIVE
        && attempt.kind == TaskKind.STREAM
        && attempt.run.standbyReportNanos < nowNanos - reportTimeoutNanos / 2) {
      reportTimeoutNanos = Lease.DURATION.toNanos();
    }
    // A worker needs longer to find a new scheduler.
    if (nowNanos - attempt.lastReportNanos
        > reportTimeoutNanos * (attempt.worker.isRegistered() ? 1 : 2)) {
      return Optional.of(
          "the worker sent no report for %d ms"
              .formatted((nowNanos - attempt.lastReportNanos) / Times.MILLISECOND));
    }
    long stallNanos = attempt.lastReportNanos - attempt.lastProgressNanos;
    if (attempt.usesSlot() && stallNanos > STALL_TIMEOUT_NANOS * backoffFactor) {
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
