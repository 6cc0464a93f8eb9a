package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.rpc.gate.Assignment;
import io.fenceline.rpc.gate.TaskKind;
import io.fenceline.rpc.gate.WindowRange;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A task on a worker: a reservation while its grant is in flight, or an attempt with its lease. */
final class Placement {
  final RunDemand run;
  final WorkerState worker;
  final long taskId;
  final TaskKind kind;
  final WindowRange windows;
  final int attemptIndex;
  final Task.@Nullable Attempt attempt;
  final long startNanos;
  final @Nullable SharedSlot sharedSlot;

  long lastReportNanos;
  long lastProgressNanos;
  long workUnitCount;
  boolean isRevoking;

  /** Whether the attempt can be older than {@code startNanos}, as after a failover. */
  boolean isAdopted;

  Placement(
      RunDemand run,
      WorkerState worker,
      Task task,
      @Nullable SharedSlot sharedSlot,
      long startNanos) {
    this.run = run;
    this.worker = worker;
    this.sharedSlot = sharedSlot;
    this.startNanos = startNanos;
    taskId = task.taskId();
    kind = task.kind();
    windows = task.windows();
    attemptIndex = task.getAttemptIndex();
    attempt = task.attempt();
    lastReportNanos = startNanos;
    lastProgressNanos = startNanos;
  }

  /** Starts counting against the worker's capacity and the owner's share. */
  Placement attach() {
    if (sharedSlot == null || sharedSlot.placementCount++ == 0) {
      addUsage(1);
    }
    worker.addPlacement(this);
    run.addPlacement(this);
    return this;
  }

  /** Does nothing if it is detached already. */
  void detach() {
    if (!run.removePlacement(this)) {
      return;
    }
    if (sharedSlot == null || --sharedSlot.placementCount == 0) {
      addUsage(-1);
    }
    worker.removePlacement(this);
  }

  long getMemoryBytes() {
    return (sharedSlot == null ? run.spec.flow().cost() : run.getCost()).memoryBytes();
  }

  boolean usesSlot() {
    return kind != TaskKind.STREAM;
  }

  Task.Attempt requireAttempt() {
    return requireNonNull(attempt);
  }

  /** Returns whether it could share a slot with {@code task} of the grouped {@code otherRun}. */
  boolean isSiblingOf(RunDemand otherRun, Task task) {
    return windows.end() == task.windows().end()
        && Objects.equals(run.spec.group(), otherRun.spec.group());
  }

  Assignment toAssignment() {
    return createAssignment(sharedSlot == null ? 1 : sharedSlot.taskCount);
  }

  Assignment toUngroupedAssignment() {
    return createAssignment(1);
  }

  private Assignment createAssignment(int slotTaskCount) {
    Task.Attempt granted = requireAttempt();
    return new Assignment(
        granted.lease(),
        kind,
        run.spec,
        granted.windows(),
        granted.isPublished(),
        attemptIndex,
        slotTaskCount);
  }

  void recordProgress(long newWorkUnitCount, long nowNanos) {
    lastReportNanos = nowNanos;
    if (newWorkUnitCount != workUnitCount) {
      workUnitCount = newWorkUnitCount;
      lastProgressNanos = nowNanos;
    }
  }

  /** Returns the work units per nanosecond up to the last report. */
  double getProgressRate() {
    return (double) workUnitCount / Math.max(1, lastReportNanos - startNanos);
  }

  private void addUsage(int count) {
    worker.addUsage(this, count);
    if (usesSlot()) {
      RunDemand chargedRun = sharedSlot == null ? run : sharedSlot.chargedRun;
      chargedRun.burst.addSlots(chargedRun, count);
    }
  }
}
