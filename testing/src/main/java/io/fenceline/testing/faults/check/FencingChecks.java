package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event.Append;
import io.fenceline.testing.faults.history.Event.Attempt;
import io.fenceline.testing.faults.history.Event.ProducerOpen;
import io.fenceline.testing.faults.history.Event.Provenance;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.Outcome;
import io.fenceline.testing.faults.history.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The checks that fenced producers and workers write nothing. */
final class FencingChecks {
  private record AttemptId(FlowSpec flow, long fenceToken) {}

  private FencingChecks() {}

  static void checkStaleWritesAreRejected(History history, Consumer<String> violations) {
    Map<Version, Long> exportedTimes = ExpectedInputs.indexExportedTimes(history);
    for (Append append : listZombieAppends(history)) {
      if (append.outcome() == Outcome.ACKNOWLEDGED
          || exportedTimes.containsKey(append.versions().getFirst())) {
        violations.accept("A batch with a stale token was accepted: " + append);
      }
    }
    checkProducerTokens(history, violations);
    Map<AttemptId, List<Attempt>> attempts =
        history.groupEvents(
            Attempt.class, attempt -> new AttemptId(attempt.flow(), attempt.fenceToken()));
    for (Provenance provenance : history.listEvents(Provenance.class)) {
      for (Attempt attempt :
          attempts.getOrDefault(
              new AttemptId(provenance.flow(), provenance.fenceToken()), List.of())) {
        if (attempt.endTime() != null && provenance.commitTime() > attempt.endTime()) {
          violations.accept("%s was committed after the end of %s".formatted(provenance, attempt));
        }
      }
    }
    attempts.values().stream()
        .filter(holders -> holders.stream().map(Attempt::taskId).distinct().count() > 1)
        .forEach(holders -> violations.accept("A token was granted twice: " + holders));
  }

  /** Returns the batches that were first sent after a higher token had been granted. */
  static List<Append> listZombieAppends(History history) {
    Map<String, List<ProducerOpen>> opens =
        history.groupEvents(ProducerOpen.class, ProducerOpen::producerId);
    return history.groupEvents(Append.class, Append::getBatchId).values().stream()
        .map(List::getFirst)
        .filter(append ->
            opens.getOrDefault(append.producerId(), List.of()).stream()
                .anyMatch(open ->
                    open.fenceToken() > append.fenceToken() && open.span().precedes(append.span())))
        .toList();
  }

  private static void checkProducerTokens(History history, Consumer<String> violations) {
    Map<String, ProducerOpen> previousOpens = new HashMap<>();
    for (ProducerOpen open : history.listEvents(ProducerOpen.class)) {
      ProducerOpen previous = previousOpens.put(open.producerId(), open);
      if (previous != null
          && open.fenceToken()
              < previous.fenceToken() + (open.sessionId().equals(previous.sessionId()) ? 0 : 1)) {
        violations.accept("%s does not fence %s".formatted(open, previous));
      }
    }
  }
}
