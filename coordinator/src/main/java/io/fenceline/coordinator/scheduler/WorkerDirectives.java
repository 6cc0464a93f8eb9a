package io.fenceline.coordinator.scheduler;

import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.SchedulerRequest.Directives;
import io.fenceline.protocol.lease.Lease;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the next reply to one worker's poll must tell it. */
final class WorkerDirectives {
  private static final int MAX_ASSIGNMENTS_PER_REPLY = 8;

  /** Repeated until a poll acknowledges them. */
  final Map<Lease, Placement> undeliveredAttempts = new LinkedHashMap<>();

  /** Reservations that the worker may start before their grants. Each is sent at most once. */
  final Set<Placement> earlyTasks = new LinkedHashSet<>();

  /** Whether the worker is a spare, once that is decided, and what its latest poll said. */
  @Nullable Boolean isSpare;

  @Nullable Boolean reportsSpare;

  private final WorkerStandbys standbys;
  private final List<Lease> endedLeases = new ArrayList<>();
  private List<Assignment> warmUpTasks = List.of();

  WorkerDirectives(WorkerStandbys standbys) {
    this.standbys = standbys;
  }

  /** Replaces an offer that has not been delivered. */
  void offerWarmUp(Assignment completed) {
    warmUpTasks = List.of(completed);
  }

  void addEndedLease(Lease lease) {
    endedLeases.add(lease);
  }

  /**
   * Returns the next reply to the process with {@code incarnation}, or null if it would be empty.
   */
  @Nullable Directives takeReply(long incarnation) {
    if (undeliveredAttempts.isEmpty()
        && earlyTasks.isEmpty()
        && endedLeases.isEmpty()
        && warmUpTasks.isEmpty()
        && !isSpareOutdated()
        && !standbys.differsFromPlan()) {
      return null;
    }
    List<Assignment> assignments =
        undeliveredAttempts.values().stream()
            .filter(placement -> placement.requireAttempt().incarnation() == incarnation)
            .limit(MAX_ASSIGNMENTS_PER_REPLY)
            .map(Placement::toAssignment)
            .toList();
    var directives =
        new Directives(
            assignments,
            earlyTasks.stream()
                .limit(MAX_ASSIGNMENTS_PER_REPLY)
                .map(Placement::toEarlyAssignment)
                .toList(),
            List.copyOf(endedLeases),
            standbys.streamMissingStandbys().limit(MAX_ASSIGNMENTS_PER_REPLY).toList(),
            standbys.listSurplusRunIds(),
            warmUpTasks,
            isSpareOutdated() ? isSpare : null);
    earlyTasks.clear();
    endedLeases.clear();
    warmUpTasks = List.of();
    return directives.equals(Directives.NONE) ? null : directives;
  }

  private boolean isSpareOutdated() {
    return isSpare != null && !isSpare.equals(reportsSpare);
  }
}
