package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.protocol.gate.RunId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Keeps a standby for each live stream on a second worker, where there is spare capacity. */
final class StandbyPlanner {
  private static final long INTERVAL_NANOS = 250 * Times.MILLISECOND;

  /** A new scheduler first lets workers report their standbys, so that it can adopt them. */
  private static final long ADOPTION_NANOS = 3 * Times.SECOND;

  private final WorkerPool workers;
  private final StreamBalancer balancer;
  private long nextPlanNanos;

  StandbyPlanner(WorkerPool workers, BiConsumer<Placement, String> revoker, long nowNanos) {
    this.workers = workers;
    balancer = new StreamBalancer(workers, revoker);
    nextPlanNanos = nowNanos + ADOPTION_NANOS;
  }

  void planStandbys(long nowNanos, Predicate<RunId> isRunning, Consumer<WorkerState> onDirective) {
    if (nowNanos < nextPlanNanos) {
      return;
    }
    nextPlanNanos = nowNanos + INTERVAL_NANOS;
    Map<RunId, Placement> uncoveredStreams = new LinkedHashMap<>();
    workers.listWorkers().stream()
        .flatMap(worker -> worker.listAttempts().stream())
        .filter(Placement::isLiveStream)
        .forEach(attempt -> uncoveredStreams.put(attempt.run.spec.runId(), attempt));
    for (WorkerState worker : workers.listWorkers()) {
      worker.shedStandbys();
      for (RunId runId : worker.standbys.listPlannedRunIds()) {
        if (isRunning.test(runId) && worker.acceptsStandbys(nowNanos)) {
          uncoveredStreams.remove(runId);
        } else {
          worker.removeStandby(runId);
        }
      }
    }
    for (Placement stream : uncoveredStreams.values()) {
      workers.chooseStandbyWorker(stream, nowNanos).ifPresent(worker -> worker.addStandby(stream));
    }
    balancer.balanceStreams(nowNanos);
    for (WorkerState worker : workers.listWorkers()) {
      worker.standbys.isPlanned = true;
      if (worker.standbys.differsFromPlan()) {
        onDirective.accept(worker);
      }
    }
  }
}
