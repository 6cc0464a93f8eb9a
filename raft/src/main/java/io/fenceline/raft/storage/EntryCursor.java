package io.fenceline.raft.storage;

import io.fenceline.raft.state.KeyValueStore.Entry;
import org.jspecify.annotations.Nullable;

/** Reads entries in ascending key order. Not thread-safe. */
interface EntryCursor {
  /** Returns null after the last entry, and must then not be called again. */
  @Nullable Entry readEntry();
}
