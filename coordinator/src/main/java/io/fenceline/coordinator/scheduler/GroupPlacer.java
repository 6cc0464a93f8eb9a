package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.scheduler.ShardView.WaitingTask;
import io.fenceline.core.Times;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.TaskKind;
import io.fenceline.rpc.gate.WindowRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Places a task for each run of a {@link RunGroup} in one slot. */
record GroupPlacer(WorkerPool workers, FairQueue queue, Function<RunDemand, ShardView> shards) {
  /** A missing run is expected while its sweep is still arriving. A finished run never arrives. */
  private static final long ARRIVAL_GAP_NANOS = 100 * Times.MILLISECOND;

  private static final long MAX_ARRIVAL_WAIT_NANOS = 2 * Times.SECOND;

  /** A retry waits this long for the other shards to end the leases of its siblings. */
  private static final long MAX_RETRY_WAIT_NANOS = 100 * Times.MILLISECOND;

  /** Returns whether {@code task} may share a slot, and its group fits a worker. */
  boolean canPlace(RunDemand run, Task task) {
    return run.spec.group() != null
        && SharedSlot.canShare(task)
        && workers.slowStart.hasSuitableWorker(run.getGroupFlow());
  }

  /**
   * Places the new {@code task}, and one for each other run of the group that needs its windows.
   */
  boolean placeNewTasks(RunDemand run, Task task, long nowNanos) {
    if (queue.listGroupRuns(run).size() < run.getGroupRunCount()
        && nowNanos - run.burst.getLastArrivalNanos() < ARRIVAL_GAP_NANOS
        && nowNanos - run.getStartNanos() < MAX_ARRIVAL_WAIT_NANOS) {
      return false;
    }
    WindowRange windows = task.windows();
    return placeTasks(
        run,
        task,
        member ->
            Optional.of(windows)
                .filter(member.getUnreservedWindows()::contains)
                .map(member::createTask),
        nowNanos);
  }

  /** Places {@code retry}, and the waiting tasks of its group that end at the same window. */
  boolean placeRetries(WaitingTask retry, long nowNanos) {
    RunDemand run = retry.run();
    if (nowNanos - retry.sinceNanos() < MAX_RETRY_WAIT_NANOS
        && queue.listGroupRuns(run).stream()
            .flatMap(member -> member.listPlacements().stream())
            .anyMatch(placement -> placement.isSiblingOf(run, retry.task()))) {
      return false;
    }
    long endWindow = retry.task().windows().end();
    return placeTasks(run, retry.task(), member -> findWaitingTask(member, endWindow), nowNanos);
  }

  private Optional<Task> findWaitingTask(RunDemand run, long endWindow) {
    return shards
        .apply(run)
        .streamWaitingTasks(TaskKind.RANGE)
        .filter(waiting -> waiting.run().equals(run))
        .map(WaitingTask::task)
        .filter(task -> task.windows().end() == endWindow && SharedSlot.canShare(task))
        .findFirst();
  }

  private boolean placeTasks(
      RunDemand run, Task task, Function<RunDemand, Optional<Task>> findMemberTask, long nowNanos) {
    WorkerState worker = workers.chooseWorker(run, run.getGroupFlow(), task);
    if (worker == null) {
      return false;
    }
    Map<RunDemand, Task> tasks = new LinkedHashMap<>();
    for (RunDemand member : queue.listGroupRuns(run)) {
      if (shards.apply(member).isReachable()) {
        findMemberTask.apply(member).ifPresent(memberTask -> tasks.put(member, memberTask));
      }
    }
    var slot = new SharedSlot(run, tasks.size());
    tasks.forEach((member, memberTask) ->
        shards.apply(member).addGrant(new Placement(member, worker, memberTask, slot, nowNanos)));
    return true;
  }
}
