package io.fenceline.coordinator.scheduler;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Runs for which one task's windows suffice, and their grants in flight. A shard would ignore a
 * grant that overlaps one of those.
 */
final class SharedWindows {
  final Set<RunDemand> runs = new LinkedHashSet<>();
  final Set<Placement> reservations = new LinkedHashSet<>();
}
