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

  /** A stage's thread that has less work gains little beside the task's other waits. */
  private static final double MIN_STAGE_THREAD_NANOS = 20e6;

  /** The slices that a task evaluates at once, and its threads for them and their stages. */
  record Parallelism(int sliceCount, int threadCount) {
    static final Parallelism NONE = new Parallelism(1, 1);
  }

  private final RunDemand run;
  private final CostEstimate cost;
  private final int maxThreadCount;

  /** The part of a window's CPU time that only slices can divide. */
  private final double serialWindowNanos;

  private TaskSizer(RunDemand run, int slotCount, int workerSlotCount) {
    this.run = run;
    cost = run.spec.flow().cost();
    maxThreadCount = cost.allowsThreads() ? Math.clamp(workerSlotCount, 1, slotCount) : 1;
    double stageNanos = cost.stageWindowNanos() * run.burst.costScale;
    serialWindowNanos = run.getWindowNanos() - stageNanos + stageNanos / maxThreadCount;
  }

  /** {@code workerSlotCount} is the slots of an average worker. */
  static WindowRange chooseWindows(
      RunDemand run, int slotShare, int workerSlotCount, double grantNanos) {
    WindowRange gap = run.getUnreservedWindows().listRanges().getFirst();
    if (run.spec.flow().cost().isSequential()) {
      return gap;
    }
    run.slotShare = slotShare;
    int unusedShare = Math.max(1, slotShare - run.countSlots());
    var sizer = new TaskSizer(run, unusedShare, workerSlotCount);
    double sliceNanos =
        Math.max(
            sizer.computeSliceNanos(run.countUnreservedWindows(), unusedShare),
            MIN_GRANT_LATENCY_RATIO * grantNanos);
    long sliceCount = sizer.countSlices(gap, sliceNanos);
    long taskCount =
        Math.ceilDiv(
            sliceCount, sizer.countTaskSlices(Math.ceilDiv(gap.getWindowCount(), sliceCount)));
    return new WindowRange(
        gap.start(), gap.start() + Math.ceilDiv(gap.getWindowCount(), taskCount));
  }

  /** Divides a task of {@code windows} on a worker with {@code workerSlotCount}. */
  static Parallelism chooseParallelism(RunDemand run, WindowRange windows, int workerSlotCount) {
    int share = Math.max(1, run.slotShare);
    var sizer = new TaskSizer(run, share, workerSlotCount);
    double sliceNanos = sizer.computeSliceNanos(run.spec.windows().getWindowCount(), share);
    int sliceCount = (int) Math.min(sizer.countSlices(windows, sliceNanos), sizer.maxThreadCount);
    int threadCount = sliceCount * sizer.countSliceThreads(windows.getWindowCount() / sliceCount);
    return new Parallelism(sliceCount, Math.min(threadCount, sizer.maxThreadCount));
  }

  private long countSlices(WindowRange windows, double sliceNanos) {
    long count = Math.round(windows.getWindowCount() * serialWindowNanos / sliceNanos);
    return Math.max(1, Math.min(count, windows.getWindowCount()));
  }

  /** Returns how many slices of {@code windowCount} windows one task should have. */
  private int countTaskSlices(long windowCount) {
    return Math.clamp(
        MAX_RESULT_BYTE_COUNT / Math.max(1, cost.windowByteCount() * windowCount),
        1,
        maxThreadCount / countSliceThreads(windowCount));
  }

  /** Gives a slice the threads with which its stages take at most half as long as the rest. */
  private int countSliceThreads(long windowCount) {
    double stageNanos = cost.stageSetupNanos() + (double) cost.stageWindowNanos() * windowCount;
    double restNanos = cost.setupNanos() + (double) cost.windowNanos() * windowCount - stageNanos;
    double threadNanos = Math.max(restNanos / 2, MIN_STAGE_THREAD_NANOS / run.burst.costScale);
    return Math.clamp((long) Math.ceil(stageNanos / threadNanos), 1, maxThreadCount);
  }

  /** Returns the serial work of one slice, if {@code slotCount} slots share the windows. */
  private double computeSliceNanos(long windowCount, int slotCount) {
    double sharedNanos = windowCount * run.getWindowNanos() / slotCount;
    return Math.max(Math.min(sharedNanos, MAX_TASK_NANOS), computeMinSliceNanos());
  }

  /**
   * With slices of length t, a run of serial work W takes t and repeats the overhead W / t times.
   * The sum of that latency and the weighted CPU time is least at t = sqrt(weight * W * overhead).
   */
  private double computeMinSliceNanos() {
    double overheadNanos = run.getSetupNanos() + PROTOCOL_NANOS;
    double workNanos = run.spec.windows().getWindowCount() * serialWindowNanos;
    double weight = run.burst.getSlotClass() == SlotClass.LONG ? LONG_CPU_WEIGHT : SHORT_CPU_WEIGHT;
    // A repeated warm-up of stages also occupies the threads that would shorten the others.
    double stageNanos = cost.stageSetupNanos() * run.burst.costScale;
    return Math.clamp(
        Math.sqrt(workNanos * (weight * (overheadNanos - stageNanos) + stageNanos)),
        PROTOCOL_NANOS,
        EFFICIENT_OVERHEAD_RATIO * overheadNanos);
  }
}
