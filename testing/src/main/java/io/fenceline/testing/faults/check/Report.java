package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event;
import io.fenceline.testing.faults.history.Event.Append;
import io.fenceline.testing.faults.history.Event.Attempt;
import io.fenceline.testing.faults.history.Event.Counters;
import io.fenceline.testing.faults.history.Event.Delivery;
import io.fenceline.testing.faults.history.Event.Export;
import io.fenceline.testing.faults.history.Event.FaultsEnd;
import io.fenceline.testing.faults.history.Event.HashesRead;
import io.fenceline.testing.faults.history.Event.Import;
import io.fenceline.testing.faults.history.Event.Outage;
import io.fenceline.testing.faults.history.Event.RowsRead;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.Event.ServerError;
import io.fenceline.testing.faults.history.Event.SharedColumns;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one or more histories show.
 *
 * @param warnings failed runs and internal errors, which break no promise
 */
public record Report(
    Map<String, Long> counts,
    Map<String, Long> maxima,
    List<String> warnings,
    List<String> violations) {
  private static final int MAX_PRINTED_MESSAGE_COUNT = 40;

  public static Report ofCounts(Map<String, Long> counts, List<String> violations) {
    return new Report(counts, Map.of(), List.of(), violations);
  }

  public static Report checkHistory(History history) {
    List<String> warnings =
        Stream.concat(
                history.listEvents(RunStatus.class).stream()
                    .filter(status -> status.state().equals("failed"))
                    .map(status -> "Run %s failed: %s".formatted(status.runId(), status.error())),
                history.listEvents(ServerError.class).stream().map(ServerError::toString))
            .distinct()
            .toList();
    return new Report(
        countOperations(history),
        measureMaxima(history),
        warnings,
        Stream.of(Check.values())
            .flatMap(check -> check.findViolations(history).stream())
            .toList());
  }

  public Report merge(Report other) {
    Map<String, Long> mergedCounts = new TreeMap<>(counts);
    other.counts.forEach((name, count) -> mergedCounts.merge(name, count, Long::sum));
    Map<String, Long> mergedMaxima = new TreeMap<>(maxima);
    other.maxima.forEach((name, value) -> mergedMaxima.merge(name, value, Math::max));
    return new Report(
        mergedCounts,
        mergedMaxima,
        Stream.concat(warnings.stream(), other.warnings.stream()).toList(),
        Stream.concat(violations.stream(), other.violations.stream()).toList());
  }

  public String formatText() {
    var text = new StringBuilder();
    for (Map<String, Long> figures : List.of(counts, maxima)) {
      figures.forEach((name, value) -> text.append("%,12d  %s\n".formatted(value, name)));
    }
    return text + formatMessages("warnings", warnings) + formatMessages("violations", violations);
  }

  private static String formatMessages(String title, List<String> messages) {
    return "%,12d  %s\n".formatted(messages.size(), title)
        + messages.stream()
            .limit(MAX_PRINTED_MESSAGE_COUNT)
            .map(message -> message.strip() + "\n")
            .collect(Collectors.joining());
  }

  private static Map<String, Long> countOperations(History history) {
    Map<String, Long> counts = new TreeMap<>();
    BiConsumer<String, Number> counter =
        (name, count) -> counts.merge(name, count.longValue(), Long::sum);
    for (Event event : history.events()) {
      switch (event) {
        case Import _ -> counter.accept("imports", 1);
        case Append _ -> counter.accept("feed requests", 1);
        case Seal _ -> counter.accept("snapshots", 1);
        case Outage _ -> counter.accept("outages", 1);
        case Export export -> counter.accept("input versions compared", export.versions().size());
        case Delivery delivery -> {
          counter.accept("windows delivered and recomputed", 1);
          counter.accept(
              "windows delivered through an alias", delivery.runId().contains("@") ? 1 : 0);
          counter.accept(
              "windows delivered on a growing calendar",
              delivery.flow().calendar().isEmpty() ? 0 : 1);
        }
        case RowsRead read -> {
          long windowCount = (read.to() - read.from()) / read.flow().getBarNanos();
          counter.accept("windows downloaded and recomputed", windowCount);
          counter.accept("windows downloaded by shape: " + read.flow().shape(), windowCount);
        }
        case SharedColumns _ -> counter.accept("runs with shared columns", 1);
        case Event.Recomputations runs ->
            counter.accept("runs that recomputed evicted windows", runs.runCount());
        case HashesRead read -> counter.accept("window hashes read", read.hashes().size());
        case Attempt attempt ->
            attempt
                .rejectedWrites()
                .forEach(
                    operation -> counter.accept("zombie writes rejected: worker " + operation, 1));
        case Counters counters -> counter.accept("commits", counters.commitCount());
        default -> {}
      }
    }
    history
        .groupEvents(RunStatus.class, RunStatus::runId)
        .values()
        .forEach(statuses -> counter.accept("runs: " + statuses.getFirst().mode(), 1));
    counter.accept(
        "zombie writes rejected: producer batch",
        FencingChecks.listZombieAppends(history).stream()
            .filter(append -> append.outcome() != Outcome.ACKNOWLEDGED)
            .count());
    Recovery.listRecoveries(history)
        .forEach(recovery ->
            counter.accept(
                "leases %s: %s".formatted(recovery.attempt().outcome(), recovery.attempt().kind()),
                1));
    return counts;
  }

  private static Map<String, Long> measureMaxima(History history) {
    Map<String, Long> maxima = new TreeMap<>();
    for (Recovery recovery : Recovery.listRecoveries(history)) {
      maxima.merge(
          "ms at most from the end of a lease (10 s after its last renewal, or sooner) to republication or failure",
          recovery.getDuration().toMillis(),
          Math::max);
    }
    SubscriptionGaps.measureGapsAfterFaults(history)
        .values()
        .forEach(gap ->
            maxima.merge(
                "ms at most without a window after the last fault", gap.toMillis(), Math::max));
    Map<String, Long> previousTimes = new HashMap<>();
    Set<String> streamRunIds =
        history.listEvents(FaultsEnd.class).stream()
            .flatMap(end -> end.streamRunIds().stream())
            .collect(Collectors.toSet());
    for (Delivery delivery : history.listEvents(Delivery.class)) {
      if (!streamRunIds.contains(delivery.runId())) {
        continue;
      }
      long time = delivery.span().receiveTime();
      long previousTime =
          Objects.requireNonNullElse(previousTimes.put(delivery.runId(), time), time);
      maxima.merge(
          "ms at most between two windows of a live subscription",
          TimeUnit.NANOSECONDS.toMillis(time - previousTime),
          Math::max);
    }
    return maxima;
  }
}
