package io.fenceline.coordinator.raft.storage;

import io.fenceline.coordinator.state.KeyValueStore.Entry;
import org.jspecify.annotations.Nullable;

/** Reads entries in ascending key order. Not thread-safe. */
interface EntryCursor {
  /** Returns null after the last entry, and must then not be called again. */
  @Nullable Entry readEntry();
}
