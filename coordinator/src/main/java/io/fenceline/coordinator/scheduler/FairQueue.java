package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.RunSpec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the range runs of all shards: the owner with the fewest slots first, then that owner's
 * burst with the fewest, then the shortest run.
 *
 * <p>Each level sorts the first positions of the level below, so a change costs logarithmic time.
 * Not thread-safe.
 */
final class FairQueue {
  /** How long after two owners have competed for slots a further arrival is expected. */
  private static final long CONTENTION_NANOS = 10 * Times.SECOND;

  /** A run joins the burst of its owner's previous run if it follows within this time. */
  private static final long BURST_GAP_NANOS = 500 * Times.MILLISECOND;

  /** The sort key of a run that needs a task. The slot counts of higher levels are 0. */
  private record Position(
      int ownerSlotCount, int burstSlotCount, double finishNanos, RunDemand run) {}

  private static final Comparator<Position> ORDER =
      Comparator.comparingInt(Position::ownerSlotCount)
          .thenComparingInt(Position::burstSlotCount)
          .thenComparingDouble(Position::finishNanos)
          .thenComparingLong(position -> position.run().sequence);

  /** One owner's running runs. Only its range runs are in {@code bursts}. */
  private static final class Owner {
    final SequencedSet<Burst> bursts = new LinkedHashSet<>();
    final SortedIndex<Burst, Position> waitingBursts = new SortedIndex<>(ORDER);
    int runCount;
    int slotCount;
    int groupSlotCount;
  }

  /** Runs that one owner submitted together, such as a sweep. They share one part of its slots. */
  final class Burst {
    private final Owner owner;
    private final SortedIndex<RunDemand, Position> waitingRuns = new SortedIndex<>(ORDER);
    private long lastArrivalNanos;
    private int runCount;
    private int slotCount;

    private Burst(Owner owner) {
      this.owner = owner;
    }

    void addSlots(RunDemand run, int count) {
      slotCount += count;
      owner.slotCount += count;
      owner.groupSlotCount += run.spec.group() == null ? 0 : count;
      markChanged(run);
    }

    /** Must accompany each change of the unreserved windows or the cost of one of its runs. */
    void markChanged(RunDemand run) {
      changedRuns.add(run);
    }

    long getLastArrivalNanos() {
      return lastArrivalNanos;
    }

    int getSlotCount() {
      return slotCount;
    }
  }

  private final Map<String, Owner> owners = new HashMap<>();
  private final Map<RunGroup, Set<RunDemand>> runsByGroup = new HashMap<>();
  private final SortedIndex<Owner, Position> waitingOwners = new SortedIndex<>(ORDER);

  /** The runs whose positions are outdated. */
  private final SequencedSet<RunDemand> changedRuns = new LinkedHashSet<>();

  private long nextSequence;
  private int competingOwnerCount;
  private long contendedUntilNanos = Long.MIN_VALUE;

  RunDemand addRun(RunSpec spec, long nowNanos) {
    Owner owner = owners.computeIfAbsent(spec.owner(), _ -> new Owner());
    Burst burst = spec.isStream() ? new Burst(owner) : joinBurst(owner, nowNanos);
    owner.runCount++;
    burst.runCount++;
    var run = new RunDemand(spec, burst, nextSequence++, nowNanos);
    if (spec.group() != null) {
      runsByGroup.computeIfAbsent(spec.group(), _ -> new LinkedHashSet<>()).add(run);
    }
    return run;
  }

  void removeRun(RunDemand run) {
    run.setPendingWindows(List.of());
    Owner owner = run.burst.owner;
    if (--run.burst.runCount == 0 && owner.bursts.remove(run.burst) && owner.bursts.isEmpty()) {
      competingOwnerCount--;
    }
    if (--owner.runCount == 0) {
      owners.remove(run.spec.owner());
    }
    if (run.spec.group() != null) {
      listGroupRuns(run).remove(run);
      runsByGroup.remove(run.spec.group(), Set.of());
    }
  }

  /** Returns the running runs of the group that {@code run} is in. */
  Set<RunDemand> listGroupRuns(RunDemand run) {
    return requireNonNull(runsByGroup.get(run.spec.group()));
  }

