package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.protocol.gate.RunSpec;
import java.util.LinkedHashSet;
import java.util.Set;

/** Similar runs that one owner submitted together, such as a sweep. They are ranked as one. */
final class Burst {

  private static final long MAX_GAP_NANOS = 500 * Times.MILLISECOND;

  /** It takes new runs for this time, so that its past work cannot make all later ones long. */
  private static final long MAX_SPAN_NANOS = 5 * Times.SECOND;

  /** A small run does not take the rank of a large one that its owner submits beside it. */
  private static final double MAX_SIZE_RATIO = 4;

  private static final int MIN_SWEEP_RUN_COUNT = 4;
  private static final int MIN_SWEEP_HOST_COUNT = 4;

  /** The CPU time that is worth sending a sweep's inputs to a further host. */
  private static final double WORK_NANOS_PER_HOST = 20 * Times.SECOND;

  /** However little it computes, a run holds a slot through its grant, staging and commit. */
  private static final double RUNS_PER_HOST = 50;

  /** A sweep's hosts double in this time, because they may be busy or lack the memory. */
  private static final double HOST_DOUBLING_NANOS = 10 * Times.SECOND;

  final RunOwner owner;
  final Set<RunDemand> runs = new LinkedHashSet<>();
  private final long firstArrivalNanos;
  private final double firstRunNanos;
  long lastArrivalNanos;
  int arrivalCount;
  int slotCount;

  /** That of its latest run. */
  ShortRunBudget.Admission admission = ShortRunBudget.Admission.NORMAL;

  /** The work that its runs were estimated to need, and the CPU time that their tasks used. */
  double estimatedNanos;

  double usedNanos;

  /** The ratio of measured to estimated work, and the completed tasks that have corrected it. */
  double costScale;

  int sampleCount;

  Burst(RunOwner owner, double costScale, double firstRunNanos, long firstArrivalNanos) {
    this.firstRunNanos = firstRunNanos;
    this.firstArrivalNanos = firstArrivalNanos;
    this.owner = owner;
    this.costScale = costScale;
  }

  /** Returns the CPU time by which its runs are ranked. It never falls. */
  double getWorkNanos() {
    return Math.max(estimatedNanos, usedNanos);
  }

  /** Returns the work by which workers rank its tasks. */
  double getCoreRankNanos() {
    return admission == ShortRunBudget.Admission.DEMOTED && getSlotClass() == SlotClass.SHORT
        ? RunSpec.MAX_SHORT_RUN_NANOS + getWorkNanos()
        : getWorkNanos();
  }

  /** Returns whether it has had several runs, which usually read the same inputs. */
  boolean isSweep() {
    return arrivalCount >= MIN_SWEEP_RUN_COUNT;
  }

  long computeMaxHostCount(long nowNanos) {
    double growth = Math.pow(2, (nowNanos - firstArrivalNanos) / HOST_DOUBLING_NANOS);
    double neededCount =
        Math.max(getWorkNanos() / WORK_NANOS_PER_HOST, arrivalCount / RUNS_PER_HOST);
    return (long) (growth * Math.max(MIN_SWEEP_HOST_COUNT, neededCount));
  }

  SlotClass getSlotClass() {
    return SlotClass.ofWork(getWorkNanos());
  }

  /** Returns whether a run with the estimate {@code runNanos} that arrives now belongs to it. */
  boolean acceptsRun(double runNanos, long nowNanos) {
    return nowNanos - lastArrivalNanos <= MAX_GAP_NANOS
        && nowNanos - firstArrivalNanos <= MAX_SPAN_NANOS
        && Math.max(runNanos, firstRunNanos) <= MAX_SIZE_RATIO * Math.min(runNanos, firstRunNanos);
  }
}
