package io.fenceline.coordinator.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Orders waiting runs: a light user's burst without a slot, and else the owner with the fewest
 * slots and then the earliest virtual finish, that owner's burst with the fewest slots, and that
 * burst's shortest run.
 *
 * <p>Each level sorts the first positions of the level below, so a change costs logarithmic time.
 */
final class RunIndex {
  /** The sort key of a run. The components of higher levels are 0. */
  record Position(
      boolean isPreferred,
      int ownerSlotCount,
      double ownerFinishNanos,
      double usageRank,
      int burstSlotCount,
      double finishNanos,
      RunDemand run) {}

  static final Comparator<Position> ORDER =
      Comparator.comparing(Position::isPreferred, Comparator.reverseOrder())
          .thenComparingInt(Position::ownerSlotCount)
          .thenComparingDouble(Position::ownerFinishNanos)
          .thenComparingDouble(Position::usageRank)
          .thenComparingInt(Position::burstSlotCount)
          .thenComparingDouble(Position::finishNanos)
          .thenComparingLong(position -> position.run().sequence);

  private final Map<Burst, SortedIndex<RunDemand, Position>> runsByBurst = new HashMap<>();
  private final Map<RunOwner, SortedIndex<Burst, Position>> burstsByOwner = new HashMap<>();
  private final SortedIndex<RunOwner, Position> owners = new SortedIndex<>(ORDER);

  private final Map<RunOwner, Integer> burstCounts = new HashMap<>();
  final ServiceClock service = new ServiceClock();
  private final SlotClass slotClass;

  /** Creates an index of the runs of {@code slotClass}, in which only such slots count. */
  RunIndex(SlotClass slotClass) {
    this.slotClass = slotClass;
  }

  Optional<Position> findFirstPosition() {
    return Optional.ofNullable(owners.findFirstEntry());
  }

  /** Counts the bursts of its class, whether or not they wait. */
  void addBursts(RunOwner owner, int count) {
    burstCounts.merge(owner, count, Integer::sum);
    burstCounts.remove(owner, 0);
  }

  int countOwners() {
    return burstCounts.size();
  }

  int countBursts(RunOwner owner) {
    return burstCounts.getOrDefault(owner, 0);
  }

  /** Adds or removes {@code run}, and records the changes of its burst and its owner. */
  void updateRun(RunDemand run, boolean isWaiting) {
    Burst burst = run.burst;
    RunOwner owner = burst.owner;
    Position first =
        isWaiting && burst.getSlotClass() == slotClass
            ? new Position(false, 0, 0, 0, 0, run.getVirtualFinishNanos(), run)
            : null;
    first = setEntry(runsByBurst, burst, run, first);
    if (first != null) {
      boolean isPreferred =
          slotClass == SlotClass.SHORT
              && burst.admission == ShortRunBudget.Admission.PREFERRED
              && burst.slotCount == 0;
      first = new Position(isPreferred, 0, 0, 0, burst.slotCount, first.finishNanos, first.run);
    }
    first = setEntry(burstsByOwner, owner, burst, first);
    if (first != null) {
      first =
          new Position(
              first.isPreferred,
              owner.usedSlots.getCount(slotClass),
              service.computeFinishNanos(owner, first.run),
              owner.getUsageRank(),
              first.burstSlotCount,
              first.finishNanos,
              first.run);
    }
    owners.setEntry(owner, first);
  }

  /** Returns the first position among the children of {@code parent}. */
  private static <P, K> @Nullable Position setEntry(
      Map<P, SortedIndex<K, Position>> indexes, P parent, K child, @Nullable Position position) {
    SortedIndex<K, Position> index = indexes.computeIfAbsent(parent, _ -> new SortedIndex<>(ORDER));
    index.setEntry(child, position);
    Position first = index.findFirstEntry();
    if (first == null) {
      indexes.remove(parent);
    }
    return first;
  }
}
