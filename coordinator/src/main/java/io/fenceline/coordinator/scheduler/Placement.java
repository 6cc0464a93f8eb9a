package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import org.jspecify.annotations.Nullable;

/** A task on a worker: a reservation while its grant is in flight, or an attempt with its lease. */
final class Placement {
  private static final double MAX_TINY_TASK_NANOS = 10e6;

  final RunDemand run;
  final WorkerState worker;
  final long taskId;
  final TaskKind kind;
  final WindowRange windows;
  final int attemptIndex;
  final SlotClass slotClass;
  final Task.@Nullable Attempt attempt;
  final long startNanos;
  final TaskSizer.Parallelism parallelism;

  /**
   * One for each thread, as far as the worker has them free. It is 0 for a task that would take the
   * last one and is measured to be tiny, since such tasks mostly wait for their grant, staging and
   * commit.
   */
  final int slotCount;

  private long lastReportNanos;
  private long workUnitCount;
  private long runQueueNanos;

  /** The time from its last progress until its last report, without the waits for a core. */
  long stallNanos;

  /** The time from its last report without a wait for memory until its last report. */
  long memoryWaitNanos;

  /** Whether it is a live stream that has not yet reached a window that is not due. */
  boolean isCatchingUp;

  boolean isRevoking;
  boolean isReleasing;
  int hedgeCount;

  /** The CPU time that it had used at its latest commit. */
  long workNanos;

  /** Whether the attempt can be older than {@code startNanos}, as after a failover. */
  boolean isAdopted;

  Placement(RunDemand run, WorkerState worker, Task task, long startNanos) {
    this.run = run;
    this.worker = worker;
    this.startNanos = startNanos;
    taskId = task.taskId();
    kind = task.kind();
    windows = task.windows();
    attemptIndex = task.getAttemptIndex();
    slotClass = run.burst.getSlotClass();
    attempt = task.attempt();
    parallelism =
        kind == TaskKind.RANGE
            ? TaskSizer.chooseParallelism(run, windows, worker.getSlotCount())
            : TaskSizer.Parallelism.NONE;
    int freeSlotCount = worker.getSlotCount() - worker.usedSlots.getCount(slotClass);
    boolean isTiny =
        kind == TaskKind.RANGE
            && run.burst.sampleCount > 0
            && run.estimateTaskNanos(windows) < MAX_TINY_TASK_NANOS;
    slotCount =
        isTiny && freeSlotCount == 1 && worker.acceptsTaskWithoutSlot()
            ? 0
            : Math.clamp(freeSlotCount, 1, parallelism.threadCount());
    lastReportNanos = startNanos;
  }

  /** Starts counting against the worker's capacity and the owner's share. */
  Placement attach() {
    addUsage(1);
    worker.addPlacement(this);
    run.addPlacement(this);
    return this;
  }

  /** Does nothing if it is detached already. */
  void detach() {
    if (run.removePlacement(this)) {
      addUsage(-1);
      worker.removePlacement(this);
    }
  }

  long getMemoryBytes() {
    return (usesSlot() ? run.spec.flow() : run.getSizedFlow()).cost().memoryBytes();
  }

  boolean isLiveStream() {
    return kind == TaskKind.STREAM && run.spec.mode() == RunMode.LIVE;
  }

  boolean usesSlot() {
    return kind != TaskKind.STREAM;
  }

  Task.Attempt requireAttempt() {
    return requireNonNull(attempt);
  }

  Assignment toAssignment() {
    Task.Attempt granted = requireAttempt();
    return createAssignment(granted.lease(), granted.windows(), granted.isPublished());
  }

  /** Returns whether this is a reservation whose output depends only on its spec and windows. */
  boolean canStartEarly() {
    return attempt == null
        && kind == TaskKind.RANGE
        && run.spec.mode() == RunMode.BATCH
        && !run.spec.flow().cost().isSequential();
  }

  Assignment toEarlyAssignment() {
    return createAssignment(
        new Lease(run.spec.runId().getGroupId(), "", worker.workerId, Lease.NO_TOKEN),
        windows,
        false);
  }

  private Assignment createAssignment(
      Lease lease, WindowRange assignedWindows, boolean isPublished) {
    return new Assignment(
        lease,
        kind,
        run.spec,
        assignedWindows,
        isPublished,
        attemptIndex,
        (long) run.burst.getCoreRankNanos(),
        parallelism.sliceCount(),
        parallelism.threadCount());
  }

  void recordProgress(AttemptProgress progress, long nowNanos) {
    stallNanos =
        progress.workUnitCount() == workUnitCount
            ? stallNanos + (nowNanos - lastReportNanos) - (progress.runQueueNanos() - runQueueNanos)
            : 0;
    // The first report of an adopted attempt has the waits of its whole life.
    stallNanos = Math.max(0, stallNanos);
    memoryWaitNanos =
        progress.isWaitingForMemory() ? memoryWaitNanos + nowNanos - lastReportNanos : 0;
    lastReportNanos = nowNanos;
    workUnitCount = progress.workUnitCount();
    runQueueNanos = progress.runQueueNanos();
  }

  private void addUsage(int count) {
    worker.addUsage(this, count);
    if (usesSlot()) {
      run.queue.addSlots(run, slotClass, count * slotCount);
    }
  }
}
