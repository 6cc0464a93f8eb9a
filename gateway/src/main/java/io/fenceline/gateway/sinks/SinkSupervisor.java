package io.fenceline.gateway.sinks;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.Rendezvous;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.gateway.results.Subscriptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the Kafka sinks that are assigned to this gateway, and reports on them. Thread-safe. */
final class SinkSupervisor implements AutoCloseable {
  private static final Duration ASSIGNMENT_INTERVAL = Duration.ofSeconds(1);

  private final NodeContext node;
  private final SinkRegistry registry;
  private final Subscriptions subscriptions;
  private final LeaseKeeper leases;
  private final Map<StoredSink, SinkTask> tasks = new HashMap<>();
  private final PeriodicTask assignments;
  private boolean isClosed;

  SinkSupervisor(NodeContext node, SinkRegistry registry, Subscriptions subscriptions) {
    this.node = node;
    this.registry = registry;
    this.subscriptions = subscriptions;
    leases = new LeaseKeeper(node.getGroupClient());
    assignments = PeriodicTask.start("sink-assignment", ASSIGNMENT_INTERVAL, this::superviseSinks);
  }

  @Override
  public synchronized void close() {
    assignments.close();
    updateTasks(List.of());
    isClosed = true;
    leases.close();
  }

  private void superviseSinks() {
    List<StoredSink> assigned =
        registry.listSinks().stream()
            .filter(stored -> Rendezvous.isAssignedGateway(node, "sink/" + stored.sink().name()))
            .toList();
    updateTasks(assigned).forEach(SinkTask::reportProgress);
  }

  private synchronized List<SinkTask> updateTasks(List<StoredSink> sinks) {
    if (!isClosed) {
      tasks.forEach((stored, task) -> {
        if (!sinks.contains(stored)) {
          task.close();
        }
      });
      tasks.keySet().retainAll(sinks);
      sinks.forEach(stored ->
          tasks.computeIfAbsent(
              stored, _ -> new SinkTask(node, registry, leases, subscriptions, stored)));
    }
    return List.copyOf(tasks.values());
  }
}
