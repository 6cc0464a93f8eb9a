package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.WindowRange;
import java.util.List;
import java.util.function.Function;

/** Places a task for each run of a {@link RunGroup} in one slot. */
record GroupPlacer(WorkerPool workers, Function<RunDemand, ShardView> shards) {
  /** A missing run is expected while its sweep is still arriving. A finished run never arrives. */
  private static final long ARRIVAL_GAP_NANOS = 100 * Times.MILLISECOND;

  private static final long MAX_WAIT_NANOS = 2 * Times.SECOND;

  /** Returns whether a worker that can run the flow would have the group's memory once idle. */
  boolean canPlace(RunDemand run, RunGroup group) {
    return workers.listWorkers().stream()
        .anyMatch(worker ->
            worker.canRun(run.spec.flow())
                && group.cost().memoryBytes()
                    <= (worker.getUsedSlotCount() == 0
                        ? worker.getFreeMemoryBytes()
                        : worker.getCapacity().memoryBytes()));
  }

  /** Places {@code windows} of {@code run}, and of each other run of its group that needs them. */
  boolean placeTasks(RunDemand run, RunGroup group, WindowRange windows, long nowNanos) {
    List<RunDemand> arrivedRuns = run.burst.listRuns(group);
    if (arrivedRuns.size() < group.runCount()
        && nowNanos - run.burst.getLastArrivalNanos() < ARRIVAL_GAP_NANOS
        && nowNanos - run.getStartNanos() < MAX_WAIT_NANOS) {
      return false;
    }
    FlowDescriptor flow = run.spec.flow();
    WorkerState worker =
        workers.chooseWorker(
            new FlowDescriptor(
                flow.flowId(),
                flow.definition(),
                flow.kernelVersion(),
                flow.inputKey(),
                group.cost()),
            run.createTask(windows));
    if (worker == null) {
      return false;
    }
    List<RunDemand> members =
        arrivedRuns.stream()
            .filter(member ->
                shards.apply(member).isReachable()
                    && member.getUnreservedWindows().contains(windows))
            .toList();
    var slot = new SharedSlot(worker, members.size());
    for (RunDemand member : members) {
      member.reserveSharedSlot(windows, slot);
      shards.apply(member).addGrant(member, member.createTask(windows), worker, nowNanos);
    }
    return true;
  }
}
