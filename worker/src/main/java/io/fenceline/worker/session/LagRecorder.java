package io.fenceline.worker.session;

import io.fenceline.cluster.WaitHistogram;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;

/** Divides the time from each as-of time of a live attempt until its commit. Thread-safe. */
record LagRecorder(
    WaitHistogram histogram, LateWindowLog lateWindows, long startTime, boolean isRetry) {
  /** {@code times} are those of the stream's thread since its previous commit. */
  void recordPart(ResultPart part, PhaseTimes times, long commitTime) {
    ResultBlob blob = ResultBlob.open(part.content());
    for (long window = part.windows().start(); window < part.windows().end(); window++) {
      long asOfTime = blob.getEntry(window).asOfTime();
      // A new stream's history is no lag.
      if (isRetry || asOfTime >= startTime) {
        PhaseTimes lag = divideLag(times, asOfTime, commitTime);
        histogram.recordWait(lag);
        lateWindows.recordWindow(asOfTime, lag);
      }
    }
  }

  PhaseTimes divideLag(PhaseTimes times, long asOfTime, long commitTime) {
    long ownNanos = Math.max(0, commitTime - Math.max(asOfTime, startTime));
    long idleNanos = times.sumNanos() - ownNanos;
    // The thread either waited for the as-of time, or was still busy with an earlier window.
    PhaseTimes ownTimes =
        idleNanos > 0
            ? times.addNanos(Phase.INPUTS, -idleNanos).scaleTo(ownNanos)
            : times.addNanos(Phase.QUEUE, -idleNanos);
    return ownTimes.addNanos(Phase.LOST, Math.max(0, startTime - asOfTime));
  }
}
