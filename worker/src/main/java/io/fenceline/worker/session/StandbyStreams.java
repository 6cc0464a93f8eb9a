package io.fenceline.worker.session;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A worker's standbys. The scheduler starts a standby again once it is not listed. One that has
 * failed stays listed until a minute after its start, so that it is not restarted in a loop.
 * Thread-safe.
 */
final class StandbyStreams {
  static final long MIN_RESTART_INTERVAL_NANOS = Times.MINUTE;

  private record Standby(CompletableFuture<StandbyAttempt> attempt, long startNanos) {
    boolean hasStarted() {
      return attempt.state() == Future.State.SUCCESS;
    }

    boolean hasFailed() {
      return hasStarted() ? attempt.resultNow().isRevoked() : attempt.isCompletedExceptionally();
    }

    /** Its state and windows can then be from rows that a forced recovery has dropped. */
    boolean precedesEpochOf(Lease lease) {
      return lease.fenceToken() - attempt.resultNow().getAssignment().lease().fenceToken()
          >= Lease.MIN_EPOCH_STEP;
    }

    boolean isReady() {
      return hasStarted() && attempt.resultNow().isReady();
    }

    void stop() {
      attempt.thenAccept(StandbyAttempt::stop);
    }
  }

  private final Function<RunId, CompletableFuture<Long>> cursorReader;
  private final Consumer<TaskAttempt> executor;
  private final LongSupplier clock;
  private final Map<RunId, Standby> standbys = new ConcurrentHashMap<>();

  /** {@code clock} returns monotonic nanoseconds. */
  StandbyStreams(
      Function<RunId, CompletableFuture<Long>> cursorReader,
      Consumer<TaskAttempt> executor,
      LongSupplier clock) {
    this.cursorReader = cursorReader;
    this.executor = executor;
    this.clock = clock;
  }

  List<RunId> listRunIds() {
    return List.copyOf(standbys.keySet());
  }

  List<RunId> listReadyRunIds() {
    return standbys.entrySet().stream()
        .filter(entry -> entry.getValue().isReady())
        .map(Map.Entry::getKey)
        .toList();
  }

  void removeFailedStandbys() {
    long nowNanos = clock.getAsLong();
    standbys
        .values()
        .removeIf(standby ->
            standby.hasFailed() && nowNanos - standby.startNanos() >= MIN_RESTART_INTERVAL_NANOS);
  }

  /** Starts following the stream of another worker's assignment, from the run's current cursor. */
  void startStandby(Assignment primary) {
    standbys.computeIfAbsent(
        primary.run().runId(),
        runId ->
            new Standby(
                cursorReader.apply(runId).thenApply(cursor -> startAttempt(primary, cursor)),
                clock.getAsLong()));
  }

  private StandbyAttempt startAttempt(Assignment primary, long cursor) {
    var windows = new WindowRange(cursor, primary.windows().end());
    var assignment =
        new Assignment(primary.lease(), TaskKind.STREAM, primary.run(), windows, false, 0);
    var attempt = new StandbyAttempt(assignment);
    executor.accept(attempt);
    return attempt;
  }

  void stopStandby(RunId runId) {
    Optional.ofNullable(standbys.remove(runId)).ifPresent(Standby::stop);
  }

  /** Returns whether a standby has taken over {@code attempt}, so that it needs no executor. */
  boolean promoteStandby(TaskAttempt attempt) {
    Standby standby = standbys.remove(attempt.getAssignment().run().runId());
    if (standby == null) {
      return false;
    }
    if (standby.hasStarted() && !standby.precedesEpochOf(attempt.getAssignment().lease())) {
      return standby.attempt().resultNow().promoteTo(attempt, Thread::startVirtualThread);
    }
    standby.stop();
    return false;
  }
}
