package io.fenceline.gateway.flows;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The last windows of the runs whose fixed times the catalog lacks: those of 0.3.0, or before a
 * restore or forced recovery. Later runs fix their calendars themselves, so the runs are read once
 * for each epoch of the catalog. Thread-safe.
 */
final class CalendarUsage implements AutoCloseable {
  private static final String NAMESPACE = "calendar-usage";
  private static final String KEY = "runs";

  /** {@code usedTimes} are by change key. */
  record Usage(long epoch, Map<String, Long> usedTimes) {}

  private final ClusterClients cluster;
  private final CalendarRegistry registry;
  private final PeriodicTask scans;

  CalendarUsage(ClusterClients cluster, CalendarRegistry registry) {
    this.cluster = cluster;
    this.registry = registry;
    // In the background, a scan can outlast a client's timeout.
    scans =
        PeriodicTask.start(
            NAMESPACE,
            Duration.ofMinutes(1),
            () -> {
              var _ = loadUsage();
            });
  }

  long findLastUsedTime(ContentHash changeKey) {
    return loadUsage().usedTimes().getOrDefault(changeKey.toString(), Long.MIN_VALUE);
  }

  @Override
  public void close() {
    scans.close();
  }

  private synchronized Usage loadUsage() {
    long epoch = cluster.catalog().call(new CatalogQuery.GetUserTokenEpochs()).current();
    return cluster
        .catalog()
        .findEntry(NAMESPACE, KEY)
        .map(entry -> VersionedRecords.decode(entry.value(), Usage.class))
        .filter(usage -> usage.epoch() == epoch)
        .orElseGet(() -> scanRuns(epoch));
  }

  private Usage scanRuns(long epoch) {
    var usage = new Usage(epoch, new HashMap<>());
    if (!cluster.gate().listRuns(null, null, Long.MAX_VALUE, 1).isEmpty()) {
      cluster.gate().streamRuns(null, null).forEach(run -> addRun(run, usage.usedTimes()));
      cluster
          .catalog()
          .putEntry(NAMESPACE, KEY, VersionedRecords.encode(usage), RegistryEntry.ANY_VERSION);
    }
    return usage;
  }

  private void addRun(RunStatus run, Map<String, Long> usedTimes) {
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    long end =
        run.mode() == RunMode.LIVE || run.windows().end() == WindowRange.UNBOUNDED_END
            ? run.cursor()
            : run.windows().end();
    String name = metadata.calendarName();
    if (name == null || end <= run.windows().start()) {
      return;
    }
    registry
        .findChangeKey(name)
        .ifPresent(key -> {
          Schedule schedule = metadata.createSchedule(registry::findCalendar);
          usedTimes.merge(
              key.toString(),
              schedule.getWindowEnd(Math.min(end - 1, schedule.getLastWindow())),
              Math::max);
        });
  }
}
