package io.fenceline.coordinator.scheduler;

import io.fenceline.core.schedule.WindowRange;

/** Chooses the windows of a run's next task. See docs/scheduling.md. */
final class TaskSizer {
  /** Below this, the grant, the staging and the commit cost more than the computation. */
  private static final double MIN_TASK_NANOS = 10e6;

  /** The same bound while other users could use the CPU time that this overhead takes. */
  private static final double MIN_CONTENDED_TASK_NANOS = 60e6;

  /** Bounds the wait for a slot and the work that a fault loses, unless the setup is longer. */
  private static final double MAX_TASK_NANOS = 500e6;

  /** The same bound while runs outnumber slots, so that slots turn over quickly. */
  private static final double MAX_QUEUED_TASK_NANOS = 200e6;

  /**
   * The least ratio of window time to setup time: for the only user, for one of several, and for a
   * run with few slots.
   */
  private static final double IDLE_SETUP_RATIO = 0.5;

  private static final double CONTENDED_SETUP_RATIO = 2;

  private static final double BUSY_SETUP_RATIO = 4;
  private static final int MIN_IDLE_SLOT_SHARE = 4;

  /**
   * A run gets tasks below the busy ratio only while their setups together take this time, or they
   * are this few.
   */
  private static final double SETUP_BUDGET_NANOS = 200e6;

  private static final int MIN_BUDGETED_TASK_COUNT = 4;

  /** A task holds its slot through its grant, staging and commit, and must compute for longer. */
  private static final int MIN_GRANT_LATENCY_RATIO = 4;

  private TaskSizer() {}

  static WindowRange chooseWindows(
      RunDemand run, int slotShare, boolean isContended, double grantNanos) {
    int unusedShare = slotShare - run.listPlacements().size();
    double remainingNanos = run.countUnreservedWindows() * run.getWindowNanos();
    double setupRatio = selectSetupRatio(slotShare, isContended);
    double minNanos =
        Math.max(
            isContended ? MIN_CONTENDED_TASK_NANOS : MIN_TASK_NANOS,
            Math.max(run.getSetupNanos() * setupRatio, computeBudgetedTaskNanos(run)));
    double maxNanos =
        Math.max(
            slotShare == 0 ? MAX_QUEUED_TASK_NANOS : MAX_TASK_NANOS,
            run.getSetupNanos() * BUSY_SETUP_RATIO);
    double taskNanos =
        Math.max(
            MIN_GRANT_LATENCY_RATIO * grantNanos,
            Math.clamp(remainingNanos / Math.max(1, unusedShare), minNanos, maxNanos));

    WindowRange gap = run.getUnreservedWindows().listRanges().getFirst();
    if (run.spec.flow().cost().isSequential()) {
      return gap;
    }
    long taskCount =
        Math.max(1, Math.round(gap.getWindowCount() * run.getWindowNanos() / taskNanos));
    return new WindowRange(
        gap.start(), gap.start() + Math.ceilDiv(gap.getWindowCount(), taskCount));
  }

  private static double computeBudgetedTaskNanos(RunDemand run) {
    double taskCount =
        Math.max(MIN_BUDGETED_TASK_COUNT, SETUP_BUDGET_NANOS / Math.max(1, run.getSetupNanos()));
    return Math.min(
        run.getSetupNanos() * BUSY_SETUP_RATIO,
        run.spec.windows().getWindowCount() * run.getWindowNanos() / taskCount);
  }

  private static double selectSetupRatio(int slotShare, boolean isContended) {
    if (slotShare < MIN_IDLE_SLOT_SHARE) {
      return BUSY_SETUP_RATIO;
    }
    return isContended ? CONTENDED_SETUP_RATIO : IDLE_SETUP_RATIO;
  }
}
