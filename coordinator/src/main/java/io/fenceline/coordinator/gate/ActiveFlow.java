package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.gate.WorkEvent.PendingChanged;
import io.fenceline.core.ContentHash;
import io.fenceline.protocol.gate.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A flow that has running runs. Only such flows are on the heap.
 *
 * @param publishedWindows those whose bytes are stored. A run computes any other window
 * @param evictedWindows the other published windows
 */
record ActiveFlow(
    ContentHash flowId,
    WindowSet publishedWindows,
    WindowSet evictedWindows,
    NavigableSet<Run> runs) {
  private static final Comparator<Run> SHORTEST_FIRST =
      Comparator.<Run>comparingLong(run -> run.spec.windows().getWindowCount())
          .thenComparingLong(run -> run.submitTime);

  ActiveFlow(ContentHash flowId, WindowSet publishedWindows, WindowSet evictedWindows) {
    this(flowId, publishedWindows, evictedWindows, new TreeSet<>(SHORTEST_FIRST));
  }

  /** Returns the published windows, evicted or not. The caller must not modify them. */
  WindowSet getVisibleWindows() {
    if (evictedWindows.isEmpty()) {
      return publishedWindows;
    }
    WindowSet windows = WindowSet.of(publishedWindows.listRanges());
    evictedWindows.listRanges().forEach(windows::add);
    return windows;
  }

  /** Returns the windows that {@code run} has finished, or that a task is computing for it. */
  WindowSet findClaimedWindows(Run run, TaskTable tasks) {
    WindowSet assignedWindows = WindowSet.of(run.finishedWindows.listRanges());
    for (Run otherRun : run.spec.reusesPublications() ? runs : List.of(run)) {
      for (Task task : tasks.listTasks(otherRun.spec.runId())) {
        if (task.kind() == TaskKind.RANGE) {
          assignedWindows.add(task.windows());
        }
      }
    }
    return assignedWindows;
  }

  /** Returns the windows that need a new task. Each run that needs a window lists it. */
  List<PendingChanged> listPendingWindows(TaskTable tasks) {
    List<PendingChanged> pending = new ArrayList<>();
    WindowSet sharedWindows = null;
    for (Run run : runs) {
      if (run.spec.isStream() || run.isBlocked()) {
        continue;
      }
      WindowSet assigned =
          run.spec.reusesPublications() && sharedWindows != null
              ? sharedWindows
              : findClaimedWindows(run, tasks);
      pending.add(new PendingChanged(run.spec.runId(), assigned.listGaps(run.windows)));
      if (run.spec.reusesPublications()) {
        sharedWindows = assigned;
      }
    }
    return pending;
  }
}
