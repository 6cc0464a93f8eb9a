package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event.Attempt;
import io.fenceline.testing.faults.history.Event.Outage;
import io.fenceline.testing.faults.history.Event.Provenance;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The time from an attempt's loss of its lease to the task's next publication or its failure.
 *
 * @param loggedTime when the gate logged the loss, which needs a quorum and so can be late
 */
record Recovery(Attempt attempt, long loggedTime, long endTime) {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(10);
  private static final Duration DEADLINE = Duration.ofSeconds(60);

  /** The time that a new leader has to fail the overdue tasks. */
  private static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  static void checkDeadline(History history, Consumer<String> violations) {
    List<Span> outages = history.listEvents(Outage.class).stream().map(Outage::span).toList();
    for (Recovery recovery : listRecoveries(history)) {
      if (recovery.getDuration().compareTo(DEADLINE.plus(recovery.sumOutages(outages))) > 0
          || recovery.endTime > recovery.computeDeadline(outages)) {
        violations.accept(
            "%s was republished or failed after %s"
                .formatted(recovery.attempt, recovery.getDuration()));
      }
    }
  }

  /** A roll-up publishes no window, so it has no deadline. */
  static List<Recovery> listRecoveries(History history) {
    Map<String, List<RunStatus>> statuses = history.groupEvents(RunStatus.class, RunStatus::runId);
    Map<FlowSpec, List<Provenance>> provenances =
        history.groupEvents(Provenance.class, Provenance::flow);
    Map<String, List<Attempt>> attempts = history.groupEvents(Attempt.class, Attempt::runId);
    List<Recovery> recoveries = new ArrayList<>();
    for (Attempt attempt : history.listEvents(Attempt.class)) {
      if (attempt.isFenced() && !attempt.kind().equals("roll_up")) {
        List<Attempt> successors =
            attempts.getOrDefault(attempt.runId(), List.of()).stream()
                .filter(next ->
                    next.taskId() == attempt.taskId()
                        ? next.fenceToken() > attempt.fenceToken()
                        : isCompletedCopy(next, attempt))
                .toList();
        recoveries.add(
            measureRecovery(
                attempt,
                successors,
                statuses.getOrDefault(attempt.runId(), List.of()),
                provenances.getOrDefault(attempt.flow(), List.of())));
      }
    }
    return recoveries;
  }

  /**
   * Returns whether {@code other} is a hedge of {@code attempt}'s task, or its original, and won.
   */
  private static boolean isCompletedCopy(Attempt other, Attempt attempt) {
    return other.kind().equals("range")
        && other.outcome().equals("completed")
        && attempt.lastWindowEnd() != null
        && attempt.lastWindowEnd().equals(other.lastWindowEnd());
  }

  private static Recovery measureRecovery(
      Attempt attempt,
      List<Attempt> successors,
      List<RunStatus> statuses,
      List<Provenance> provenances) {
    long loggedTime = Objects.requireNonNull(attempt.endTime());
    List<Long> endTimes = new ArrayList<>(List.of(Long.MAX_VALUE));
    Stream.concat(
            statuses.stream().map(RunStatus::finishTime),
            Stream.concat(Stream.of(attempt), successors.stream()).map(Attempt::abandonTime))
        .filter(time -> time != null && time >= loggedTime)
        .forEach(endTimes::add);
    // Any other run also skips the windows that were published between two of its attempts.
    boolean verifiesWindows =
        statuses.stream()
            .anyMatch(status -> List.of("replay", "recompute").contains(status.mode()));
    findMissingWindowEnd(attempt, statuses).stream()
        .flatMap(windowEnd -> listProgressTimes(attempt, windowEnd, statuses, provenances))
        .forEach(endTimes::add);
    Attempt previous = null;
    for (Attempt next : successors) {
      listPublicationTimes(next, provenances, verifiesWindows).forEach(endTimes::add);
      Long missingWindowEnd = next.firstWindowEnd();
      if (missingWindowEnd != null) {
        listProgressTimes(attempt, missingWindowEnd, statuses, provenances).forEach(endTimes::add);
      }
      // A verified window keeps its provenance, so only the next attempt's start shows that commit.
      if (verifiesWindows
          && previous != null
          && previous.endTime() != null
          && !Objects.equals(previous.firstWindowEnd(), next.firstWindowEnd())) {
        endTimes.add(previous.endTime());
      }
      previous = next;
    }
    return new Recovery(attempt, loggedTime, Math.max(loggedTime, Collections.min(endTimes)));
  }

