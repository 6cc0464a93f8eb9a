package io.fenceline.protocol.gate;

import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.transport.Ack;

/**
 * What a shard knows of a run's wait, besides its attempts. Times are wall times.
 *
 * @param requestTime when its request reached a gateway; the submit time if that is not known
 * @param readyTime when it was last released or retried; the submit time if it never was
 * @param hasAllEvents whether the history of attempts reaches back to the submission
 * @param laterTimes the last commit and the first download, as far as this leader has seen them
 */
public record RunTrace(
    RunStatus status,
    boolean isStream,
    boolean hasInputFlows,
    long requestTime,
    long readyTime,
    boolean hasAllEvents,
    PhaseTimes laterTimes) {

  /** Reports the duration of a download. It is not logged, so another leader will not know it. */
  public record ReportDownload(RunId runId, long nanos) implements RunRequest<Ack> {}

  /** A linearizable read of a run's trace. */
  public record GetRunTrace(RunId runId) implements RunRequest<RunTrace> {}
}
