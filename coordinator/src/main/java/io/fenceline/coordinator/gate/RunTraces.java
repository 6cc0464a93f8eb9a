package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunTrace;
import io.fenceline.protocol.gate.Supervision;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.Ack;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Answers for the traces of runs. What follows a run's last log entry is known only to the leader,
 * which keeps it for the newest runs. Confined to the shard's group lock.
 */
final class RunTraces {
  private static final int MAX_RUN_COUNT = 10_000;

  private final SequencedMap<RunId, PhaseTimes> laterTimesByRun = new LinkedHashMap<>();

  /** Records how long the last entry of {@code run} took from its proposal until {@code now}. */
  void recordEnd(Run run, LogTime now) {
    if (run.finishTime != null) {
      putTimes(
          run.spec.runId(),
          PhaseTimes.EMPTY.addNanos(Phase.COMMIT, now.wallNanos() - run.finishTime));
    }
  }

  /** Keeps only a run's first download. */
  Ack recordDownload(RunTrace.ReportDownload report) {
    PhaseTimes times = laterTimesByRun.getOrDefault(report.runId(), PhaseTimes.EMPTY);
    if (times.getNanos(Phase.DOWNLOAD) == 0) {
      putTimes(report.runId(), times.addNanos(Phase.DOWNLOAD, report.nanos()));
    }
    return Ack.INSTANCE;
  }

  RunTrace readTrace(GateState state, RunId runId) {
    Run run = state.runs.requireRun(runId);
    return new RunTrace(
        run.toStatus(),
        run.spec.isStream(),
        run.spec.supervision() == Supervision.HELD,
        Math.min(run.submitTime, requireNonNullElse(run.requestTime, run.submitTime)),
        requireNonNullElse(run.readyTime, run.submitTime),
        state.history.retainsEventsSince(run.submitTime),
        laterTimesByRun.getOrDefault(runId, PhaseTimes.EMPTY));
  }

  private void putTimes(RunId runId, PhaseTimes times) {
    laterTimesByRun.put(runId, times);
    if (laterTimesByRun.size() > MAX_RUN_COUNT) {
      laterTimesByRun.pollFirstEntry();
    }
  }
}
