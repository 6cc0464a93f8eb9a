package io.fenceline.worker.live;

import io.fenceline.cluster.LatencyHistogram;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.TimeSource;
import io.fenceline.core.schedule.Schedule;

/** How long after its as-of time a step reaches each stage, which tells where a lag arises. */
record LagHistograms(LatencyHistogram input, LatencyHistogram fold, LatencyHistogram mirror) {
  LagHistograms(NodeMetrics metrics) {
    this(
        new LatencyHistogram(metrics, "live_input"),
        new LatencyHistogram(metrics, "live_fold"),
        new LatencyHistogram(metrics, "live_mirror"));
  }

  static void recordLag(LatencyHistogram stage, long asOfTime) {
    stage.recordCall(Schedule.subtractSaturating(TimeSource.SYSTEM.getWallNanos(), asOfTime));
  }
}
