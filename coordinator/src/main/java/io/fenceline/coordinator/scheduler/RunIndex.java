package io.fenceline.coordinator.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Orders waiting runs: the owner with the fewest slots and then the least recent use, that owner's
 * burst with the fewest slots, and that burst's shortest run.
 *
 * <p>Each level sorts the first positions of the level below, so a change costs logarithmic time.
 */
final class RunIndex {
  /** The sort key of a run. The components of higher levels are 0. */
  record Position(
      int ownerSlotCount,
      double usageRank,
      int burstSlotCount,
      double finishNanos,
      RunDemand run) {}

  static final Comparator<Position> ORDER =
      Comparator.comparingInt(Position::ownerSlotCount)
          .thenComparingDouble(Position::usageRank)
          .thenComparingInt(Position::burstSlotCount)
          .thenComparingDouble(Position::finishNanos)
          .thenComparingLong(position -> position.run().sequence);

  private final Map<Burst, SortedIndex<RunDemand, Position>> runsByBurst = new HashMap<>();
  private final Map<RunOwner, SortedIndex<Burst, Position>> burstsByOwner = new HashMap<>();
  private final SortedIndex<RunOwner, Position> owners = new SortedIndex<>(ORDER);

  @Nullable Position findFirstPosition() {
    return owners.findFirstEntry();
  }

  /** Adds or removes {@code run}, and records the changes of its burst and its owner. */
  void updateRun(RunDemand run, boolean isWaiting) {
    Burst burst = run.burst;
    RunOwner owner = burst.owner;
    Position first = isWaiting ? new Position(0, 0, 0, run.getVirtualFinishNanos(), run) : null;
    first = setEntry(runsByBurst, burst, run, first);
    if (first != null) {
      first = new Position(0, 0, burst.slotCount, first.finishNanos, first.run);
    }
    first = setEntry(burstsByOwner, owner, burst, first);
    if (first != null) {
      first =
          new Position(
              owner.slotCount,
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
