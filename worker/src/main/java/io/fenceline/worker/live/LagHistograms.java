package io.fenceline.worker.live;

import io.fenceline.cluster.NodeMetrics;
import io.fenceline.cluster.WaitHistogram;
import io.fenceline.core.TimeSource;
import io.fenceline.core.schedule.Schedule;

/** How long after its as-of time a step reaches each stage, which tells where a lag arises. */
record LagHistograms(WaitHistogram input, WaitHistogram fold, WaitHistogram mirror) {
  LagHistograms(NodeMetrics metrics) {
    this(
        metrics.getCountedHistogram("live_input"),
        metrics.getCountedHistogram("live_fold"),
        metrics.getCountedHistogram("live_mirror"));
  }

  static void recordLag(WaitHistogram stage, long asOfTime) {
    stage.recordWait(Schedule.subtractSaturating(TimeSource.SYSTEM.getWallNanos(), asOfTime));
  }
}
