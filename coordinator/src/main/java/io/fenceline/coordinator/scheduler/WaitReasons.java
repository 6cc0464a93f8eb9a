package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.TaskKind;
import java.util.List;
import java.util.Optional;

/** Tells a user why no worker is computing a running run. */
final class WaitReasons {
  private static final double MEGABYTE = 1e6;

  /** The estimate of a shorter wait is mostly error. */
  private static final long MIN_STATED_SECONDS = 3;

  private WaitReasons() {}

  /** {@code waitingTask} is one of the run's tasks that has no lease. */
  static String describeWait(
      RunDemand run, Optional<Task> waitingTask, WorkerPool pool, QueueForecast forecast) {
    if (waitingTask.isEmpty() && run.countUnreservedWindows() == 0) {
      return "Another run of the same flow is computing its windows";
    }
    FlowDescriptor flow = run.getSizedFlow();
    List<WorkerState> workers =
        pool.listWorkers().stream().filter(worker -> worker.canRunKernel(flow)).toList();
    if (workers.isEmpty()) {
      return "No worker that has kernel version %d is available".formatted(flow.kernelVersion());
    }
    boolean isStream = waitingTask.filter(task -> task.kind() == TaskKind.STREAM).isPresent();
    if (workers.stream()
        .noneMatch(worker -> isStream ? worker.canRunStream(flow) : worker.canRun(flow))) {
      return "It needs %.0f MB of a worker's memory, but %s leave at most %.0f MB free"
          .formatted(
              flow.cost().memoryBytes() / MEGABYTE,
              workers.stream().anyMatch(worker -> worker.canRunWhenIdle(flow, isStream))
                  ? "other tasks"
                  : "live streams",
              workers.stream()
                      .mapToLong(worker -> worker.memory.getUsableBytes(isStream))
                      .max()
                      .orElse(0)
                  / MEGABYTE);
    }
    return waitingTask
        .map(Task::recovery)
        .map(recovery -> "It will be retried. Last cause: " + recovery.lastMessage())
        .orElseGet(() ->
            "It needs a slot, and other runs use %d of %d%s"
                .formatted(
                    workers.stream()
                        .mapToInt(worker -> worker.usedSlots.getCount(run.burst.getSlotClass()))
                        .sum(),
                    workers.stream()
                        .filter(worker -> !worker.isSpare())
                        .mapToInt(WorkerState::getSlotCount)
                        .sum(),
                    describeStart(forecast.estimateStartSeconds(run))));
  }

  private static String describeStart(long seconds) {
    if (seconds < MIN_STATED_SECONDS) {
      return "";
    }
    return seconds < 120
        ? ". It should start in about %d s".formatted(seconds)
        : ". It should start in about %d minutes".formatted(Math.round(seconds / 60.0));
  }
}
