package io.fenceline.gateway.runs;

import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.protocol.gate.AttemptEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Folds a run's events into one record for each attempt. */
final class AttemptTimeline {
  private AttemptTimeline() {}

  /** Returns the attempts in the order of their fence tokens. */
  static List<TaskAttempt> listAttempts(List<AttemptEvent> events, Schedule schedule) {
    return events.stream()
        .collect(Collectors.groupingBy(AttemptEvent::fenceToken, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(attemptEvents -> describeAttempt(attemptEvents, schedule))
        .toList();
  }

  private static TaskAttempt describeAttempt(List<AttemptEvent> events, Schedule schedule) {
    AttemptEvent first = events.getFirst();
    AttemptEvent end = null;
    AttemptEvent abandonment = null;
    var rejectedWrites = new ArrayList<TaskAttempt.RejectedWrite>();
    for (AttemptEvent event : events) {
      switch (event.type()) {
        case COMPLETED, EXPIRED, REVOKED, FAILED, CANCELLED, SUPERSEDED, RELEASED -> end = event;
        case COMMIT_REJECTED, STAGE_REJECTED, RENEWAL_REJECTED ->
            rejectedWrites.add(
                new TaskAttempt.RejectedWrite(
                    Times.toInstant(event.time()),
                    formatName(event.type()).replace("_rejected", "")));
        case ABANDONED -> abandonment = event;
        case GRANTED, RECOVERED -> {}
      }
    }
    return new TaskAttempt(
        first.taskId(),
        formatName(first.taskKind()),
        first.workerId().name(),
        first.fenceToken(),
        WindowResolver.findWindowEnd(schedule, first.windows().start()),
        WindowResolver.findWindowEnd(schedule, first.windows().end() - 1),
        first.type() == AttemptEvent.Type.GRANTED ? Times.toInstant(first.time()) : null,
        end == null || end.renewalTime() == null ? null : Times.toInstant(end.renewalTime()),
        end == null ? null : Times.toInstant(end.time()),
        end == null ? "running" : formatName(end.type()),
        Stream.of(end, abandonment)
            .filter(Objects::nonNull)
            .map(AttemptEvent::detail)
            .distinct()
            .collect(Collectors.joining(". ")),
        abandonment == null ? null : Times.toInstant(abandonment.time()),
        rejectedWrites);
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
