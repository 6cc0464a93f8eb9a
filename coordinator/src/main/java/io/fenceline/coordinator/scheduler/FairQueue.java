package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.RunSpec;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Orders the runs of all shards: the owner with the fewest slots first, then the shortest run. */
final class FairQueue {
  /** One owner's running runs, and the slots that they use. */
  static final class OwnerShare {
    private final Set<RunDemand> runs = new LinkedHashSet<>();
    private int rangeRunCount;
    int slotCount;
  }

  /** An owner's runs that need a task, in order. */
  private record OwnerQueue(OwnerShare share, Queue<RunDemand> runs) {}

  /** How long after two owners have competed for slots a further arrival is expected. */
  private static final long CONTENTION_NANOS = 10 * Times.SECOND;

  private static final Comparator<RunDemand> RUN_ORDER =
      Comparator.comparingDouble(RunDemand::getVirtualFinishNanos);
  private static final Comparator<OwnerQueue> OWNER_ORDER =
      Comparator.<OwnerQueue>comparingInt(queue -> queue.share().slotCount)
          .thenComparing(queue -> queue.runs().element(), RUN_ORDER);

  private final Map<String, OwnerShare> shares = new LinkedHashMap<>();
  private int rangeOwnerCount;
  private long contendedUntilNanos = Long.MIN_VALUE;

  RunDemand addRun(RunSpec spec, long nowNanos) {
    OwnerShare share = shares.computeIfAbsent(spec.owner(), _ -> new OwnerShare());
    var run = new RunDemand(spec, share, nowNanos);
    share.runs.add(run);
    if (!spec.isStream() && share.rangeRunCount++ == 0 && ++rangeOwnerCount > 1) {
      contendedUntilNanos = nowNanos + CONTENTION_NANOS;
    }
    return run;
  }

  void removeRun(RunDemand run) {
    OwnerShare share = getShare(run);
    share.runs.remove(run);
    if (!run.spec.isStream() && --share.rangeRunCount == 0) {
      rangeOwnerCount--;
    }
    if (share.runs.isEmpty()) {
      shares.remove(run.spec.owner());
    }
  }

  /**
   * Returns the most slots that one owner may use. Under contention, a quarter stays free for
   * arrivals.
   */
  int computeOwnerLimit(int slotCount, long nowNanos) {
    return nowNanos < contendedUntilNanos ? slotCount - slotCount / 4 : slotCount;
  }

  int countOwnerSlots(RunDemand run) {
    return getShare(run).slotCount;
  }

  /** Returns a run's part of its owner's share of the slots, which is 0 for one of many runs. */
  int computeRunShare(RunDemand run, int slotCount, long nowNanos) {
    return Math.min(slotCount / rangeOwnerCount, computeOwnerLimit(slotCount, nowNanos))
        / getShare(run).rangeRunCount;
  }

  private OwnerShare getShare(RunDemand run) {
    return requireNonNull(shares.get(run.spec.owner()));
  }

  Map<String, Integer> countRunsByOwner() {
    Map<String, Integer> counts = new TreeMap<>();
    shares.forEach((owner, share) -> counts.put(owner, share.runs.size()));
    return counts;
  }

  /**
   * Offers runs to {@code placeTask} in order, until none is left. A run is offered again after it
   * was given a task, and not again after {@code placeTask} returned false.
   */
  void drainRuns(Predicate<RunDemand> placeTask) {
    Queue<OwnerQueue> owners = new PriorityQueue<>(OWNER_ORDER);
    for (OwnerShare share : shares.values()) {
      List<RunDemand> runs =
          share.runs.stream()
              .filter(run -> run.countUnreservedWindows() > 0)
              .sorted(RUN_ORDER)
              .toList();
      if (!runs.isEmpty()) {
        owners.add(new OwnerQueue(share, new ArrayDeque<>(runs)));
      }
    }
    while (!owners.isEmpty()) {
      OwnerQueue owner = owners.remove();
      RunDemand run = owner.runs().element();
      if (!placeTask.test(run) || run.countUnreservedWindows() == 0) {
        owner.runs().remove();
      }
      if (!owner.runs().isEmpty()) {
        owners.add(owner);
      }
    }
  }
}
