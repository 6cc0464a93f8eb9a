package io.fenceline.raft.storage;

import io.fenceline.core.Codec;
import io.fenceline.raft.state.Key;

/**
 * The catalog's history id, kept beside the logs because a coordinator compares it with its peers'
 * before it applies any entry. Thread-safe.
 */
public final class StoredHistoryId {
  private static final Key KEY = Key.of(7);

  private final LogDatabase database;
  private volatile long historyId;

  public StoredHistoryId(LogDatabase database) {
    this.database = database;
    historyId = database.find(KEY).map(bytes -> Codec.decode(bytes, Long.class)).orElse(0L);
  }

  /** Returns the id, or 0 if none is stored. */
  public long get() {
    return historyId;
  }

  /** Stores {@code appliedId} unless it is 0 or already stored. */
  public synchronized void update(long appliedId) {
    if (appliedId != 0 && appliedId != historyId) {
      database.writeDurably(batch -> batch.put(KEY.getBytes(), Codec.encode(appliedId)));
      historyId = appliedId;
    }
  }
}
