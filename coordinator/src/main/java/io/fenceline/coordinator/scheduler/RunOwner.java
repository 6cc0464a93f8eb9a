package io.fenceline.coordinator.scheduler;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** One user's running runs, slots and recent use. Only its range runs are in {@code bursts}. */
final class RunOwner {
  private static final double USAGE_HALF_LIFE_NANOS = 10e9;

  final SequencedSet<Burst> bursts = new LinkedHashSet<>();
  final SlotCounts usedSlots = new SlotCounts();
  int runCount;

  /**
   * The logarithm of its slot time, each part weighted by a factor that doubles every half-life. So
   * owners compare as their decayed usages do, and no key changes merely because time passes.
   */
  private double usageRank = Double.NEGATIVE_INFINITY;

  private double submittedNanos;
  private long lastSubmissionNanos;

  /** Adds the work of a short run, and returns the decayed sum of them all. */
  double addSubmittedWork(double workNanos, long nowNanos) {
    double ageNanos = (double) Math.max(0, nowNanos - lastSubmissionNanos);
    submittedNanos = submittedNanos * Math.pow(0.5, ageNanos / USAGE_HALF_LIFE_NANOS) + workNanos;
    lastSubmissionNanos = nowNanos;
    return submittedNanos;
  }

  double getUsageRank() {
    return usageRank;
  }

  void addUsage(long slotNanos, long nowNanos) {
    double addedRank =
        Math.log((double) Math.max(1, slotNanos)) + Math.log(2) * nowNanos / USAGE_HALF_LIFE_NANOS;
    usageRank =
        Math.max(usageRank, addedRank) + Math.log1p(Math.exp(-Math.abs(usageRank - addedRank)));
  }
}
