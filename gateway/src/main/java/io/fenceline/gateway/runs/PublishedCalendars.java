package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.PublicationReader;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.RowCalendar;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Gives a run that repeats published windows the {@link RowCalendar}s of the runs that published
 * them. Thread-safe.
 */
record PublishedCalendars(ClusterClients cluster) {
  /** Returns {@code flow} for a run over {@code windows}. {@code plan} has the current calendar. */
  FlowDescriptor applyToRun(FlowDescriptor flow, Plan plan, WindowRange windows) {
    Schedule schedule = plan.getSchedule();
    if (plan.getRowKeyIds().isEmpty() || schedule.getCalendarVersion().equals(ContentHash.ZERO)) {
      return flow;
    }
    FlowDefinition definition = FlowDefinition.decode(flow.definition());
    if (LanguageVersion.of(definition.formatVersion()).isAtLeast(LanguageVersion.V6)) {
      return flow;
    }
    NavigableMap<Long, Integer> ownCounts = indexChangeCounts(definition, schedule);
    NavigableMap<Long, Integer> counts = new TreeMap<>(ownCounts);
    Map<RunId, NavigableMap<Long, Integer>> countsByRunId = new HashMap<>();
    var reader = new PublicationReader(cluster.gate(), cluster.blobs());
    cluster
        .gate()
        .streamPublications(flow.flowId(), windows)
        .flatMap(publication -> reader.splitByRun(flow.flowId(), publication).stream())
        .forEach(part ->
            copyRange(
                countsByRunId.computeIfAbsent(
                    part.runId(), runId -> indexChangeCounts(readDefinition(runId), schedule)),
                part.windows().start() == schedule.getFirstWindow()
                    ? Long.MIN_VALUE
                    : schedule.getWindowEnd(part.windows().start() - 1),
                schedule.getWindowEnd(part.windows().end() - 1),
                counts));
    return flow.withDefinition(
        definition.withRowCalendars(schedule, listVersions(counts)).encode());
  }

  private FlowDefinition readDefinition(RunId runId) {
    return FlowDefinition.decode(cluster.gate().getRunSpec(runId).flow().definition());
  }

  /** Maps each {@link RowCalendar#afterTime} to its change count. The first is the minimum. */
  private NavigableMap<Long, Integer> indexChangeCounts(
      FlowDefinition definition, Schedule schedule) {
    NavigableMap<Long, Integer> counts = new TreeMap<>();
    definition
        .withCalendarChanges(cluster.calendars()::listChanges)
        .listRowCalendars(schedule)
        .forEach(version -> counts.put(version.afterTime(), version.changeCount()));
    return counts;
  }

  /** Gives {@code target} the counts of {@code source} for the window ends in (from, to]. */
  private static void copyRange(
      NavigableMap<Long, Integer> source, long from, long to, NavigableMap<Long, Integer> target) {
    target.put(to, target.floorEntry(to).getValue());
    target.subMap(from, to).clear();
    target.put(from, source.floorEntry(from).getValue());
    target.putAll(source.subMap(from, to));
  }

  private static List<RowCalendar> listVersions(NavigableMap<Long, Integer> counts) {
    return counts.entrySet().stream()
        .filter(entry ->
            entry.getKey() == Long.MIN_VALUE
                || !counts.lowerEntry(entry.getKey()).getValue().equals(entry.getValue()))
        .map(entry -> new RowCalendar(entry.getKey(), entry.getValue()))
        .toList();
  }
}
