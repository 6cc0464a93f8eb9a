package io.fenceline.coordinator.scheduler;

import io.fenceline.rpc.gate.RunGroup;

/** The slot and the memory of a {@link RunGroup}'s tasks that one worker evaluates together. */
final class SharedSlot {
  final WorkerState worker;
  final int taskCount;

  /** The placements that hold it. */
  int placementCount;

  SharedSlot(WorkerState worker, int taskCount) {
    this.worker = worker;
    this.taskCount = taskCount;
  }
}
