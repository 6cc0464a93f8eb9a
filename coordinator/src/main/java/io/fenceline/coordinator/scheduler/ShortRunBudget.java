package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides which short runs keep their priority while such runs have a backlog. If all did, they
 * would saturate the cores, and each would take several times as long. So the class keeps a part of
 * the cores for the users who have recently submitted least. Not thread-safe.
 */
final class ShortRunBudget {
  /** The queued work, for each slot, that is a backlog. */
  private static final double BACKLOG_NANOS_PER_SLOT = Times.SECOND;

  private static final double SHORT_SLOT_FRACTION = 0.1;
  private static final long HISTORY_NANOS = 10 * Times.SECOND;
  private static final int MAX_ARRIVAL_COUNT = 512;

  enum Admission {
    /** It arrived without a backlog. */
    NORMAL,
    /** It goes first, and may take any of the reserved slots. */
    PREFERRED,
    /** It keeps its turn for a slot, but gets cores and memory as a medium run does. */
    DEMOTED
  }

  /** {@code ownerNanos} is its owner's recently submitted work, with its own. */
  private record Arrival(long nowNanos, double workNanos, double ownerNanos) {}

  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private int slotCount;
  private boolean hasBacklog;

  /** {@code queuedNanos} is the waiting work of the short runs. */
  void updateBacklog(double queuedNanos, int newSlotCount) {
    slotCount = newSlotCount;
    hasBacklog = slotCount > 0 && queuedNanos > BACKLOG_NANOS_PER_SLOT * slotCount;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  Admission admitRun(RunOwner owner, double workNanos, long nowNanos) {
    double ownerNanos = owner.addSubmittedWork(workNanos, nowNanos);
    arrivals.add(new Arrival(nowNanos, workNanos, ownerNanos));
    while (arrivals.size() > MAX_ARRIVAL_COUNT
        || nowNanos - arrivals.getFirst().nowNanos > HISTORY_NANOS) {
      arrivals.removeFirst();
    }
    if (!hasBacklog) {
      return Admission.NORMAL;
    }
    double lighterNanos =
        arrivals.stream()
            .filter(arrival -> arrival.ownerNanos <= ownerNanos)
            .mapToDouble(Arrival::workNanos)
            .sum();
    long spanNanos =
        arrivals.size() < MAX_ARRIVAL_COUNT
            ? HISTORY_NANOS
            : nowNanos - arrivals.getFirst().nowNanos;
    return lighterNanos <= SHORT_SLOT_FRACTION * slotCount * spanNanos
        ? Admission.PREFERRED
        : Admission.DEMOTED;
  }
}
