package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.coordinator.state.KeyValueStore;
import io.fenceline.coordinator.state.RecordStore;
import io.fenceline.coordinator.state.WriteBackRecords;
import io.fenceline.core.GroupId;

/** The tables of one shard. Confined to its state machine. */
final class GateState {
  final RecordStore records;
  final LeaseTable leases;
  final BlobLedger blobs;
  final PublicationIndex publications;
  final RunTable runs;
  final TaskTable tasks;
  final GateCounters counters;
  final AttemptHistory history;
  private final WriteBackRecords hotRecords;
  GateObserver observer = GateObserver.NONE;

  GateState(GroupId groupId, KeyValueStore store, ReceiptPolicy receiptPolicy) {
    records = new RecordStore(store);
    hotRecords = new WriteBackRecords(records);
    counters = new GateCounters(records);
    leases = new LeaseTable(groupId, store);
    blobs = new BlobLedger(store, leases, receiptPolicy);
    publications = new PublicationIndex(records, hotRecords);
    runs = new RunTable(records, hotRecords, publications);
    tasks = new TaskTable(hotRecords);
    history = new AttemptHistory(records, counters);
  }

  void flushTables() {
    counters.saveCounters();
    leases.flushState();
    hotRecords.flushRecords();
  }
}
