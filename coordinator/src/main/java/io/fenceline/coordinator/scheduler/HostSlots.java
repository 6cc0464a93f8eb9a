package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.protocol.gate.WorkerCapacity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Divides each host's cores among its workers. As few workers as cover the cores get tasks, because
 * each further process compiles the same code. The others are spares.
 */
final class HostSlots {
  private static final Comparator<WorkerState> ACTIVATION_ORDER =
      Comparator.comparing((WorkerState worker) -> !worker.isWarm())
          .thenComparing(WorkerState::isSpare)
          .thenComparing(worker -> !worker.hasWork())
          .thenComparing(worker -> !worker.wasActive)
          .thenComparingLong(worker -> worker.sequence);

  /** An idle worker finds a new scheduler within this time, and then keeps its host's slots. */
  private static final long ADOPTION_NANOS = 3 * Times.SECOND;

  /** A shorter silence, such as a garbage collection, ends before a cold spare would be useful. */
  private static final long REPLACEMENT_DELAY_NANOS = 2 * Times.SECOND;

  private final SlowStart slowStart;
  private final long startNanos;

  HostSlots(SlowStart slowStart, long startNanos) {
    this.slowStart = slowStart;
    this.startNanos = startNanos;
  }

  void assignSlots(Collection<WorkerState> workers, long nowNanos) {
    Map<String, List<WorkerState>> workersByHost = new LinkedHashMap<>();
    for (WorkerState worker : workers) {
      WorkerCapacity.Host host = worker.getCapacity().host();
      if (host == null || (worker.wasSpareBefore && nowNanos - startNanos < ADOPTION_NANOS)) {
        continue;
      }
      if (worker.isDraining()
          || worker.health.isLost(nowNanos)
          || worker.health.getDelayNanos(nowNanos) > REPLACEMENT_DELAY_NANOS) {
        worker.setHostShare(true, 0);
      } else {
        workersByHost.computeIfAbsent(host.name(), _ -> new ArrayList<>()).add(worker);
      }
    }
    int minActiveCount = WorkerCapacity.Host.getMinActiveWorkerCount(workersByHost.size());
    workersByHost.values().forEach(peers -> assignHostSlots(peers, minActiveCount, nowNanos));
  }

  private void assignHostSlots(List<WorkerState> peers, int minActiveCount, long nowNanos) {
    int coreCount = getHost(peers.getFirst()).coreCount();
    peers.sort(ACTIVATION_ORDER);
    int activeCount = 0;
    int slotCount = 0;
    while (activeCount < peers.size() && (activeCount < minActiveCount || slotCount < coreCount)) {
      slotCount += peers.get(activeCount++).getCapacity().slotCount();
    }

    List<WorkerState> active = peers.subList(0, activeCount);
    for (WorkerState worker : active) {
      // If the whole host is cut off, each of its spares in turn would delay the tasks that it got.
      worker.setDormant(Boolean.TRUE.equals(worker.directives.reportsSpare));
      if (worker.isSpare()) {
        slowStart.recordNewcomer(worker, nowNanos);
      }
    }
    List<WorkerState> preferred =
        active.stream()
            .filter(worker -> worker.isAvailable() && !slowStart.isAvoidedByShortTasks(worker))
            .toList();
    int share = coreCount / Math.max(1, preferred.size());
    boolean isHostCovered =
        !preferred.isEmpty()
            && preferred.stream().allMatch(worker -> getHost(worker).maxSlotCount() >= share);
    for (WorkerState worker : active) {
      int extendedCount =
          slowStart.isAvoidedByShortTasks(worker)
              ? 0
              : Math.min(share, getHost(worker).maxSlotCount());
      worker.setHostShare(false, extendedCount);
      worker.isHostCovered = isHostCovered;
    }

    Set<Integer> kernelVersions = peers.getFirst().getCapacity().kernelVersions();
    for (int index = activeCount; index < peers.size(); index++) {
      WorkerState spare = peers.get(index);
      spare.setHostShare(true, 0);
      spare.setDormant(
          index >= getHost(spare).maxWorkerCount()
              && kernelVersions.containsAll(spare.getCapacity().kernelVersions()));
    }
  }

  private static WorkerCapacity.Host getHost(WorkerState worker) {
    return requireNonNull(worker.getCapacity().host());
  }
}
