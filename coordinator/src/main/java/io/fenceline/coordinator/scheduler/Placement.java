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
  /** Beside each slot, a worker has this many shares for tiny tasks. */
  static final int SHARES_PER_SLOT = 8;

  /** The work of one share. */
  private static final double SHARE_NANOS = 5e6;

  private static final int MAX_TINY_SHARE_COUNT = SHARES_PER_SLOT / 2;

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

  /** What a task without a slot takes instead, or 0. */
  final int shareCount;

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
    shareCount = freeSlotCount == 1 ? computeShareCount() : 0;
    slotCount = shareCount > 0 ? 0 : Math.clamp(freeSlotCount, 1, parallelism.threadCount());
    lastReportNanos = startNanos;
  }

  /** Returns 0 unless the task is measured to be tiny, and its worker has the shares. */
  private int computeShareCount() {
    if (kind != TaskKind.RANGE || run.burst.sampleCount == 0) {
      return 0;
    }
    int count = Math.max(1, (int) Math.ceil(run.estimateTaskNanos(windows) / SHARE_NANOS));
    return count <= MAX_TINY_SHARE_COUNT && worker.hasFreeShares(count) ? count : 0;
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
