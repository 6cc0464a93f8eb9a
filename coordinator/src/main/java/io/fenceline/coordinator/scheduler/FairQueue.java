package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.RunSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Orders the range runs of all shards: the owner with the fewest slots first, then that owner's
 * burst with the fewest, then the shortest run.
 */
final class FairQueue {
  /** How long after two owners have competed for slots a further arrival is expected. */
  private static final long CONTENTION_NANOS = 10 * Times.SECOND;

  /** A run joins the burst of its owner's previous run if it follows within this time. */
  private static final long BURST_GAP_NANOS = 500 * Times.MILLISECOND;

  private static final Comparator<RunDemand> RUN_ORDER =
      Comparator.comparingDouble(RunDemand::getVirtualFinishNanos);
  private static final Comparator<Queue<RunDemand>> BURST_ORDER =
      Comparator.comparing(
          Queue::element,
          Comparator.<RunDemand>comparingInt(run -> run.burst.owner.slotCount)
              .thenComparingInt(run -> run.burst.slotCount)
              .thenComparing(RUN_ORDER));

  /** One owner's running runs. Only its range runs are in {@code bursts}. */
  private static final class Owner {
    final SequencedSet<Burst> bursts = new LinkedHashSet<>();
    int runCount;
    int slotCount;
  }

  /** Runs that one owner submitted together, such as a sweep. They share one part of its slots. */
  static final class Burst {
    private final Owner owner;
    private final Set<RunDemand> runs = new LinkedHashSet<>();
    private long lastArrivalNanos;
    private int slotCount;

    private Burst(Owner owner) {
      this.owner = owner;
    }

    void addSlots(int count) {
      slotCount += count;
      owner.slotCount += count;
    }

    List<RunDemand> listRuns(RunGroup group) {
      return runs.stream().filter(run -> group.equals(run.spec.group())).toList();
    }

    long getLastArrivalNanos() {
      return lastArrivalNanos;
    }

    int getOwnerSlotCount() {
      return owner.slotCount;
    }
  }

  private final Map<String, Owner> owners = new LinkedHashMap<>();
  private int competingOwnerCount;
  private long contendedUntilNanos = Long.MIN_VALUE;

  RunDemand addRun(RunSpec spec, long nowNanos) {
    Owner owner = owners.computeIfAbsent(spec.owner(), _ -> new Owner());
    owner.runCount++;
    var run =
        new RunDemand(
            spec, spec.isStream() ? new Burst(owner) : joinBurst(owner, nowNanos), nowNanos);
    run.burst.runs.add(run);
    return run;
  }

  void removeRun(RunDemand run) {
    Owner owner = run.burst.owner;
    run.burst.runs.remove(run);
    if (run.burst.runs.isEmpty() && owner.bursts.remove(run.burst) && owner.bursts.isEmpty()) {
      competingOwnerCount--;
    }
    if (--owner.runCount == 0) {
      owners.remove(run.spec.owner());
    }
  }

  /**
   * Returns the most slots that the owner of {@code run} may use. Under contention, a quarter stays
   * free for arrivals. A sweep gets fewer, because busy slots also slow each other's memory
   * accesses.
   */
  int computeOwnerLimit(RunDemand run, int slotCount, long nowNanos) {
    if (!isContended(nowNanos)) {
      return slotCount;
    }
    return run.spec.group() == null ? slotCount - slotCount / 4 : Math.ceilDiv(slotCount, 3);
  }

  /** Returns whether owners have recently competed for slots. */
  boolean isContended(long nowNanos) {
    return nowNanos < contendedUntilNanos;
  }

  /**
   * Returns the part of its owner's slots that a range run or its group gets: 0 for one of many.
   */
  int computeRunShare(RunDemand run, int slotCount, long nowNanos) {
    int ownerShare =
        Math.min(slotCount / competingOwnerCount, computeOwnerLimit(run, slotCount, nowNanos));
    int groupRunCount = run.spec.group() == null ? 1 : run.spec.group().runCount();
    return ownerShare
        / run.burst.owner.bursts.size()
        / Math.ceilDiv(run.burst.runs.size(), groupRunCount);
  }

  Map<String, Integer> countRunsByOwner() {
    Map<String, Integer> counts = new TreeMap<>();
    owners.forEach((name, owner) -> counts.put(name, owner.runCount));
    return counts;
  }

  /**
   * Offers runs to {@code placeTask} in order, until it has placed {@code maxTaskCount} tasks. A
   * run is not offered again after {@code placeTask} returned false.
   */
  void drainRuns(int maxTaskCount, Predicate<RunDemand> placeTask) {
    List<Queue<RunDemand>> queues = listBurstQueues();
    for (int taskCount = 0; taskCount < maxTaskCount && !queues.isEmpty(); ) {
      Queue<RunDemand> queue = Collections.min(queues, BURST_ORDER);
      // Another run of its group can have reserved its last windows.
      boolean isPlaced =
          queue.element().countUnreservedWindows() > 0 && placeTask.test(queue.element());
      taskCount += isPlaced ? 1 : 0;
      if (!isPlaced || queue.element().countUnreservedWindows() == 0) {
        queue.remove();
        queues.removeIf(Queue::isEmpty);
      }
    }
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

  /** Returns, for each burst that needs a task, its runs that do, in order. */
  private List<Queue<RunDemand>> listBurstQueues() {
    List<Queue<RunDemand>> queues = new ArrayList<>();
    for (Owner owner : owners.values()) {
      for (Burst burst : owner.bursts) {
        List<RunDemand> runs =
            burst.runs.stream()
                .filter(run -> run.countUnreservedWindows() > 0)
                .sorted(RUN_ORDER)
                .toList();
        if (!runs.isEmpty()) {
          queues.add(new ArrayDeque<>(runs));
        }
      }
    }
    return queues;
  }
}