  /**
   * Returns the first window of {@code lost}'s range that a status shows as missing after its lease
   * had ended. A hedge can commit it, and then no later attempt starts there.
   */
  private static Optional<Long> findMissingWindowEnd(Attempt lost, List<RunStatus> statuses) {
    Long firstWindowEnd = lost.firstWindowEnd();
    Long lastWindowEnd = lost.lastWindowEnd();
    if (!lost.kind().equals("range") || firstWindowEnd == null || lastWindowEnd == null) {
      return Optional.empty();
    }
    return statuses.stream()
        .filter(status -> status.span().sendTime() >= Objects.requireNonNull(lost.endTime()))
        .map(status -> status.publishedThrough() + lost.flow().getBarNanos())
        .filter(windowEnd -> windowEnd >= firstWindowEnd && windowEnd <= lastWindowEnd)
        .min(Long::compare);
  }

  /**
   * Returns times by which the run had committed a window that it still lacked after {@code lost}'s
   * lease had ended. No attempt shows such a commit if it was a hedge's, or a verification.
   */
  private static Stream<Long> listProgressTimes(
      Attempt lost, long windowEnd, List<RunStatus> statuses, List<Provenance> provenances) {
    long loggedTime = Objects.requireNonNull(lost.endTime());
    // A status shows only the run's first missing window, so this must have been it.
    boolean wasMissing =
        statuses.stream()
            .anyMatch(status ->
                status.span().sendTime() >= loggedTime
                    && status.publishedThrough() == windowEnd - lost.flow().getBarNanos());
    return Stream.concat(
        provenances.stream()
            .filter(provenance ->
                provenance.windowEnd() == windowEnd
                    && provenance.runId().equals(lost.runId())
                    && provenance.commitTime() >= loggedTime)
            .map(Provenance::commitTime),
        statuses.stream()
            .filter(status -> wasMissing && status.publishedThrough() >= windowEnd)
            .map(status -> status.span().receiveTime()));
  }

  /** Counts from 10 s after the lease's last renewal, unless it was revoked before that. */
  Duration getDuration() {
    return Duration.ofNanos(
        endTime - Math.min(loggedTime, getRenewalTime() + LEASE_DURATION.toNanos()));
  }

  private long getRenewalTime() {
    return Objects.requireNonNull(attempt.renewalTime());
  }

  /** Returns the time without a quorum between the last renewal and the end of the recovery. */
  private Duration sumOutages(List<Span> outages) {
    return Duration.ofNanos(
        outages.stream()
            .mapToLong(outage ->
                Math.min(outage.receiveTime(), endTime)
                    - Math.max(outage.sendTime(), getRenewalTime()))
            .filter(nanos -> nanos > 0)
            .sum());
  }

  /** Returns when the attempt's first window was published, and when the attempt completed. */
  private static Stream<Long> listPublicationTimes(
      Attempt attempt, List<Provenance> provenances, boolean verifiesWindows) {
    boolean skipsPublishedWindows = attempt.kind().equals("stream") && !verifiesWindows;
    return Stream.concat(
        provenances.stream()
            .filter(provenance ->
                Objects.equals(provenance.windowEnd(), attempt.firstWindowEnd())
                    && (skipsPublishedWindows || provenance.fenceToken() >= attempt.fenceToken()))
            .map(Provenance::commitTime),
        attempt.outcome().equals("completed")
            ? Stream.ofNullable(attempt.endTime())
            : Stream.empty());
  }

  /**
   * A second limit, counted from the logged loss: only an outage at this deadline postpones it, to
   * just after the end of that outage and of any that follow at once. {@code outages} are in order
   * of time.
   */
  private long computeDeadline(List<Span> outages) {
    long deadline = loggedTime + DEADLINE.toNanos();
    for (Span outage : outages) {
      if (outage.sendTime() <= deadline) {
        deadline = Math.max(deadline, outage.receiveTime() + GRACE_NANOS);
      }
    }
    return deadline;
  }
}
