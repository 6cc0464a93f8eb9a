package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.core.Times;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.TaskKind;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps runs from waiting for cold workers, whose first tasks pay for connections and compilation.
 *
 * <p>While most workers are warm, a cold one gets only copies of completed tasks. Otherwise few
 * cold workers run short tasks at once, so that a rise in load does not start them all.
 */
final class SlowStart {
  private static final double MAX_SHORT_TASK_NANOS = 20e6;

  private static final int MAX_WARMING_WORKER_COUNT = 16;
  private static final int MIN_WARM_RATIO = 3;
  private static final long OFFER_INTERVAL_NANOS = 20 * Times.MILLISECOND;

  private final Collection<WorkerState> workers;
  private final Set<WorkerState> warmingWorkers = new LinkedHashSet<>();
  private @Nullable List<WorkerState> admittedWorkers;
  private boolean excludesColdWorkers;
  private long nextOfferNanos = Long.MIN_VALUE;

  /** {@code workers} is a live view. */
  SlowStart(Collection<WorkerState> workers) {
    this.workers = workers;
  }

  void startDispatch() {
    admittedWorkers = null;
    int warmCount = 0;
    int coldCount = 0;
    for (WorkerState worker : workers) {
      if (worker.isAvailable()) {
        warmCount += worker.isWarm() ? 1 : 0;
        coldCount += worker.isWarm() ? 0 : 1;
      }
    }
    excludesColdWorkers = coldCount > 0 && warmCount >= MIN_WARM_RATIO * coldCount;
  }

  /** Returns whether the slots of {@code worker} count in this dispatch. */
  boolean isUsable(WorkerState worker) {
    return worker.isAvailable() && (worker.isWarm() || !excludesColdWorkers);
  }

  Collection<WorkerState> listCandidates(FlowDescriptor flow, Task task) {
    boolean isShort = flow.cost().estimateTaskNanos(task.windows()) <= MAX_SHORT_TASK_NANOS;
    if (task.kind() != TaskKind.RANGE || !(isShort || excludesColdWorkers)) {
      return workers;
    }
    return listAdmittedWorkers().stream().anyMatch(worker -> worker.canRun(flow))
        ? listAdmittedWorkers()
        : workers;
  }

  /** Offers a completed task to the cold workers that get no leased ones. */
  void offerWarmUp(Placement completed, long nowNanos, Consumer<WorkerState> onDirective) {
    if (!excludesColdWorkers || nowNanos < nextOfferNanos) {
      return;
    }
    nextOfferNanos = nowNanos + OFFER_INTERVAL_NANOS;
    for (WorkerState worker : warmingWorkers) {
      worker.offerWarmUp(completed.toAssignment());
      onDirective.accept(worker);
    }
  }

  private List<WorkerState> listAdmittedWorkers() {
    if (admittedWorkers == null) {
      admittedWorkers = selectWorkers();
    }
    return admittedWorkers;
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
    return workers.stream().filter(worker -> isAdmitted(worker) && isUsable(worker)).toList();
  }

  private boolean isAdmitted(WorkerState worker) {
    return worker.isWarm() || warmingWorkers.contains(worker);
  }
}
