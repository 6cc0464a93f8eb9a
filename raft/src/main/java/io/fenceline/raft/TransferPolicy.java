package io.fenceline.raft;

import io.fenceline.core.Times;

/**
 * Decides when a coordinator returns groups to their preferred leaders. A successor has not
 * compiled a leader's code, so a transfer under load delays requests for seconds. Not thread-safe.
 */
final class TransferPolicy {
  private static final long SAMPLE_NANOS = 5 * Times.SECOND;
  private static final double MAX_QUIET_ENTRIES_PER_SECOND = 20;
  private static final double MIN_BUSY_CPU_FRACTION = 0.5;

  private record Sample(long nowNanos, long entryCount, long cpuNanos) {}

  private final int processorCount;
  private Sample start;
  private boolean allowsTransfer;

  TransferPolicy(int processorCount, long nowNanos) {
    this.processorCount = processorCount;
    start = new Sample(nowNanos, 0, 0);
  }

  /** {@code entryCount} is that of all groups' logs, and {@code cpuNanos} that of this process. */
  void recordSample(long nowNanos, long entryCount, long cpuNanos) {
    double elapsedNanos = (double) (nowNanos - start.nowNanos);
    if (elapsedNanos >= SAMPLE_NANOS) {
      double entriesPerSecond = (entryCount - start.entryCount) * (Times.SECOND / elapsedNanos);
      double cpuFraction = (cpuNanos - start.cpuNanos) / elapsedNanos / processorCount;
      allowsTransfer =
          entriesPerSecond <= MAX_QUIET_ENTRIES_PER_SECOND || cpuFraction >= MIN_BUSY_CPU_FRACTION;
      start = new Sample(nowNanos, entryCount, cpuNanos);
    }
  }

  /** Returns whether few requests would be delayed, or this coordinator lacks the capacity. */
  boolean allowsTransfer() {
    return allowsTransfer;
  }
}
