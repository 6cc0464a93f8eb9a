package io.fenceline.testing.simulation;

import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One worker process's side of the scheduling and lease protocols. */
final class SimulatedWorker {
  private static final WorkerCapacity CAPACITY = new WorkerCapacity(2, 1, Set.of(1));

  private final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final SimulatedPublisher publisher;
  private final Map<Lease, SimulatedAttempt> attempts = new LinkedHashMap<>();
  private final Set<RunId> standbyRunIds = new LinkedHashSet<>();
  private final Set<Lease> startedLeases = new HashSet<>();

  SimulatedWorker(SimulatedProcess process, SimulatedCluster cluster) {
    this.process = process;
    this.cluster = cluster;
    publisher = new SimulatedPublisher(process, cluster);
  }

  void start() {
    pollDirectives(List.of());
    process.scheduleRepeatedly(600 * Times.MILLISECOND, this::reportProgress);
    process.scheduleRepeatedly(3 * Times.SECOND, this::renewLeases);
  }

  private void pollDirectives(List<Lease> receivedLeases) {
    var poll =
        new PollDirectives(
            process.nodeId,
            process.getIncarnation(),
            0,
            CAPACITY,
            false,
            receivedLeases,
            List.copyOf(standbyRunIds),
            false,
            null);
    cluster.network.callGroup(
        process,
        poll,
        directives -> {
          directives.assignments().forEach(this::startAttempt);
          directives.stoppedStandbys().forEach(standbyRunIds::remove);
          directives.startedStandbys().forEach(primary -> standbyRunIds.add(primary.run().runId()));
          pollDirectives(directives.assignments().stream().map(Assignment::lease).toList());
        });
  }

  private void startAttempt(Assignment assignment) {
    if (startedLeases.add(assignment.lease())) {
      cluster.logChecker.observeAssignment(assignment);
      var attempt =
          new SimulatedAttempt(
              process, cluster, publisher, assignment, () -> attempts.remove(assignment.lease()));
      attempts.put(assignment.lease(), attempt);
      attempt.start();
    }
  }

  private void reportProgress() {
    if (!attempts.isEmpty() || !standbyRunIds.isEmpty()) {
      List<AttemptProgress> progress =
          attempts.values().stream().map(SimulatedAttempt::getProgress).toList();
      cluster.network.callGroup(
          process,
          new ReportProgress(process.nodeId, progress, List.copyOf(standbyRunIds), null),
          _ -> {});
    }
  }

  /**
   * An attempt that has lost its lease is not stopped: it continues as a zombie until a write
   * fails.
   */
  private void renewLeases() {
    for (GroupId groupId : attempts.keySet().stream().map(Lease::groupId).distinct().toList()) {
      List<Lease> leases =
          attempts.keySet().stream().filter(lease -> lease.groupId().equals(groupId)).toList();
      var renewal =
          new RenewLeases(groupId, process.nodeId, leases.stream().map(Lease::fenceToken).toList());
      cluster.network.callGroup(
          process,
          renewal,
          reply ->
              leases.stream()
                  .filter(lease -> reply.lostTokens().contains(lease.fenceToken()))
                  .forEach(attempts::remove));
    }
  }
}
