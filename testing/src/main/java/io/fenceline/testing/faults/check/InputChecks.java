package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event.Append;
import io.fenceline.testing.faults.history.Event.Export;
import io.fenceline.testing.faults.history.Event.Import;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.Outcome;
import io.fenceline.testing.faults.history.Span;
import io.fenceline.testing.faults.history.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The checks of imports, feeds and snapshots. */
final class InputChecks {
  private InputChecks() {}

  static void checkExactlyOnce(History history, Consumer<String> violations) {
    for (Export export : history.listEvents(Export.class)) {
      ListComparison.compareLists(
          "The versions of " + export.dataset(),
          ExpectedInputs.listVersions(history, export.dataset()),
          export.versions(),
          violations);
    }
    Map<String, Append> previousAppends = new HashMap<>();
    for (Append append : listAcknowledgedAppends(history)) {
      Append previous = previousAppends.put(append.producerId(), append);
      if (previous != null && !isRepeatOrSuccessor(previous, append)) {
        violations.accept("%s was acknowledged after %s".formatted(append, previous));
      }
    }
  }

  /** A snapshot has every earlier write, and nothing is later added at or before its frontier. */
  static void checkSnapshots(History history, Consumer<String> violations) {
    List<Append> appends = listAcknowledgedAppends(history);
    List<Import> imports = history.listEvents(Import.class);
    history
        .groupEvents(Seal.class, Seal::dataset)
        .forEach((dataset, seals) -> {
          List<Version> versions = ExpectedInputs.listVersions(history, dataset);
          for (Seal seal : seals) {
            long expectedCount =
                versions.stream().filter(version -> version.knownTime() <= seal.frontier()).count();
            if (seal.rowCount() != expectedCount) {
              violations.accept("%s: expected rowCount=%d".formatted(seal, expectedCount));
            }
            if (appends.stream()
                    .anyMatch(append ->
                        isOmitted(seal, append.dataset(), append.span(), append.knownTime()))
                || imports.stream()
                    .anyMatch(event ->
                        isOmitted(
                            seal,
                            event.dataset(),
                            event.span(),
                            event.versions().getLast().knownTime()))) {
              violations.accept(seal + " lacks a write that was acknowledged before it");
            }
          }
        });
  }

  private static boolean isOmitted(Seal seal, String dataset, Span writeSpan, long knownTime) {
    return knownTime > seal.frontier()
        && writeSpan.precedes(seal.span())
        && dataset.equals(seal.dataset());
  }

  private static boolean isRepeatOrSuccessor(Append previous, Append next) {
    return previous.getBatchId() == next.getBatchId()
        ? next.knownTime() == previous.knownTime()
        : next.sequence() > previous.sequence() && next.knownTime() > previous.knownTime();
  }

  private static List<Append> listAcknowledgedAppends(History history) {
    return history.listEvents(Append.class).stream()
        .filter(append -> append.outcome() == Outcome.ACKNOWLEDGED)
        .toList();
  }
}
