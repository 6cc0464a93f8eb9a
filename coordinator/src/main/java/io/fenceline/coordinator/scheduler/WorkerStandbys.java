package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standbys that one worker should run, and those that its last poll reported. */
final class WorkerStandbys {
  private final Map<RunId, Assignment> planned = new LinkedHashMap<>();

  /** Counts the streams granted to this worker, whose standbys are promoted instead of stopped. */
  final Map<RunId, Integer> placedRunIds = new HashMap<>();

  private List<RunId> lastReport = List.of();
  private Set<RunId> reportedRunIds = Set.of();

  /** Null after a change. A worker polls twice for each task, mostly with the same standbys. */
  private @Nullable Boolean matchesPlan;

  /** False until the first plan, before which no standby is stopped. */
  boolean isPlanned;

  void recordReport(List<RunId> runIds) {
    if (!runIds.equals(lastReport)) {
      lastReport = runIds;
      reportedRunIds = Set.copyOf(runIds);
      matchesPlan = null;
    }
  }

  boolean isReported(RunId runId) {
    return reportedRunIds.contains(runId);
  }

  void addToPlan(Assignment primary) {
    planned.put(primary.run().runId(), primary);
    matchesPlan = null;
  }

  /** Returns the standby's primary, or null if none was planned. */
  @Nullable Assignment removeFromPlan(RunId runId) {
    matchesPlan = null;
    return planned.remove(runId);
  }

  boolean isInPlan(RunId runId) {
    return planned.containsKey(runId);
  }

  List<RunId> listPlannedRunIds() {
    return List.copyOf(planned.keySet());
  }

  void addPlacedStream(RunId runId, int count) {
    placedRunIds.merge(runId, count, Integer::sum);
    placedRunIds.remove(runId, 0);
  }

  boolean differsFromPlan() {
    return isPlanned && !isPlanReported();
  }

  private boolean isPlanReported() {
    if (matchesPlan == null) {
      matchesPlan = planned.keySet().equals(reportedRunIds);
    }
    return matchesPlan;
  }

  Stream<Assignment> streamMissingStandbys() {
    return isPlanReported()
        ? Stream.empty()
        : planned.values().stream()
            .filter(primary -> !reportedRunIds.contains(primary.run().runId()));
  }

  List<RunId> listSurplusRunIds() {
    return isPlanReported()
        ? List.of()
        : reportedRunIds.stream()
            .filter(runId ->
                isPlanned && !planned.containsKey(runId) && !placedRunIds.containsKey(runId))
            .sorted()
            .toList();
  }
}
