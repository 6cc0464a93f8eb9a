package io.fenceline.rpc.gate.session;

import io.fenceline.rpc.gate.Assignment;
import io.fenceline.rpc.gate.GateQuery.GetRun;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.TaskKind;
import io.fenceline.rpc.gate.WindowRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * A worker's standbys. One that has failed stays listed, so that it is not restarted in a loop.
 * Thread-safe.
 */
final class StandbyStreams {
  private final SessionServices services;
  private final Consumer<TaskAttempt> executor;
  private final Map<RunId, CompletableFuture<StandbyAttempt>> standbys = new ConcurrentHashMap<>();

  StandbyStreams(SessionServices services, Consumer<TaskAttempt> executor) {
    this.services = services;
    this.executor = executor;
  }

  List<RunId> listRunIds() {
    return List.copyOf(standbys.keySet());
  }

  List<RunId> listReadyRunIds() {
    return standbys.entrySet().stream()
        .filter(entry ->
            entry.getValue().state() == Future.State.SUCCESS
                && entry.getValue().resultNow().isReady())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Starts following the stream of another worker's assignment, from the run's current cursor. */
  void startStandby(Assignment primary) {
    standbys.computeIfAbsent(
        primary.run().runId(),
        runId ->
            services
                .groupClient()
                .send(new GetRun(runId, 0))
                .thenApply(status -> {
                  var windows = new WindowRange(status.cursor(), primary.windows().end());
                  var assignment =
                      new Assignment(
                          primary.lease(), TaskKind.STREAM, primary.run(), windows, false, 0, 1);
                  var standby = new StandbyAttempt(assignment, services.resultFormat());
                  executor.accept(standby);
                  return standby;
                }));
  }

  void stopStandby(RunId runId) {
    Optional.ofNullable(standbys.remove(runId))
        .ifPresent(standby -> standby.thenAccept(StandbyAttempt::stop));
  }

  /** Returns whether a standby has taken over {@code attempt}, so that it needs no executor. */
  boolean promoteStandby(TaskAttempt attempt) {
    CompletableFuture<StandbyAttempt> standby =
        standbys.remove(attempt.getAssignment().run().runId());
    if (standby == null) {
      return false;
    }
    if (standby.state() == Future.State.SUCCESS) {
      return standby.resultNow().promoteTo(attempt, Thread::startVirtualThread);
    }
    standby.thenAccept(StandbyAttempt::stop);
    return false;
  }
}
