package io.fenceline.protocol.gate;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.lease.Lease;

/**
 * A leased task, as its worker receives it.
 *
 * @param windows the task's unfinished windows, which the attempt must publish in order
 * @param isPublished whether all of them were published at the grant, so that none needs staging
 * @param attemptIndex the number of consecutive attempts that ended without progress
 * @param workNanos the CPU time that its run or sweep needs. Smaller runs get cores first
 * @param sliceCount the most ranges of its windows that should be evaluated at once
 * @param threadCount the most threads for those slices and their stages
 */
public record Assignment(
    Lease lease,
    TaskKind kind,
    RunSpec run,
    WindowRange windows,
    boolean isPublished,
    int attemptIndex,
    long workNanos,
    int sliceCount,
    int threadCount) {
  public Assignment(
      Lease lease,
      TaskKind kind,
      RunSpec run,
      WindowRange windows,
      boolean isPublished,
      int attemptIndex) {
    this(lease, kind, run, windows, isPublished, attemptIndex, 0, 1, 1);
  }

  /** Returns whether it gets only the cores that streams and short runs leave. */
  public boolean isLong() {
    return workNanos > RunSpec.MAX_SHORT_RUN_NANOS;
  }

  /** Returns whether it is long, but of a run that needs only a few CPU-seconds. */
  public boolean isMedium() {
    return isLong() && workNanos <= (long) RunSpec.MAX_MEDIUM_RUN_NANOS;
  }
}
