package io.fenceline.gateway.runs;

import io.fenceline.client.runs.CriticalPath;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.AttemptTrace;
import io.fenceline.protocol.gate.RunTrace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks back from a run's end through the attempts that it waited for. A retry or a hedge follows
 * the attempt that it replaced, and any other attempt follows the last to end before its grant.
 *
 * <p>Invariant: each instant between the request's arrival and the run's end is in one phase.
 */
final class CriticalPathFinder {
  private static final Set<AttemptEvent.Type> SUCCESSES =
      EnumSet.of(AttemptEvent.Type.COMPLETED, AttemptEvent.Type.RELEASED);
  private static final Set<AttemptEvent.Type> LOSSES =
      EnumSet.of(
          AttemptEvent.Type.EXPIRED,
          AttemptEvent.Type.REVOKED,
          AttemptEvent.Type.FAILED,
          AttemptEvent.Type.CANCELLED,
          AttemptEvent.Type.SUPERSEDED);

  private final RunTrace run;
  private final List<AttemptEvent> ends;
  private final Map<Long, Long> grantTimesByToken = new HashMap<>();
  private final List<Long> fenceTokens = new ArrayList<>();
  private PhaseTimes times;

  /** The time after this one has been assigned to phases. */
  private long cursorTime;

  private CriticalPathFinder(RunTrace run, List<AttemptEvent> events, long finishTime) {
    this.run = run;
    ends =
        events.stream()
            .filter(event -> SUCCESSES.contains(event.type()) || LOSSES.contains(event.type()))
            .toList();
    events.stream()
        .filter(event -> event.type() == AttemptEvent.Type.GRANTED)
        .forEach(event -> grantTimesByToken.put(event.fenceToken(), event.time()));
    times = run.laterTimes();
    cursorTime = finishTime;
  }

  static CriticalPath findPath(RunTrace run, List<AttemptEvent> events) {
    Long finishTime = run.status().finishTime();
    if (run.isStream() || finishTime == null) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          (run.isStream()
                  ? "Run %s is a stream, which has no critical path. The metric fenceline_live_window_seconds divides the lag of live windows"
                  : "Run %s has no critical path until it has ended")
              .formatted(run.status().runId()));
    }
    return new CriticalPathFinder(run, events, finishTime).walkBack();
  }

  private CriticalPath walkBack() {
    Phase gapPhase = run.hasAllEvents() ? Phase.QUEUE : Phase.UNKNOWN;
    for (AttemptEvent attempt = findLastEnd(Long.MAX_VALUE); attempt != null; ) {
      assignSince(attempt.time(), LOSSES.contains(attempt.type()) ? Phase.LOST : gapPhase);
      assignAttempt(attempt);
      AttemptEvent replaced = findReplaced(attempt);
      attempt = replaced != null ? replaced : findLastEnd(attempt.fenceToken());
    }
    assignSince(run.readyTime(), gapPhase);
    assignSince(run.status().submitTime(), run.hasInputFlows() ? Phase.INPUTS : Phase.LOST);
    assignSince(run.requestTime(), Phase.SUBMISSION);
    Map<String, Double> phaseMillis = new LinkedHashMap<>();
    times.nanosByPhase().forEach((phase, nanos) -> phaseMillis.put(phase.getLabel(), nanos / 1e6));
    return new CriticalPath(times.sumNanos() / 1e6, phaseMillis, fenceTokens.reversed());
  }

  private @Nullable AttemptEvent findLastEnd(long beforeToken) {
    return ends.reversed().stream()
        .filter(end ->
            end.fenceToken() < beforeToken
                && end.time() <= cursorTime
                && end.type() != AttemptEvent.Type.SUPERSEDED)
        .findFirst()
        .orElse(null);
  }

  private @Nullable AttemptEvent findReplaced(AttemptEvent attempt) {
    return ends.stream()
        .filter(end ->
            end.fenceToken() < attempt.fenceToken()
                && LOSSES.contains(end.type())
                && !end.windows().intersect(attempt.windows()).isEmpty())
        .max(Comparator.comparingLong(AttemptEvent::fenceToken))
        .orElse(null);
  }

  /** The worker's trace lies between the delivery of the grant and the arrival of the commit. */
  private void assignAttempt(AttemptEvent end) {
    fenceTokens.add(end.fenceToken());
    long grantTime =
        Math.min(
            cursorTime,
            grantTimesByToken.getOrDefault(end.fenceToken(), end.time() - end.durationNanos()));
    boolean isLost = LOSSES.contains(end.type());
    AttemptTrace trace = end.trace();
    if (trace == null) {
      assignSince(grantTime, isLost ? Phase.LOST : Phase.UNKNOWN);
      return;
    }
    long tracedNanos = Math.min(trace.times().sumNanos(), cursorTime - grantTime);
    assignSince(
        Math.max(trace.endTime(), grantTime + tracedNanos), isLost ? Phase.LOST : Phase.COMMIT);
    times = times.addTimes(trace.times().scaleTo(tracedNanos));
    cursorTime -= tracedNanos;
    assignSince(grantTime, Phase.DISPATCH);
  }

  private void assignSince(long time, Phase phase) {
    if (time < cursorTime) {
      times = times.addNanos(phase, cursorTime - time);
      cursorTime = time;
    }
  }
}
