package io.fenceline.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.scheduler.Scheduler;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.protocol.gate.SchedulerRequest.Directives;
import io.fenceline.protocol.gate.SchedulerRequest.GetClusterLoad;
import io.fenceline.protocol.gate.SchedulerRequest.ListWaitReasons;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Drives the production {@link Scheduler} for one term of its host group's leader. */
final class SimulatedScheduler {
  private final SimulatedProcess process;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<NodeId, CompletableFuture<Directives>> polls = new HashMap<>();
  private final Set<NodeId> connectedWorkerIds = new HashSet<>();
  private boolean isClosed;

  SimulatedScheduler(SimulatedProcess process, Network network, int shardCount) {
    this.process = process;
    this.network = network;
    scheduler = new Scheduler(shardCount, process::getMonotonicNanos);
    IntStream.range(0, shardCount).mapToObj(GroupId::ofGateShard).forEach(this::watchShard);
  }

  CompletableFuture<?> handleRequest(SchedulerRequest<?> request, SimulatedProcess worker) {
    return switch (request) {
      case PollDirectives poll -> answerPoll(poll, worker);
      case ReportProgress report ->
          CompletableFuture.completedFuture(scheduler.recordProgress(report));
      case ListWaitReasons(var runIds) ->
          CompletableFuture.completedFuture(scheduler.listWaitReasons(runIds));
      case GetClusterLoad _ -> CompletableFuture.completedFuture(scheduler.getLoad());
    };
  }

  void detectFailures() {
    runCycle(scheduler::detectFailures);
  }

  void close() {
    isClosed = true;
  }

  private CompletableFuture<Directives> answerPoll(PollDirectives poll, SimulatedProcess worker) {
    if (connectedWorkerIds.add(worker.nodeId)) {
      worker.onCrash(() -> {
        connectedWorkerIds.remove(worker.nodeId);
        // A power loss closes no connection.
        if (process.loop.drawBoolean(0.5)) {
          process.schedule(0, () -> runCycle(() -> scheduler.recordDisconnect(worker.nodeId)));
        }
      });
    }
    var reply = new CompletableFuture<Directives>();
    polls.put(poll.workerId(), reply);
    runCycle(() -> scheduler.recordPoll(poll));
    return reply;
  }

  private void watchShard(GroupId groupId) {
    network.callGroup(
        process,
        scheduler.createWatch(groupId),
        update ->
            runCycle(() -> {
              scheduler.applyUpdate(groupId, update);
              watchShard(groupId);
            }));
  }

  private void runCycle(Runnable action) {
    if (isClosed) {
      return;
    }
    action.run();
    scheduler.deliverDirectives(
        polls::containsKey,
        (workerId, directives) -> requireNonNull(polls.remove(workerId)).complete(directives));
    for (DispatchWork dispatch : scheduler.dispatchWork()) {
      network.callGroup(
          process,
          dispatch,
          update ->
              runCycle(() ->
                  scheduler.completeDispatch(
                      dispatch.groupId(), network.drawFault() ? null : update)));
    }
  }
}
