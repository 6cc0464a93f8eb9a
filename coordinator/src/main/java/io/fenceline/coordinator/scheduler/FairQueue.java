package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.scheduler.RunIndex.Position;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.RunSpec;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Shares the slots of each class among the range runs of all shards. Not thread-safe. */
final class FairQueue {
  /** How long after two owners have competed for slots a further arrival is expected. */
  private static final long CONTENTION_NANOS = 10 * Times.SECOND;

  /** Younger tasks mostly end before a release could take effect. */
  private static final long MIN_RELEASE_AGE_NANOS = Times.SECOND;

  /** The shares of this many successive runs about fill the reserved slots. */
  private static final int MAX_UNSATURATED_OWNER_COUNT = 4;

  private final SlotCounts usedSlots = new SlotCounts();
  private final Map<String, RunOwner> owners = new HashMap<>();
  private final Set<RunOwner> competingOwners = new LinkedHashSet<>();
  private final ShortRunBudget shortRuns = new ShortRunBudget();
  final CostScale costScale = new CostScale();
  private final Map<SlotClass, RunIndex> indexes = new EnumMap<>(SlotClass.class);

  /** The runs whose positions are outdated. */
  private final SequencedSet<RunDemand> changedRuns = new LinkedHashSet<>();

  private long nextSequence;

  private long contendedUntilNanos = Long.MIN_VALUE;

  RunDemand addRun(RunSpec spec, long nowNanos) {
    RunOwner owner = owners.computeIfAbsent(spec.owner(), _ -> new RunOwner());
    Burst burst =
        spec.isStream()
            ? new Burst(owner, 1, 0, nowNanos)
            : joinBurst(owner, spec.estimateWorkNanos(), nowNanos);
    var run = new RunDemand(spec, this, burst, nextSequence++, nowNanos);
    owner.runCount++;
    burst.runs.add(run);
    if (!spec.isStream()) {
      addWork(burst, spec.estimateWorkNanos(), 0);
      if (burst.getSlotClass() == SlotClass.SHORT) {
        burst.admission =
            shortRuns.admitRun(owner, spec.estimateWorkNanos() * burst.costScale, nowNanos);
      }
    }
    return run;
  }

  void removeRun(RunDemand run) {
    run.setPendingWindows(List.of());
    RunOwner owner = run.burst.owner;
    owner.runCount--;
    run.burst.runs.remove(run);
    if (run.burst.runs.isEmpty() && owner.bursts.remove(run.burst)) {
      getIndex(run.burst.getSlotClass()).addBursts(owner, -1);
      if (owner.bursts.isEmpty()) {
        competingOwners.remove(owner);
      }
    }
  }

  /** Must accompany each change of a run's unreserved windows or cost. */
  void markChanged(RunDemand run) {
    changedRuns.add(run);
  }

  void addSlots(RunDemand run, SlotClass slotClass, int count) {
    usedSlots.addSlots(slotClass, count);
    run.burst.slotCount += count;
    run.burst.owner.usedSlots.addSlots(slotClass, count);
    changedRuns.add(run);
  }

  /** Charges the time for which an attempt of {@code run} held a slot, and worked in it. */
  void addUsage(RunDemand run, long slotNanos, long workNanos, long nowNanos) {
    run.burst.owner.addUsage(slotNanos, nowNanos);
    addWork(run.burst, 0, (double) workNanos);
    changedRuns.add(run);
  }

  /** Charges the owner of {@code run} for a new task with the estimate {@code workNanos}. */
  void recordTask(RunDemand run, double workNanos) {
    getIndex(run.burst.getSlotClass()).service.recordTask(run.burst.owner, workNanos);
    changedRuns.add(run);
  }

  /** Returns whether short runs have a backlog on {@code slotCount} slots. Visits all runs. */
  boolean updateBacklog(int slotCount) {
    shortRuns.updateBacklog(
        competingOwners.stream()
            .flatMap(owner -> owner.bursts.stream())
            .filter(burst -> burst.getSlotClass() == SlotClass.SHORT)
            .flatMap(burst -> burst.runs.stream())
            .mapToDouble(RunDemand::estimateQueuedTaskNanos)
            .sum(),
        slotCount);
    return shortRuns.hasBacklog();
  }

  /** Returns whether owners have recently competed for slots. */
  boolean isContended(long nowNanos) {
    return competingOwners.size() > 1 || nowNanos < contendedUntilNanos;
  }

  /** Returns the part of its owner's slots that a range run gets: 0 for one of many. */
  int computeRunShare(RunDemand run, int slotCount) {
    return computeBurstShare(run.burst, slotCount) / run.burst.runs.size();
  }

  /** With many owners the cores are the limit, and further tasks would only share them. */
  private boolean isUnderserved(Burst burst, int slotCount, int workerCount) {
    if (burst.admission == ShortRunBudget.Admission.PREFERRED) {
      return burst.slotCount == 0;
    }
    int share = computeBurstShare(burst, slotCount);
    // Only another burst can keep one from its share.
    if (share < slotCount
        && getIndex(SlotClass.SHORT).countOwners() <= MAX_UNSATURATED_OWNER_COUNT) {
      return burst.slotCount < Math.max(1, share);
    }
    return burst.slotCount == 0 && usedSlots.getCount(SlotClass.SHORT) < slotCount + workerCount;
  }

  private int computeBurstShare(Burst burst, int slotCount) {
    RunIndex index = getIndex(burst.getSlotClass());
    return slotCount / index.countOwners() / index.countBursts(burst.owner);
  }

  QueueForecast createForecast(int coreCount) {
    return new QueueForecast(competingOwners, coreCount);
  }