  /**
   * Returns the most slots that an owner may use. Under contention, a quarter stays free for
   * arrivals.
   */
  private int computeOwnerLimit(int slotCount, long nowNanos) {
    return isContended(nowNanos) ? slotCount - slotCount / 4 : slotCount;
  }

  /** An owner's groups get fewer, because busy slots also slow each other's memory accesses. */
  private int computeGroupLimit(int slotCount, long nowNanos) {
    return isContended(nowNanos) ? Math.ceilDiv(slotCount, 3) : slotCount;
  }

  /** Returns whether owners have recently competed for slots. */
  boolean isContended(long nowNanos) {
    return nowNanos < contendedUntilNanos;
  }

  /**
   * Returns the part of its owner's slots that a range run or its group gets: 0 for one of many.
   */
  int computeRunShare(RunDemand run, int slotCount, long nowNanos) {
    int limit =
        run.spec.group() == null
            ? computeOwnerLimit(slotCount, nowNanos)
            : computeGroupLimit(slotCount, nowNanos);
    return Math.min(slotCount / competingOwnerCount, limit)
        / run.burst.owner.bursts.size()
        / Math.ceilDiv(run.burst.runCount, run.getGroupRunCount());
  }

  Map<String, Integer> countRunsByOwner() {
    Map<String, Integer> counts = new TreeMap<>();
    owners.forEach((name, owner) -> counts.put(name, owner.runCount));
    return counts;
  }

  /**
   * Offers runs to {@code placeTask} in order, within their owners' limits for {@code slotCount}
   * slots, until it has placed {@code maxTaskCount} tasks. A run is not offered again after {@code
   * placeTask} returned false.
   */
  void drainRuns(int slotCount, int maxTaskCount, long nowNanos, Predicate<RunDemand> placeTask) {
    int ownerLimit = computeOwnerLimit(slotCount, nowNanos);
    int groupLimit = computeGroupLimit(slotCount, nowNanos);
    Set<RunDemand> refusedRuns = new LinkedHashSet<>();
    int taskCount = 0;
    for (Position first = findFirstPosition(refusedRuns);
        first != null && first.ownerSlotCount() < ownerLimit && taskCount < maxTaskCount;
        first = findFirstPosition(refusedRuns)) {
      RunDemand run = first.run();
      if ((run.spec.group() == null || run.burst.owner.groupSlotCount < groupLimit)
          && placeTask.test(run)) {
        taskCount++;
      } else {
        refusedRuns.add(run);
        changedRuns.add(run);
      }
    }
    changedRuns.addAll(refusedRuns);
  }

  private @Nullable Position findFirstPosition(Set<RunDemand> excludedRuns) {
    while (!changedRuns.isEmpty()) {
      RunDemand run = changedRuns.removeFirst();
      updatePositions(run, run.countUnreservedWindows() > 0 && !excludedRuns.contains(run));
    }
    return waitingOwners.findFirstEntry();
  }

  private void updatePositions(RunDemand run, boolean isWaiting) {
    Burst burst = run.burst;
    Owner owner = burst.owner;
    burst.waitingRuns.setEntry(
        run, isWaiting ? new Position(0, 0, run.getVirtualFinishNanos(), run) : null);
    owner.waitingBursts.setEntry(
        burst, addSlotCounts(burst.waitingRuns.findFirstEntry(), 0, burst.slotCount));
    waitingOwners.setEntry(
        owner, addSlotCounts(owner.waitingBursts.findFirstEntry(), owner.slotCount, 0));
  }

  private static @Nullable Position addSlotCounts(
      @Nullable Position position, int ownerSlotCount, int burstSlotCount) {
    return position == null
        ? null
        : new Position(
            position.ownerSlotCount() + ownerSlotCount,
            position.burstSlotCount() + burstSlotCount,
            position.finishNanos(),
            position.run());
  }

  private Burst joinBurst(Owner owner, long nowNanos) {
    if (owner.bursts.isEmpty() && ++competingOwnerCount > 1) {
      contendedUntilNanos = nowNanos + CONTENTION_NANOS;
    }
    if (owner.bursts.isEmpty()
        || nowNanos - owner.bursts.getLast().lastArrivalNanos > BURST_GAP_NANOS) {
      owner.bursts.add(new Burst(owner));
    }
    Burst burst = owner.bursts.getLast();
    burst.lastArrivalNanos = nowNanos;
    return burst;
  }
}
