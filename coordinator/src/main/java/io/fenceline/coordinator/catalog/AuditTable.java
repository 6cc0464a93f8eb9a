package io.fenceline.coordinator.catalog;

import io.fenceline.protocol.catalog.AuditEntry;
import io.fenceline.protocol.catalog.CatalogCommand.FinishAuditEntry;
import io.fenceline.protocol.catalog.CatalogCommand.StartAuditEntry;
import io.fenceline.protocol.catalog.CatalogQuery.ListAuditEntries;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes that users made, newest first. Confined to its state machine. */
final class AuditTable {
  private final RecordStore records;

  AuditTable(RecordStore records) {
    this.records = records;
  }

  Ack startEntry(StartAuditEntry start, LogTime time) {
    Key requestKey = CatalogKeys.OPEN_AUDIT_ENTRIES.add(start.requestId());
    if (records.find(requestKey, Long.class).isEmpty()) {
      long entryTime = time.wallNanos();
      records.put(requestKey, entryTime);
      records.put(
          createKey(entryTime),
          new AuditEntry(
              entryTime, start.user(), start.action(), start.targets(), start.request(), null));
    }
    return Ack.INSTANCE;
  }

  Ack finishEntry(FinishAuditEntry finish) {
    Key requestKey = CatalogKeys.OPEN_AUDIT_ENTRIES.add(finish.requestId());
    records
        .find(requestKey, Long.class)
        .flatMap(time -> records.find(createKey(time), AuditEntry.class))
        .ifPresent(entry -> setOutcome(entry, finish.outcome()));
    records.delete(requestKey);
    return Ack.INSTANCE;
  }

  List<AuditEntry> listEntries(long beforeTime) {
    return records.listRange(
        createKey(Math.max(beforeTime, 1) - 1),
        CatalogKeys.AUDIT_ENTRIES.getPrefixEnd(),
        ListAuditEntries.PAGE_SIZE,
        AuditEntry.class);
  }

  private void setOutcome(AuditEntry entry, @Nullable String outcome) {
    if (outcome == null) {
      records.delete(createKey(entry.time()));
    } else {
      records.put(
          createKey(entry.time()),
          new AuditEntry(
              entry.time(),
              entry.user(),
              entry.action(),
              entry.targets(),
              entry.request(),
              outcome));
    }
  }

  private static Key createKey(long time) {
    return CatalogKeys.AUDIT_ENTRIES.add(-time);
  }
}
