package io.fenceline.protocol.gate;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.lease.Lease;

/**
 * A leased task, as its worker receives it.
 *
 * @param windows the task's unfinished windows, which the attempt must publish in order
 * @param isPublished whether all of them were published at the grant, so that none needs staging
 * @param attemptIndex the number of consecutive attempts that ended without progress
 * @param isLong whether it belongs to a long run or to a sweep, and so yields the CPU to others
 */
public record Assignment(
    Lease lease,
    TaskKind kind,
    RunSpec run,
    WindowRange windows,
    boolean isPublished,
    int attemptIndex,
    boolean isLong) {
  public Assignment(
      Lease lease,
      TaskKind kind,
      RunSpec run,
      WindowRange windows,
      boolean isPublished,
      int attemptIndex) {
    this(lease, kind, run, windows, isPublished, attemptIndex, false);
  }
}