  /** Omits the owners whose runs need under a second. */
  Map<String, Long> estimateQueueSeconds(QueueForecast forecast) {
    Map<String, Long> secondsByOwner = new TreeMap<>();
    owners.forEach((name, owner) -> secondsByOwner.put(name, forecast.estimateQueueSeconds(owner)));
    secondsByOwner.values().removeIf(seconds -> seconds == 0);
    return secondsByOwner;
  }

  Map<String, Integer> countRunsByOwner() {
    Map<String, Integer> counts = new TreeMap<>();
    owners.forEach((name, owner) -> counts.put(name, owner.runCount));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Offers runs to {@code placeTask} in order, until it has placed {@code maxTaskCount} tasks. */
  void drainRuns(SlotClass slotClass, int maxTaskCount, Predicate<RunDemand> placeTask) {
    RunIndex index = getIndex(slotClass);
    offerRuns(index::findFirstPosition, maxTaskCount, placeTask);
    updatePositions(Set.of());
    if (index.findFirstPosition().isEmpty()) {
      index.service.reset();
    }
  }

  /**
   * As {@link #drainRuns}, for only the short bursts that lack their share of the {@code slotCount}
   * slots of {@code workerCount} workers.
   */
  void drainUnderservedRuns(int slotCount, int workerCount, Predicate<RunDemand> placeTask) {
    offerRuns(
        () ->
            getIndex(SlotClass.SHORT)
                .findFirstPosition()
                .filter(first -> isUnderserved(first.run().burst, slotCount, workerCount)),
        slotCount,
        placeTask);
  }

  /**
   * Returns an attempt that should give up its slot, because its owner has more than its share and
   * another owner waits with a run for which {@code isPlaceable} holds.
   */
  Optional<Placement> findSurplusAttempt(
      SlotClass slotClass, Predicate<RunDemand> isPlaceable, long nowNanos) {
    updatePositions(Set.of());
    Position waiting = getIndex(slotClass).findFirstPosition().orElse(null);
    if (waiting == null || competingOwners.size() < 2) {
      return Optional.empty();
    }
    RunOwner largest =
        Collections.max(
            competingOwners, Comparator.comparingInt(owner -> owner.usedSlots.getCount(slotClass)));
    List<Placement> attempts =
        largest.bursts.stream()
            .flatMap(burst -> burst.runs.stream())
            .flatMap(run -> run.listPlacements().stream())
            .filter(placement -> placement.attempt != null && placement.slotClass == slotClass)
            .toList();
    long releasingCount =
        attempts.stream().mapToInt(attempt -> attempt.isReleasing ? attempt.slotCount : 0).sum();
    if (largest.usedSlots.getCount(slotClass) - releasingCount
            <= waiting.ownerSlotCount() + releasingCount + 1
        || !isPlaceable.test(waiting.run())) {
      return Optional.empty();
    }
    return attempts.stream()
        .filter(attempt ->
            !attempt.isReleasing && nowNanos - attempt.startNanos > MIN_RELEASE_AGE_NANOS)
        .findFirst();
  }

  /** A run is not offered again after {@code placeTask} returned false. */
  private void offerRuns(
      Supplier<Optional<Position>> findNext, int maxTaskCount, Predicate<RunDemand> placeTask) {
    Set<RunDemand> refusedRuns = new LinkedHashSet<>();
    for (int taskCount = 0; taskCount < maxTaskCount; ) {
      updatePositions(refusedRuns);
      RunDemand run = findNext.get().map(Position::run).orElse(null);
      if (run == null) {
        break;
      } else if (placeTask.test(run)) {
        taskCount++;
      } else {
        refusedRuns.add(run);
        changedRuns.add(run);
      }
    }
    changedRuns.addAll(refusedRuns);
  }

  private RunIndex getIndex(SlotClass slotClass) {
    return indexes.computeIfAbsent(slotClass, RunIndex::new);
  }

  private void updatePositions(Set<RunDemand> excludedRuns) {
    while (!changedRuns.isEmpty()) {
      RunDemand run = changedRuns.removeFirst();
      boolean isWaiting = run.countUnreservedWindows() > 0 && !excludedRuns.contains(run);
      for (SlotClass slotClass : SlotClass.values()) {
        getIndex(slotClass).updateRun(run, isWaiting);
      }
    }
  }

  private void addWork(Burst burst, double estimatedNanos, double usedNanos) {
    SlotClass oldClass = burst.getSlotClass();
    burst.estimatedNanos += estimatedNanos;
    burst.usedNanos += usedNanos;
    if (burst.getSlotClass() != oldClass) {
      if (burst.owner.bursts.contains(burst)) {
        getIndex(oldClass).addBursts(burst.owner, -1);
        getIndex(burst.getSlotClass()).addBursts(burst.owner, 1);
      }
      changedRuns.addAll(burst.runs);
    }
  }

  private Burst joinBurst(RunOwner owner, double runNanos, long nowNanos) {
    if (competingOwners.add(owner) && competingOwners.size() > 1) {
      contendedUntilNanos = nowNanos + CONTENTION_NANOS;
    }
    Burst burst =
        owner.bursts.reversed().stream()
            .filter(candidate -> candidate.acceptsRun(runNanos, nowNanos))
            .findFirst()
            .orElseGet(() -> new Burst(owner, costScale.getScale(), runNanos, nowNanos));
    if (owner.bursts.add(burst)) {
      getIndex(SlotClass.SHORT).addBursts(owner, 1);
    }
    burst.lastArrivalNanos = nowNanos;
    burst.arrivalCount++;
    return burst;
  }
}
