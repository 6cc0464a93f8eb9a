package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.protocol.gate.WorkerCapacity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Divides each host's cores among its workers. As few workers as cover the cores get tasks, because
 * each further process compiles the same code. The others are spares.
 */
final class HostSlots {
  /** A hedge or a retry needs a second worker that has compiled its code. */
  private static final int MIN_ACTIVE_WORKER_COUNT = 2;

  private static final Comparator<WorkerState> ACTIVATION_ORDER =
      Comparator.comparing((WorkerState worker) -> !worker.isWarm())
          .thenComparing(WorkerState::isSpare)
          .thenComparingLong(worker -> worker.sequence);

  private HostSlots() {}

  /** {@code isAvoided} selects the workers that most tasks should not count on yet. */
  static void assignSlots(
      Collection<WorkerState> workers, Predicate<WorkerState> isAvoided, long nowNanos) {
    Map<String, List<WorkerState>> workersByHost = new LinkedHashMap<>();
    for (WorkerState worker : workers) {
      WorkerCapacity.Host host = worker.getCapacity().host();
      if (host == null) {
        continue;
      }
      // A brief delay, such as a garbage collection, does not start a cold spare.
      if (worker.isDraining() || worker.health.isFailed(nowNanos)) {
        worker.setHostShare(true, 0);
      } else {
        workersByHost.computeIfAbsent(host.name(), _ -> new ArrayList<>()).add(worker);
      }
    }
    workersByHost.values().forEach(peers -> assignHostSlots(peers, isAvoided));
  }

  private static void assignHostSlots(List<WorkerState> peers, Predicate<WorkerState> isAvoided) {
    int coreCount = getHost(peers.getFirst()).coreCount();
    peers.sort(ACTIVATION_ORDER);

    int activeCount = 0;
    int slotCount = 0;
    while (activeCount < peers.size()
        && (activeCount < MIN_ACTIVE_WORKER_COUNT || slotCount < coreCount)) {
      slotCount += peers.get(activeCount++).getCapacity().slotCount();
    }

    List<WorkerState> active = peers.subList(0, activeCount);
    List<WorkerState> preferred =
        active.stream().filter(worker -> worker.isAvailable() && !isAvoided.test(worker)).toList();
    int share = coreCount / Math.max(1, preferred.size());
    boolean isHostCovered =
        !preferred.isEmpty()
            && preferred.stream().allMatch(worker -> getHost(worker).maxSlotCount() >= share);
    for (WorkerState worker : active) {
      int extendedCount =
          isAvoided.test(worker) ? 0 : Math.min(share, getHost(worker).maxSlotCount());
      worker.setHostShare(false, extendedCount);
      worker.isHostCovered = isHostCovered;
    }
    peers.subList(activeCount, peers.size()).forEach(worker -> worker.setHostShare(true, 0));
  }

  private static WorkerCapacity.Host getHost(WorkerState worker) {
    return requireNonNull(worker.getCapacity().host());
  }
}
