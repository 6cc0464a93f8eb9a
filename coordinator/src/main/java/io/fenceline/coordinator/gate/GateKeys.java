package io.fenceline.coordinator.gate;

import io.fenceline.raft.state.Key;

/**
 * The tables of a shard's store. Tags below 16 are the lease package's. See docs/formats/gate.md.
 */
final class GateKeys {
  static final Key COUNTERS = Key.of(16);
  static final Key RUN_SPECS = Key.of(17);
  static final Key RUNNING_RUNS = Key.of(18);
  static final Key ENDED_RUNS = Key.of(19);
  static final Key ENDED_RUN_INDEX = Key.of(20);
  static final Key TASKS = Key.of(21);
  static final Key NEXT_TASK_ID = Key.of(22);
  static final Key PUBLISHED_WINDOWS = Key.of(23);
  static final Key PUBLICATIONS = Key.of(24);
  static final Key OVERLAP_WRITES = Key.of(25);
  static final Key EVENTS = Key.of(26);
  static final Key FENCED_ATTEMPTS = Key.of(27);
  static final Key REQUEST_FENCES = Key.of(47);
  static final Key FAILED_STREAMS = Key.of(75);
  static final Key CHECKPOINTS = Key.of(80);
  static final Key REVERTED_GENERATIONS = Key.of(100);
  static final Key UNCHECKED_WINDOWS = Key.of(109);
  static final Key SHARED_RUN_SPECS = Key.of(110);
  static final Key DEFINITION_CHUNKS = Key.of(111);
  static final Key FLOW_RETENTIONS = Key.of(112);
  static final Key EXPIRING_RUNS = Key.of(113);
  static final Key SPLIT_BLOBS = Key.of(131);

  private GateKeys() {}
}
