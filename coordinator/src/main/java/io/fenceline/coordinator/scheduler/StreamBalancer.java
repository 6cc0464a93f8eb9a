package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.RunId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Moves small live streams from the worker with the most streams to the one with the fewest.
 * Otherwise each failure would concentrate them further, until the next one delayed them all. A
 * stream's standby moves first, and gets the lease once it is ready. Not thread-safe.
 */
final class StreamBalancer {
  /** Exceeds the difference that {@link WorkerPool} creates by packing streams. */
  static final int MAX_COUNT_DIFFERENCE = 64;

  private static final int MAX_MOVE_COUNT = 32;
  private static final long MIN_HEALTHY_NANOS = 10 * Times.SECOND;

  /** Until then, the report of a ready standby can be that of the previous one. */
  private static final long MIN_MOVE_NANOS = Times.SECOND;

  private static final long MOVE_TIMEOUT_NANOS = 10 * Times.SECOND;
  private static final String REASON =
      "the worker had far more streams than another" + Revocation.SHORT_SILENCE_SUFFIX;

  private record Move(Placement stream, WorkerState target, long startNanos) {}

  private final WorkerPool workers;
  private final BiConsumer<Placement, String> revoker;
  private final Map<WorkerState, Long> healthySinceNanos = new HashMap<>();
  private final List<Move> moves = new ArrayList<>();

  StreamBalancer(WorkerPool workers, BiConsumer<Placement, String> revoker) {
    this.workers = workers;
    this.revoker = revoker;
  }

  /** One batch of moves ends, and its grants are counted, before the next one starts. */
  void balanceStreams(long nowNanos) {
    healthySinceNanos.keySet().removeIf(worker -> !isHealthy(worker, nowNanos));
    workers.listWorkers().stream()
        .filter(worker -> isHealthy(worker, nowNanos))
        .forEach(worker -> healthySinceNanos.putIfAbsent(worker, nowNanos));
    if (moves.isEmpty()) {
      startMoves(nowNanos);
    } else {
      moves.removeIf(move -> tryEndMove(move, nowNanos));
    }
  }

  private static boolean isHealthy(WorkerState worker, long nowNanos) {
    return worker.isRegistered()
        && !worker.isSpare()
        && !worker.isDraining()
        && !worker.health.isDisconnected()
        && !worker.health.isFailed(nowNanos);
  }

  private void startMoves(long nowNanos) {
    List<WorkerState> candidates =
        workers.listWorkers().stream()
            .filter(worker ->
                nowNanos - healthySinceNanos.getOrDefault(worker, nowNanos) >= MIN_HEALTHY_NANOS)
            .sorted(Comparator.comparingInt(WorkerState::getStreamCount))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    WorkerState source = candidates.getLast();
    for (WorkerState target : candidates) {
      int difference = source.getStreamCount() - target.getStreamCount();
      if (difference <= MAX_COUNT_DIFFERENCE || !moves.isEmpty()) {
        return;
      }
      if (!target.getCapacity().isHostSlow() && isLighter(target, source)) {
        startMoves(source, target, nowNanos);
      }
    }
  }

  /** A few large streams can load a worker more than many small ones. */
  private static boolean isLighter(WorkerState target, WorkerState source) {
    return target.streamLoad.getWindowNanos() < source.streamLoad.getWindowNanos();
  }

  private void startMoves(WorkerState source, WorkerState target, long nowNanos) {
    // A new process compiles its code on its first streams, whose windows are late meanwhile.
    int moveCount = Math.min(1 + target.getStreamCount() / 2, MAX_MOVE_COUNT);
    // A worker publishes the streams of one shard together.
    List<Placement> streams =
        source.listAttempts().stream()
            .filter(StreamBalancer::isMovable)
            .sorted(
                Comparator.comparingInt(stream -> getRunId(stream).getGroupId().getShardIndex()))
            .toList();
    for (Placement stream : streams) {
      if (moves.size() < moveCount && moveStandby(stream, target, nowNanos)) {
        moves.add(new Move(stream, target, nowNanos));
      }
    }
  }

  private static boolean isMovable(Placement stream) {
    return stream.isLiveStream()
        && !stream.isCatchingUp
        && stream.run.getSizedFlow().cost().hasSmallState()
        && !stream.isRevoking;
  }

  /** Returns whether {@code target} has the standby of {@code stream} afterwards. */
  private boolean moveStandby(Placement stream, WorkerState target, long nowNanos) {
    RunId runId = getRunId(stream);
    if (!target.standbys.isInPlan(runId) && WorkerPool.canRunStandby(target, stream, nowNanos)) {
      workers.listWorkers().forEach(worker -> worker.removeStandby(runId));
      target.addStandby(stream);
    }
    return target.standbys.isInPlan(runId);
  }

  private boolean tryEndMove(Move move, long nowNanos) {
    Placement stream = move.stream;
    long elapsedNanos = nowNanos - move.startNanos;
    if (elapsedNanos > MOVE_TIMEOUT_NANOS
        || stream.isRevoking
        || !stream.run.listPlacements().contains(stream)
        || !healthySinceNanos.containsKey(move.target)) {
      return true;
    }
    boolean isReady =
        elapsedNanos >= MIN_MOVE_NANOS
            && move.target.canRunStream(stream.run.getSizedFlow())
            && move.target.standbys.isReported(getRunId(stream))
            && stream.run.hasReadyStandby(nowNanos);
    if (isReady) {
      revoker.accept(stream, REASON);
    }
    return isReady;
  }

  private static RunId getRunId(Placement stream) {
    return stream.run.spec.runId();
  }
}
