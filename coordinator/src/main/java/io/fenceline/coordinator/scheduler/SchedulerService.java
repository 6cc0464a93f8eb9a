package io.fenceline.coordinator.scheduler;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.gate.GateEntry;
import io.fenceline.coordinator.gate.GateMachine;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.ReplicatedGroup;
import org.jspecify.annotations.Nullable;

/** Runs the scheduler while this coordinator leads its host group. Thread-safe. */
public final class SchedulerService implements AutoCloseable {
  private final NodeContext context;
  private @Nullable SchedulerLoop loop;

  private SchedulerService(NodeContext context) {
    this.context = context;
  }

  /**
   * Starts the service. {@code hostGroup} is this coordinator's replica of {@link
   * SchedulerRequest#HOST_GROUP}.
   */
  public static SchedulerService start(
      NodeContext context, ReplicatedGroup<GateEntry, GateMachine> hostGroup) {
    var service = new SchedulerService(context);
    context
        .getRouter()
        .registerFamily(
            SchedulerRequest.class,
            (request, caller) -> service.requireLoop().handleRequest(request, caller));
    context.getMetrics().registerGauge("queued_work_millis", service::getQueuedMillis);
    hostGroup.addListener(
        new GroupListener<>() {
          @Override
          public void onLeadershipAcquired(GateMachine machine, LogTime now) {
            service.setLeader(true);
          }

          @Override
          public void onLeadershipLost() {
            service.setLeader(false);
          }
        });
    return service;
  }

  private synchronized long getQueuedMillis() {
    return loop == null ? 0 : loop.getQueuedMillis();
  }

  private synchronized void setLeader(boolean isLeader) {
    if (loop != null) {
      loop.close();
    }
    loop = isLeader ? new SchedulerLoop(context) : null;
  }

  @Override
  public void close() {
    setLeader(false);
  }

  static FencelineException createNotLeaderException() {
    return new FencelineException(
        ErrorCode.NOT_LEADER, "The scheduler runs on the leader of " + SchedulerRequest.HOST_GROUP);
  }

  private synchronized SchedulerLoop requireLoop() {
    if (loop == null) {
      throw createNotLeaderException();
    }
    if (loop.isClosed()) {
      loop = new SchedulerLoop(context);
    }
    return loop;
  }
}
