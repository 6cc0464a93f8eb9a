package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The standbys that one worker should run, and those that its last poll reported. */
final class WorkerStandbys {
  final Map<RunId, Assignment> planned = new LinkedHashMap<>();

  /** Counts the streams granted to this worker, whose standbys are promoted instead of stopped. */
  final Map<RunId, Integer> placedRunIds = new HashMap<>();

  Set<RunId> reportedRunIds = Set.of();

  /** False until the first plan, before which no standby is stopped. */
  boolean isPlanned;

  List<RunId> listPlannedRunIds() {
    return List.copyOf(planned.keySet());
  }

  void addPlacedStream(RunId runId, int count) {
    placedRunIds.merge(runId, count, Integer::sum);
    placedRunIds.remove(runId, 0);
  }

  boolean differsFromPlan() {
    return isPlanned && !planned.keySet().equals(reportedRunIds);
  }

  Stream<Assignment> streamMissingStandbys() {
    return planned.values().stream()
        .filter(primary -> !reportedRunIds.contains(primary.run().runId()));
  }

  List<RunId> listSurplusRunIds() {
    return reportedRunIds.stream()
        .filter(
            runId -> isPlanned && !planned.containsKey(runId) && !placedRunIds.containsKey(runId))
        .sorted()
        .toList();
  }
}
