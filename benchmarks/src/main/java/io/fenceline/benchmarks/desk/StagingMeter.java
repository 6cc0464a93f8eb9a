package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.client.FencelineClient;

/** Samples the cluster's uncommitted bytes, which include those that faults have orphaned. */
record StagingMeter(FencelineClient client, TrialClock clock) {
  private static final int INTERVAL_SECONDS = 5;

  /** The last fault of a worker begins 30 s before the end, so this is 60 s after it. */
  private static final int SETTLING_SECONDS = 30;

  /** Returns the peak during the trial and the final size, once the latter is known. */
  String measureStaging(int durationSeconds) {
    long peakByteCount = 0;
    for (int second = 0; second < durationSeconds; second += INTERVAL_SECONDS) {
      clock.waitUntil(second);
      peakByteCount = Math.max(peakByteCount, client.getClusterStatus().stagedBytes());
    }
    clock.waitUntil(durationSeconds + SETTLING_SECONDS);
    return "peak %.1f MB; %.1f MB at %d s after the end"
        .formatted(
            peakByteCount / 1e6, client.getClusterStatus().stagedBytes() / 1e6, SETTLING_SECONDS);
  }
}
