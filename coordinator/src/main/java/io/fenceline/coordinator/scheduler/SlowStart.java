package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.TaskKind;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps runs from waiting for cold workers, whose first tasks pay for connections and compilation.
 *
 * <p>While most workers are warm, a cold one gets only copies of completed tasks. Otherwise few
 * cold workers run short tasks at once, so that a rise in load does not start them all.
 *
 * <p>Invariant: each available worker is in exactly one tier. Not thread-safe.
 */
final class SlowStart {
  private static final double MAX_SHORT_TASK_NANOS = 20e6;
  private static final int MAX_WARMING_WORKER_COUNT = 16;
  private static final int MIN_WARM_RATIO = 3;
  private static final long OFFER_INTERVAL_NANOS = 20 * Times.MILLISECOND;

  /** Scrambled, because one host's workers have consecutive ids. */
  private static final Comparator<WorkerState> ADMISSION_ORDER =
      Comparator.comparingInt(worker -> HashCommon.murmurHash3(worker.workerId.name().hashCode()));

  /** About the time in which a busy host compiles a new process's code. */
  private static final long NEWCOMER_NANOS = 30 * Times.SECOND;

  /**
   * The start of each process that has recently joined warm workers. All but long tasks avoid it.
   */
  private final Map<WorkerState, Long> startNanosByNewcomer = new LinkedHashMap<>();

  private final WorkerTier warm = new WorkerTier();

  /** The cold workers that get short tasks, or copies. */
  private final WorkerTier warming = new WorkerTier();

  private final WorkerTier waiting = new WorkerTier();

  /** The workers that get only the tasks for which no other has the memory or kernel version. */
  private final WorkerTier spare = new WorkerTier();

  private final List<WorkerTier> activeTiers = List.of(warm, warming, waiting);
  private final List<WorkerTier> allTiers = List.of(warm, warming, waiting, spare);
  private long nextOfferNanos = Long.MIN_VALUE;

  /** Whether short runs queue for the cores. */
  boolean hasBacklog;

  /** Must follow each change of a worker's availability, load or warmth. */
  void updateWorker(WorkerState worker) {
    WorkerTier coldTier = warming.listWorkers().contains(worker) ? warming : waiting;
    WorkerTier activeTier = worker.isWarm() ? warm : coldTier;
    WorkerTier target = worker.isSpare() || isDeferred(worker) ? spare : activeTier;
    for (WorkerTier tier : allTiers) {
      if (worker.isAvailable() && tier.equals(target)) {
        tier.putWorker(worker);
      } else {
        tier.removeWorker(worker);
      }
    }
  }

  /** {@code worker} is a new process, or a spare that becomes active. */
  void recordNewcomer(WorkerState worker, long nowNanos) {
    if (!worker.isWarm() && !warm.listWorkers().isEmpty()) {
      startNanosByNewcomer.put(worker, nowNanos);
    }
  }

  void expireNewcomers(long nowNanos) {
    startNanosByNewcomer.replaceAll(
        (worker, startNanos) -> isDeferred(worker) ? nowNanos : startNanos);
    List<WorkerState> newcomers = List.copyOf(startNanosByNewcomer.keySet());
    startNanosByNewcomer.values().removeIf(startNanos -> nowNanos - startNanos > NEWCOMER_NANOS);
    newcomers.forEach(this::updateWorker);
  }

  /** On a saturated host, compiling a further process's code only takes cores from warm ones. */
  private boolean isDeferred(WorkerState worker) {
    return hasBacklog && isRedundant(worker);
  }

  boolean isAvoided(WorkerState worker, SlotClass slotClass) {
    return slotClass != SlotClass.LONG && startNanosByNewcomer.containsKey(worker);
  }

  /** Returns whether it has recently joined warm workers, which have taken its host's cores. */
  boolean isRedundant(WorkerState worker) {
    return worker.isHostCovered && startNanosByNewcomer.containsKey(worker);
  }

  boolean isAvoidedByShortTasks(WorkerState worker) {
    return isAvoided(worker, SlotClass.SHORT) || (!worker.isWarm() && excludesColdWorkers());
  }

  /** Counts the slots of the usable tiers that tasks of {@code slotClass} do not avoid, if any. */
  int countPreferredSlots(SlotClass slotClass) {
    List<WorkerTier> tiers = listUsableTiers();
    int slotCount = tiers.stream().mapToInt(WorkerTier::getSlotCount).sum();
    int avoidedCount =
        startNanosByNewcomer.keySet().stream()
            .filter(worker -> isAvoided(worker, slotClass))
            .filter(worker -> tiers.stream().anyMatch(tier -> tier.listWorkers().contains(worker)))
            .mapToInt(WorkerState::getSlotCount)
            .sum();
    return avoidedCount < slotCount ? slotCount - avoidedCount : slotCount;
  }

  /** Returns the tiers whose slots are shared among the runs. */
  List<WorkerTier> listUsableTiers() {
    if (activeTiers.stream().allMatch(tier -> tier.listWorkers().isEmpty())) {
      return allTiers;
    }
    return excludesColdWorkers() ? List.of(warm) : activeTiers;
  }

  /** Returns the tiers whose workers may get {@code task}. */
  List<WorkerTier> selectTiers(FlowDescriptor flow, Task task) {
    boolean isShort = flow.cost().estimateTaskNanos(task.windows()) <= MAX_SHORT_TASK_NANOS;
    if (task.kind() == TaskKind.RANGE && (isShort || excludesColdWorkers())) {
      admitWorkers();
      List<WorkerTier> tiers = excludesColdWorkers() ? List.of(warm) : List.of(warm, warming);
      if (hasSuitableWorker(tiers, flow)) {
        return tiers;
      }
    }
    return spare.listWorkers().isEmpty() || hasSuitableWorker(activeTiers, flow)
        ? activeTiers
        : allTiers;
  }

  /** Returns whether any available worker could run {@code flow} once its slots are free. */
  boolean hasSuitableWorker(FlowDescriptor flow) {
    return hasSuitableWorker(allTiers, flow);
  }

  private static boolean hasSuitableWorker(List<WorkerTier> tiers, FlowDescriptor flow) {
    return tiers.stream()
        .anyMatch(tier ->
            tier.listWorkers().stream()
                .anyMatch(worker -> worker.canRunWhenIdle(flow, /* isStream= */ false)));
  }

  /** Offers a completed task to the cold workers that get no leased ones, or only long ones. */
  void offerWarmUp(Placement completed, long nowNanos, Consumer<WorkerState> onDirective) {
    if (nowNanos < nextOfferNanos || warm.listWorkers().isEmpty()) {
      return;
    }
    nextOfferNanos = nowNanos + OFFER_INTERVAL_NANOS;
    admitWorkers();
    for (WorkerState worker : warming.listWorkers()) {
      if (excludesColdWorkers() || startNanosByNewcomer.containsKey(worker)) {
        worker.directives.offerWarmUp(completed.toAssignment());
        onDirective.accept(worker);
      }
    }
  }

  private boolean excludesColdWorkers() {
    int coldCount = warming.listWorkers().size() + waiting.listWorkers().size();
    return coldCount > 0 && warm.listWorkers().size() >= MIN_WARM_RATIO * coldCount;
  }

  private void admitWorkers() {
    while (warming.listWorkers().size() < MAX_WARMING_WORKER_COUNT
        && !waiting.listWorkers().isEmpty()) {
      WorkerState worker = Collections.min(waiting.listWorkers(), ADMISSION_ORDER);
      waiting.removeWorker(worker);
      warming.putWorker(worker);
    }
  }
}
