package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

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
    int slotCount;
  }

  /** An owner's runs that need a task, in order. */
  private record OwnerQueue(OwnerShare share, Queue<RunDemand> runs) {}

  private static final Comparator<RunDemand> RUN_ORDER =
      Comparator.comparingDouble(RunDemand::getVirtualFinishNanos);
  private static final Comparator<OwnerQueue> OWNER_ORDER =
      Comparator.<OwnerQueue>comparingInt(queue -> queue.share().slotCount)
          .thenComparing(queue -> queue.runs().element(), RUN_ORDER);

  private final Map<String, OwnerShare> shares = new LinkedHashMap<>();
  private int rangeRunCount;

  RunDemand addRun(RunSpec spec, long nowNanos) {
    OwnerShare share = shares.computeIfAbsent(spec.owner(), _ -> new OwnerShare());
    var run = new RunDemand(spec, share, nowNanos);
    share.runs.add(run);
    rangeRunCount += spec.isStream() ? 0 : 1;
    return run;
  }

  void removeRun(RunDemand run) {
    OwnerShare share = requireNonNull(shares.get(run.spec.owner()));
    share.runs.remove(run);
    rangeRunCount -= run.spec.isStream() ? 0 : 1;
    if (share.runs.isEmpty()) {
      shares.remove(run.spec.owner());
    }
  }

  /** Returns the number of running runs that compete for slots. */
  int getRangeRunCount() {
    return rangeRunCount;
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
