package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.RunSpec;
import java.util.LinkedHashSet;
import java.util.Set;

/** Runs that one owner submitted together, such as a sweep. They share one part of its slots. */
final class Burst {

  final RunOwner owner;
  final Set<RunDemand> runs = new LinkedHashSet<>();
  final long firstArrivalNanos;
  long lastArrivalNanos;
  int slotCount;

  /** The work that its runs were estimated to need, and the work that their tasks did. */
  double estimatedNanos;

  double usedNanos;

  /** The ratio of measured to estimated work, and the completed tasks that have corrected it. */
  double costScale;

  int sampleCount;

  Burst(RunOwner owner, double costScale, long firstArrivalNanos) {
    this.firstArrivalNanos = firstArrivalNanos;
    this.owner = owner;
    this.costScale = costScale;
  }

  /** A long burst never becomes short again. */
  SlotClass getSlotClass() {
    return Math.max(estimatedNanos, usedNanos) > RunSpec.MAX_SHORT_RUN_NANOS
        ? SlotClass.LONG
        : SlotClass.SHORT;
  }
}
