package io.fenceline.raft.storage;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.raft.state.Key;
import java.util.Optional;

/**
 * Keeps a coordinator from starting with another number of gate shards, which would move flows away
 * from their results.
 */
public final class StoredShardCount {
  private static final Key KEY = Key.of(6);

  private StoredShardCount() {}

  /** Stores {@code gateShardCount} at the first start, and refuses another at a later one. */
  public static void checkShardCount(LogDatabase database, int gateShardCount) {
    Optional<Integer> storedCount =
        database.find(KEY).map(bytes -> Codec.decode(bytes, Integer.class));
    if (storedCount.isEmpty()) {
      database.writeDurably(batch -> batch.put(KEY.getBytes(), Codec.encode(gateShardCount)));
    } else if (storedCount.get() != gateShardCount) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "cluster.json has gate_shard_count=%d, but the cluster was created with %d"
              .formatted(gateShardCount, storedCount.get()));
    }
  }
}
