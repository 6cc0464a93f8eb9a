package io.fenceline.raft.storage;

import io.fenceline.core.Codec;
import io.fenceline.raft.state.Key;
import java.util.List;

/**
 * The catalog's history id, kept beside the logs because a coordinator compares it with its peers'
 * before it applies any entry. Thread-safe.
 */
public final class StoredHistoryId {
  private static final Key KEY = Key.of(7);

  private final LogDatabase database;
  private volatile List<Long> identity;

  public StoredHistoryId(LogDatabase database) {
    this.database = database;
    identity =
        database
            .find(KEY)
            .map(bytes -> List.of(Codec.decode(bytes, Long[].class)))
            .orElse(List.of());
  }

  /** Returns the history, restore and branch ids, as far as they are stored. */
  public List<Long> get() {
    return identity;
  }

  /** Stores {@code appliedIdentity}, unless it has no id beyond the stored ones. */
  public synchronized void update(List<Long> appliedIdentity) {
    if (!appliedIdentity.isEmpty() && !identity.contains(appliedIdentity.getLast())) {
      writeIdentity(appliedIdentity);
    }
  }

  /** Stores the negated {@code seedTime} in place of the restore id, which must be later. */
  void markSeeded(long historyId, long seedTime) {
    writeIdentity(List.of(historyId, -seedTime));
  }

  /** Drops the seed time once the peers are accepted, because this host's clock can be ahead. */
  public synchronized void clearSeedTime() {
    if (!identity.isEmpty() && identity.getLast() < 0) {
      writeIdentity(List.of(identity.getFirst()));
    }
  }

  private void writeIdentity(List<Long> newIdentity) {
    database.writeDurably(batch -> batch.put(KEY.getBytes(), Codec.encode(newIdentity)));
    identity = newIdentity;
  }
}
