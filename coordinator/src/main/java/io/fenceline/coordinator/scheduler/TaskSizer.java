package io.fenceline.coordinator.scheduler;

import io.fenceline.core.schedule.WindowRange;

/** Chooses the windows of a run's next task. See docs/scheduling.md. */
final class TaskSizer {
  /** The CPU time of a task's grant, plan, staging and commit, in all nodes. */
  private static final double PROTOCOL_NANOS = 10e6;

  /** A task this many times as long as its overhead is efficient, whatever its run. */
  private static final double EFFICIENT_OVERHEAD_RATIO = 4;

  /** The latency that a unit of CPU time is worth, in a short or medium burst and in a long one. */
  private static final double SHORT_CPU_WEIGHT = 0.25;

  private static final double LONG_CPU_WEIGHT = 1;

  /** Bounds the wait for a slot and the work that a fault loses, unless the setup is longer. */
  private static final double MAX_TASK_NANOS = 500e6;

  /** A task holds its slot through its grant, staging and commit, and must compute for longer. */
  private static final int MIN_GRANT_LATENCY_RATIO = 4;

  private TaskSizer() {}

  static WindowRange chooseWindows(RunDemand run, int slotShare, double grantNanos) {
    WindowRange gap = run.getUnreservedWindows().listRanges().getFirst();
    if (run.spec.flow().cost().isSequential()) {
      return gap;
    }
    int unusedShare = Math.max(1, slotShare - run.listPlacements().size());
    double sharedNanos = run.countUnreservedWindows() * run.getWindowNanos() / unusedShare;
    double taskNanos =
        Math.max(
            Math.min(sharedNanos, MAX_TASK_NANOS),
            Math.max(computeMinTaskNanos(run), MIN_GRANT_LATENCY_RATIO * grantNanos));
    long taskCount =
        Math.max(1, Math.round(gap.getWindowCount() * run.getWindowNanos() / taskNanos));
    return new WindowRange(
        gap.start(), gap.start() + Math.ceilDiv(gap.getWindowCount(), taskCount));
  }

  /**
   * With tasks of length t, a run of work W takes t and repeats the overhead W / t times. The sum
   * of that latency and the weighted CPU time is least at t = sqrt(weight * W * overhead).
   */
  private static double computeMinTaskNanos(RunDemand run) {
    double overheadNanos = run.getSetupNanos() + PROTOCOL_NANOS;
    double workNanos = run.spec.windows().getWindowCount() * run.getWindowNanos();
    double weight = run.burst.getSlotClass() == SlotClass.LONG ? LONG_CPU_WEIGHT : SHORT_CPU_WEIGHT;
    return Math.clamp(
        Math.sqrt(weight * workNanos * overheadNanos),
        PROTOCOL_NANOS,
        EFFICIENT_OVERHEAD_RATIO * overheadNanos);
  }
}
