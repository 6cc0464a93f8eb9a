package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.TaskKind;
import java.util.Collection;

/**
 * Limits how many cold workers run short tasks at once. A worker's first tasks pay for its
 * connections and compilation, which cost far more than such a task. Without the limit, a rise in
 * load spreads over all cold workers, and their start-up slows the warm ones in turn.
 */
final class SlowStart {
  private static final double MAX_SHORT_TASK_NANOS = 20e6;
  private static final int WARM_TASK_COUNT = 30;
  private static final int MAX_WARMING_WORKER_COUNT = 16;

  private final boolean admitsColdWorker;

  SlowStart(Collection<WorkerState> workers, FlowDescriptor flow, Task task) {
    double taskNanos =
        flow.cost().setupNanos()
            + (double) flow.cost().windowNanos() * task.windows().getWindowCount();
    admitsColdWorker =
        task.kind() != TaskKind.RANGE
            || taskNanos > MAX_SHORT_TASK_NANOS
            || workers.stream()
                    .filter(worker ->
                        isCold(worker) && worker.getUsedSlotCount() > 0 && worker.isAvailable())
                    .count()
                < MAX_WARMING_WORKER_COUNT;
  }

  boolean admitsWorker(WorkerState worker) {
    return admitsColdWorker || !isCold(worker) || worker.getUsedSlotCount() > 0;
  }

  private static boolean isCold(WorkerState worker) {
    return worker.completedTaskCount < WARM_TASK_COUNT;
  }
}
