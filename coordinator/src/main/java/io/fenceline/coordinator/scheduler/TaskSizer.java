package io.fenceline.coordinator.scheduler;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;

/**
 * Chooses the windows of a run's next task, and the threads that each evaluate a slice of them. See
 * docs/scheduling.md.
 */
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

  /** One thread stages and commits the results of all of a task's threads. */
  private static final long MAX_RESULT_BYTE_COUNT = 16 << 20;

  private TaskSizer() {}

  /** {@code workerSlotCount} is the slots of an average worker. */
  static WindowRange chooseWindows(
      RunDemand run, int slotShare, int workerSlotCount, double grantNanos) {
    WindowRange gap = run.getUnreservedWindows().listRanges().getFirst();
    CostEstimate cost = run.spec.flow().cost();
    if (cost.isSequential()) {
      return gap;
    }
    run.slotShare = slotShare;
    int unusedShare = Math.max(1, slotShare - run.countSlots());
    double sharedNanos = run.countUnreservedWindows() * run.getWindowNanos() / unusedShare;
    double sliceNanos =
        Math.max(computeSliceNanos(run, sharedNanos), MIN_GRANT_LATENCY_RATIO * grantNanos);
    long sliceCount = countSlices(run, gap, sliceNanos);
    long sliceByteCount = cost.windowByteCount() * Math.ceilDiv(gap.getWindowCount(), sliceCount);
    int threadCount =
        sliceByteCount == 0
            ? 1
            : Math.clamp(
                MAX_RESULT_BYTE_COUNT / sliceByteCount,
                1,
                Math.clamp(workerSlotCount, 1, unusedShare));
    long taskCount = Math.ceilDiv(sliceCount, threadCount);
    return new WindowRange(
        gap.start(), gap.start() + Math.ceilDiv(gap.getWindowCount(), taskCount));
  }

  /** Returns the threads of a task of {@code windows} on a worker with {@code workerSlotCount}. */
  static int countThreads(RunDemand run, WindowRange windows, int workerSlotCount) {
    int share = Math.max(1, run.slotShare);
    double sharedNanos = run.spec.windows().getWindowCount() * run.getWindowNanos() / share;
    return run.spec.flow().cost().windowByteCount() == 0
        ? 1
        : Math.clamp(
            countSlices(run, windows, computeSliceNanos(run, sharedNanos)),
            1,
            Math.clamp(workerSlotCount, 1, share));
  }

  private static long countSlices(RunDemand run, WindowRange windows, double sliceNanos) {
    return Math.clamp(
        Math.round(windows.getWindowCount() * run.getWindowNanos() / sliceNanos),
        1,
        Math.max(1, (int) Math.min(Integer.MAX_VALUE, windows.getWindowCount())));
  }

  /** Returns the work of one thread, if an even share would be {@code sharedNanos}. */
  private static double computeSliceNanos(RunDemand run, double sharedNanos) {
    return Math.max(Math.min(sharedNanos, MAX_TASK_NANOS), computeMinSliceNanos(run));
  }

  /**
   * With slices of length t, a run of work W takes t and repeats the overhead W / t times. The sum
   * of that latency and the weighted CPU time is least at t = sqrt(weight * W * overhead).
   */
  private static double computeMinSliceNanos(RunDemand run) {
    double overheadNanos = run.getSetupNanos() + PROTOCOL_NANOS;
    double workNanos = run.spec.windows().getWindowCount() * run.getWindowNanos();
    double weight = run.burst.getSlotClass() == SlotClass.LONG ? LONG_CPU_WEIGHT : SHORT_CPU_WEIGHT;
    return Math.clamp(
        Math.sqrt(weight * workNanos * overheadNanos),
        PROTOCOL_NANOS,
        EFFICIENT_OVERHEAD_RATIO * overheadNanos);
  }
}
