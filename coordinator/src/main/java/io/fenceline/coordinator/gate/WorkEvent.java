package io.fenceline.coordinator.gate;

import io.fenceline.core.Polymorphic;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import java.util.List;

/** A change to a shard's schedulable work. */
@Polymorphic
public sealed interface WorkEvent {
  /**
   * A run is running, or its submission is being logged. Precedes every other event about it. In
   * the second case it is repeated with the logged spec, or {@link RunEnded} follows.
   */
  record RunStarted(RunSpec spec) implements WorkEvent {}

  /** These are now the windows of a run that need a new task. */
  record PendingChanged(RunId runId, List<WindowRange> pendingWindows) implements WorkEvent {}

  /** A run has ended. Follows the removal of its tasks. */
  record RunEnded(RunId runId) implements WorkEvent {}

  /** A task was created, gained a lease or lost one. */
  record TaskChanged(Task task) implements WorkEvent {}

  /** A task was completed, or dropped. */
  record TaskRemoved(long taskId, boolean isCompleted) implements WorkEvent {}

  /** The CPU time that a range task's attempt had used at its latest commit. */
  record TaskMeasured(long taskId, long workNanos) implements WorkEvent {}
}
