package io.fenceline.coordinator.scheduler;

import java.util.LinkedHashSet;
import java.util.Set;

/** Runs that one owner submitted together, such as a sweep. They share one part of its slots. */
final class Burst {
  /** About the most work for which a user waits at the keyboard. */
  private static final double MAX_SHORT_NANOS = 2e9;

  final RunOwner owner;
  final Set<RunDemand> runs = new LinkedHashSet<>();
  long lastArrivalNanos;
  int slotCount;

  /** The slot time that its runs were estimated to need, and the time that their tasks took. */
  double estimatedNanos;

  double usedNanos;

  /** The ratio of measured to estimated work, and the completed tasks that have corrected it. */
  double costScale;

  int sampleCount;

  Burst(RunOwner owner, double costScale) {
    this.owner = owner;
    this.costScale = costScale;
  }

  /** Once it holds, it always does. */
  boolean isLong() {
    return Math.max(estimatedNanos, usedNanos) > MAX_SHORT_NANOS;
  }
}
