package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.RecordStore;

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
  final RevertFence reverts;
  final UncheckedWindows uncheckedWindows;
  final SplitBlobTable splitBlobs;
  final RetentionTable retentions;

  GateObserver observer = GateObserver.NONE;

  GateState(GroupId groupId, KeyValueStore store, ReceiptPolicy receiptPolicy) {
    records = new RecordStore(store);
    counters = new GateCounters(records);
    leases = new LeaseTable(groupId, store);
    blobs = new BlobLedger(store, leases, receiptPolicy);
    publications = new PublicationIndex(records);
    runs = new RunTable(records, publications);
    tasks = new TaskTable(records);
    reverts = new RevertFence(records);
    uncheckedWindows = new UncheckedWindows(records, this::getPublishedWindows);
    splitBlobs = new SplitBlobTable(records);
    retentions = new RetentionTable(records, splitBlobs, this::loadFlow);
    history = new AttemptHistory(records, counters, leases);
  }

  WindowSet getPublishedWindows(ContentHash flowId) {
    return loadFlow(flowId).publishedWindows();
  }

  /** Returns the flow from the heap, or else a copy of its stored windows. */
  ActiveFlow loadFlow(ContentHash flowId) {
    return runs.findFlow(flowId).orElseGet(() -> publications.loadFlow(flowId));
  }

  /** Stores the tables that are on the heap. Nearly every commit changes them. */
  void flushTables() {
    counters.saveCounters();
    leases.flushState();
    runs.flushState();
    tasks.flushState();
  }
}
