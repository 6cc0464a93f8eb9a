package io.fenceline.worker.session;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.gate.AttemptRequest;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's side of one attempt's lease: its lifetime, progress and fenced calls. Thread-safe.
 */
final class AttemptLease {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptLease.class);

  // After this time without an answer the lease has expired, and the gate has settled the task.
  static final Duration RETRY_TIMEOUT = Lease.DURATION.multipliedBy(3);

  private final Lease lease;
  private final GroupClient groupClient;
  private final CompletableFuture<@Nullable Void> revocation = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> end = new CompletableFuture<>();
  private final LongAdder workUnitCount = new LongAdder();
  private final CompletableFuture<@Nullable Void> catchUp = new CompletableFuture<>();
  private volatile LongSupplier runQueueReader = () -> 0;
  private volatile CompletableFuture<?> memoryGrant = CompletableFuture.completedFuture(true);

  AttemptLease(Lease lease, GroupClient groupClient) {
    this.lease = lease;
    this.groupClient = groupClient;
  }

  /** Sends a fenced write, and repeats it while its outcome is unknown. */
  <R> R callGate(AttemptRequest<R> request) {
    return groupClient.call(request, RETRY_TIMEOUT);
  }

  void addProgress(long unitCount) {
    workUnitCount.add(unitCount);
  }

  void setRunQueueReader(LongSupplier reader) {
    runQueueReader = reader;
  }

  void recordMemoryRequest(CompletableFuture<?> grant) {
    memoryGrant = grant;
  }

  AttemptProgress getProgress() {
    return new AttemptProgress(
        lease, workUnitCount.sum(), runQueueReader.getAsLong(), !memoryGrant.isDone());
  }

  boolean isRevoked() {
    return revocation.isDone();
  }

  void onRevoked(Runnable callback) {
    revocation.thenRun(callback);
  }

  void onEnded(Runnable callback) {
    end.thenRun(callback);
  }

  /** Runs {@code callback} once its live stream has no window due, or the attempt has ended. */
  void onCaughtUp(Runnable callback) {
    catchUp.runAfterEither(end, callback);
  }

  void markCaughtUp() {
    catchUp.complete(null);
  }

  void markRevoked() {
    if (end.complete(null)) {
      revocation.complete(null);
    }
  }

  void markCompleted() {
    end.complete(null);
  }

  /** Ends the attempt, and reports {@code cause} to the gate unless it had ended already. */
  void reportFailure(Throwable cause) {
    FencelineException failure = FencelineException.from(cause);
    if (failure.getErrorCode() == ErrorCode.STALE_FENCE_TOKEN) {
      LOGGER.info("The attempt was fenced: {}", failure.getMessage());
      markRevoked();
    } else if (end.complete(null)) {
      LOGGER
          .atWarn()
          .setCause(failure.getErrorCode() == ErrorCode.INTERNAL ? cause : null)
          .log("The attempt with {} failed: {}", lease, failure.getMessage());
      groupClient.send(
          new FailAttempt(lease, new RunFailure(failure.getErrorCode(), failure.getMessage())));
    }
  }
}
