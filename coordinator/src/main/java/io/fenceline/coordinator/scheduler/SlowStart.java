package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.TaskKind;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many cold workers run short tasks at once. A worker's first tasks pay for its
 * connections and compilation, which cost far more than such a task. Without the limit, a rise in
 * load spreads over all cold workers, and their start-up slows the warm ones in turn.
 */
final class SlowStart {
  private static final double MAX_SHORT_TASK_NANOS = 20e6;

  private static final int MAX_WARMING_WORKER_COUNT = 16;

  private final Collection<WorkerState> workers;
  private final Set<WorkerState> warmingWorkers = new HashSet<>();
  private @Nullable List<WorkerState> admittedWorkers;

  /** {@code workers} is a live view. */
  SlowStart(Collection<WorkerState> workers) {
    this.workers = workers;
  }

  void startDispatch() {
    admittedWorkers = null;
  }

  Collection<WorkerState> listCandidates(FlowDescriptor flow, Task task) {
    double taskNanos = flow.cost().estimateTaskNanos(task.windows());
    if (task.kind() != TaskKind.RANGE || taskNanos > MAX_SHORT_TASK_NANOS) {
      return workers;
    }
    if (admittedWorkers == null) {
      admittedWorkers = selectWorkers();
    }
    return admittedWorkers.stream().anyMatch(worker -> worker.canRun(flow))
        ? admittedWorkers
        : workers;
  }

  private List<WorkerState> selectWorkers() {
    warmingWorkers.removeIf(worker -> !worker.isAvailable() || worker.isWarm());
    if (warmingWorkers.size() < MAX_WARMING_WORKER_COUNT) {
      // The order is scrambled, because one host's workers have consecutive ids.
      workers.stream()
          .filter(worker -> worker.isAvailable() && !isAdmitted(worker))
          .sorted(
              Comparator.comparingInt(
                  worker -> HashCommon.murmurHash3(worker.workerId.name().hashCode())))
          .limit(MAX_WARMING_WORKER_COUNT - warmingWorkers.size())
          .toList()
          .forEach(warmingWorkers::add);
    }
    return workers.stream().filter(this::isAdmitted).toList();
  }

  private boolean isAdmitted(WorkerState worker) {
    return worker.isWarm() || warmingWorkers.contains(worker);
  }
}
