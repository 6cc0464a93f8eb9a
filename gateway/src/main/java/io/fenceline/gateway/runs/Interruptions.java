package io.fenceline.gateway.runs;

import io.fenceline.client.runs.RunApi.Interruption;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.AuditEntry;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds in the audit log who cancelled or stopped a run. Thread-safe. */
record Interruptions(CatalogClient catalog) {
  /** The catalog and the run's shard have their own clocks, and an entry can follow its stop. */
  private static final long MAX_DISTANCE_NANOS = Times.MINUTE;

  Interruption findInterruption(RunStatus run) {
    if (run.stopTime() != null) {
      return new Interruption(
          run.stoppedBy(),
          findEntry(run, "stop", run.stopTime())
              .map(AuditEntry::request)
              .filter(request -> request.startsWith("--stop-streams"))
              .orElse(null));
    }
    return new Interruption(
        run.state() == RunState.CANCELLED && run.finishTime() != null
            ? findEntry(run, "cancel", run.finishTime()).map(AuditEntry::user).orElse(null)
            : null,
        null);
  }

  private Optional<AuditEntry> findEntry(RunStatus run, String action, long time) {
    return Stream.iterate(
            readPage(time + MAX_DISTANCE_NANOS),
            page -> !page.isEmpty() && page.getFirst().time() >= time - MAX_DISTANCE_NANOS,
            page -> readPage(page.getLast().time()))
        .flatMap(List::stream)
        .filter(entry -> entry.time() >= time - MAX_DISTANCE_NANOS)
        .filter(
            entry -> entry.action().equals(action) && entry.targets().contains(run.runId().text()))
        .min(Comparator.comparingLong(entry -> Math.abs(entry.time() - time)));
  }

  private List<AuditEntry> readPage(long beforeTime) {
    return catalog.call(new CatalogQuery.ListAuditEntries(beforeTime));
  }
}
