package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.rpc.gate.RunGroup;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The slot and the memory of a {@link RunGroup}'s tasks that one worker evaluates together. */
final class SharedSlot {
  /** The run against whose fair share it counts. */
  final RunDemand chargedRun;

  final int taskCount;

  /** The placements that hold it. */
  int placementCount;

  SharedSlot(RunDemand chargedRun, int taskCount) {
    this.chargedRun = chargedRun;
    this.taskCount = taskCount;
  }

  /**
   * Returns whether a task of a grouped run may share a slot. After an error or a second lost lease
   * it may not, because one run could be the cause.
   */
  static boolean canShare(Task task) {
    Task.Recovery recovery = task.recovery();
    return recovery == null || (recovery.attemptCount() == 1 && recovery.lostLeaseCount() == 1);
  }

  /** Returns the probable slot of an attempt that this scheduler has no reservation for. */
  static @Nullable SharedSlot inferSlot(RunDemand run, Task task, WorkerState worker) {
    if (run.spec.group() == null || !canShare(task)) {
      return null;
    }
    return worker.listAttempts().stream()
        .filter(attempt -> attempt.isSiblingOf(run, task))
        .map(attempt -> attempt.sharedSlot)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> new SharedSlot(run, run.getGroupRunCount()));
  }
}
