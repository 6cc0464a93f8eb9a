package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event.Counters;
import io.fenceline.testing.faults.history.Event.Delivery;
import io.fenceline.testing.faults.history.Event.HashesRead;
import io.fenceline.testing.faults.history.Event.Provenance;
import io.fenceline.testing.faults.history.Event.RowsRead;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.Event.SubscriptionEnd;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.ResultRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The checks of published windows. */
final class ResultChecks {
  private record WindowId(FlowSpec flow, long windowEnd) {}

  private ResultChecks() {}

  static void checkImmutability(History history, Consumer<String> violations) {
    Map<WindowId, Set<String>> hashes = new HashMap<>();
    BiConsumer<WindowId, String> collector =
        (window, hash) -> hashes.computeIfAbsent(window, _ -> new HashSet<>()).add(hash);
    for (HashesRead read : history.listEvents(HashesRead.class)) {
      for (int index = 0; index < read.hashes().size(); index++) {
        collector.accept(
            new WindowId(read.flow(), read.windowEnds().get(index)), read.hashes().get(index));
      }
    }
    for (Delivery delivery : history.listEvents(Delivery.class)) {
      collector.accept(new WindowId(delivery.flow(), delivery.windowEnd()), delivery.hash());
    }
    history
        .groupEvents(Provenance.class, read -> new WindowId(read.flow(), read.windowEnd()))
        .forEach((window, reads) -> {
          collector.accept(window, reads.getFirst().hash());
          if (Set.copyOf(reads).size() > 1) {
            violations.accept("A window has several publications: " + Set.copyOf(reads));
          }
        });
    hashes.forEach((window, windowHashes) -> {
      if (windowHashes.size() > 1) {
        violations.accept("%s has the hashes %s".formatted(window, windowHashes));
      }
    });
  }

  static void checkDurability(History history, Consumer<String> violations) {
    CursorObservation.findRegressions(history, _ -> true, _ -> true, violations);
    history
        .groupEvents(RunStatus.class, RunStatus::idempotencyKey)
        .forEach((key, statuses) -> {
          if (statuses.stream().map(RunStatus::runId).distinct().count() > 1) {
            violations.accept("idempotency_key=%s created several runs".formatted(key));
          }
        });
    for (RunStatus status : history.listEvents(RunStatus.class)) {
      if (status.hasSucceeded()
          && status.to() != null
          && status.publishedThrough() != status.to()) {
        violations.accept("A run succeeded without all its windows: " + status);
      }
    }
  }

  /** A window that was readable must be committed, so every later status must include it. */
  static void checkStagedOutputIsInvisible(History history, Consumer<String> violations) {
    CursorObservation.findRegressions(
        history, observation -> !observation.isStatus(), CursorObservation::isStatus, violations);
  }

  static void checkPointInTimeValues(History history, Consumer<String> violations) {
    List<RowsRead> reads = new ArrayList<>(history.listEvents(RowsRead.class));
    for (Delivery delivery : history.listEvents(Delivery.class)) {
      reads.add(
          new RowsRead(
              delivery.runId(),
              delivery.flow(),
              delivery.windowEnd() - delivery.flow().getBarNanos(),
              delivery.windowEnd(),
              delivery.rows()));
    }
    Map<String, WindowOracle> oracles = new HashMap<>();
    for (RowsRead read : reads) {
      FlowSpec flow = read.flow();
      WindowOracle oracle =
          oracles.computeIfAbsent(
              flow.dataset(),
              dataset -> new WindowOracle(ExpectedInputs.listVersions(history, dataset)));
      List<ResultRow> expected =
          listWindowEnds(flow, read.from(), (read.to() - read.from()) / flow.getBarNanos())
              .parallelStream()
              .flatMap(windowEnd -> oracle.computeRows(flow, windowEnd).stream())
              .toList();
      ListComparison.compareLists(
          "The rows of run %s of %s".formatted(read.runId(), flow),
          expected,
          read.rows(),
          violations);
    }
  }

  static void checkModesAgree(History history, Consumer<String> violations) {
    history.listEvents(RunStatus.class).stream()
        .map(RunStatus::error)
        .distinct()
        .filter(error -> error.toUpperCase(Locale.ROOT).contains("HASH_MISMATCH"))
        .forEach(violations);
    for (Counters counters : history.listEvents(Counters.class)) {
      if (counters.hashMismatchCount() > 0) {
        violations.accept("hash_mismatch_count=" + counters.hashMismatchCount());
      }
    }
  }

  static void checkStreamOrder(History history, Consumer<String> violations) {
    Map<String, List<Delivery>> deliveries = history.groupEvents(Delivery.class, Delivery::runId);
    Set<String> endedRunIds =
        history.groupEvents(SubscriptionEnd.class, SubscriptionEnd::runId).keySet();
    history
        .groupEvents(RunStatus.class, RunStatus::runId)
        .forEach((runId, statuses) -> {
          RunStatus run = statuses.getLast();
          List<Long> windowEnds =
              deliveries.getOrDefault(runId, List.of()).stream().map(Delivery::windowEnd).toList();
          long windowCount =
              endedRunIds.contains(runId)
                  ? (run.publishedThrough() - run.from()) / run.flow().getBarNanos()
                  : windowEnds.size();
          ListComparison.compareLists(
              "The deliveries of run " + runId,
              listWindowEnds(run.flow(), run.from(), windowCount),
              windowEnds,
              violations);
        });
    // An alias has no status, so only this covers its subscribers.
    deliveries.forEach((source, windows) -> {
      FlowSpec flow = windows.getFirst().flow();
      if (source.contains("@")) {
        ListComparison.compareLists(
            "The deliveries of " + source,
            listWindowEnds(
                flow, windows.getFirst().windowEnd() - flow.getBarNanos(), windows.size()),
            windows.stream().map(Delivery::windowEnd).toList(),
            violations);
      }
    });
    for (HashesRead read : history.listEvents(HashesRead.class)) {
      ListComparison.compareLists(
          "The windows of run " + read.runId(),
          listWindowEnds(read.flow(), read.from(), read.windowEnds().size()),
          read.windowEnds(),
          violations);
    }
  }

  private static List<Long> listWindowEnds(FlowSpec flow, long from, long windowCount) {
    return Stream.iterate(from, end -> end + flow.getBarNanos())
        .skip(1)
        .limit(windowCount)
        .toList();
  }
}
