package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event.Append;
import io.fenceline.testing.faults.history.Event.Export;
import io.fenceline.testing.faults.history.Event.Import;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.Outcome;
import io.fenceline.testing.faults.history.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The versions that each dataset must hold, derived from what the clients sent. The export decides
 * only whether, and when, a batch with an unknown outcome was recorded.
 */
final class ExpectedInputs {
  private ExpectedInputs() {}

  /** Returns the versions in append order. */
  static List<Version> listVersions(History history, String dataset) {
    List<Version> versions = new ArrayList<>();
    for (Import event :
        history.groupEvents(Import.class, Import::dataset).getOrDefault(dataset, List.of())) {
      versions.addAll(event.versions());
    }
    Map<Version, Long> exportedTimes = indexExportedTimes(history);
    for (List<Append> requests : history.groupEvents(Append.class, Append::getBatchId).values()) {
      Long knownTime = findKnownTime(requests, exportedTimes);
      if (knownTime != null && requests.getFirst().dataset().equals(dataset)) {
        requests
            .getFirst()
            .versions()
            .forEach(version -> versions.add(version.withKnownTime(knownTime)));
      }
    }
    versions.sort(Comparator.comparingLong(Version::knownTime));
    return versions;
  }

  /** Maps each exported version, as a producer would have sent it, to its known time. */
  static Map<Version, Long> indexExportedTimes(History history) {
    return history.listEvents(Export.class).stream()
        .flatMap(export -> export.versions().stream())
        .collect(
            Collectors.toMap(version -> version.withKnownTime(0), Version::knownTime, Math::min));
  }

  private static @Nullable Long findKnownTime(
      List<Append> requests, Map<Version, Long> exportedTimes) {
    Long knownTime = null;
    for (Append request : requests) {
      if (request.outcome() == Outcome.ACKNOWLEDGED) {
        return request.knownTime();
      } else if (request.outcome() == Outcome.UNKNOWN) {
        knownTime = exportedTimes.get(request.versions().getFirst());
      }
    }
    return knownTime;
  }
}
