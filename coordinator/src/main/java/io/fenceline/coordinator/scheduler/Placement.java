package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.TaskTimes;
import org.jspecify.annotations.Nullable;

/** A task on a worker: a reservation while its grant is in flight, or an attempt with its lease. */
final class Placement {
  final RunDemand run;
  final WorkerState worker;
  final long taskId;
  final TaskKind kind;
  final WindowRange windows;
  final int attemptIndex;
  final SlotClass slotClass;
  final Task.@Nullable Attempt attempt;
  final long startNanos;

  long lastReportNanos;
  long lastProgressNanos;
  long workUnitCount;
  boolean isRevoking;
  boolean isReleasing;
  int hedgeCount;

  /** The sum over its commits. A task that only verifies windows has none. */
  @Nullable TaskTimes times;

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
    lastReportNanos = startNanos;
    lastProgressNanos = startNanos;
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
    return run.spec.flow().cost().memoryBytes();
  }

  boolean usesSlot() {
    return kind != TaskKind.STREAM;
  }

  Task.Attempt requireAttempt() {
    return requireNonNull(attempt);
  }

  Assignment toAssignment() {
    Task.Attempt granted = requireAttempt();
    return new Assignment(
        granted.lease(),
        kind,
        run.spec,
        granted.windows(),
        granted.isPublished(),
        attemptIndex,
        slotClass == SlotClass.LONG);
  }

  void recordProgress(long newWorkUnitCount, long nowNanos) {
    lastReportNanos = nowNanos;
    if (newWorkUnitCount != workUnitCount) {
      workUnitCount = newWorkUnitCount;
      lastProgressNanos = nowNanos;
    }
  }

  /**
   * Returns the part of a completed attempt's time that a smaller task would have saved. Most of a
   * long wait for input is for shared blocks, which are computed once. Staging and the commit each
   * take about {@code grantNanos}.
   */
  double measureWorkNanos(long nowNanos, double grantNanos) {
    return times == null
        ? nowNanos - startNanos - 2 * grantNanos
        : times.evaluationNanos() + Math.min(times.inputNanos(), times.evaluationNanos());
  }

  private void addUsage(int count) {
    worker.addUsage(this, count);
    if (usesSlot()) {
      run.queue.addSlots(run, slotClass, count);
    }
  }
}
