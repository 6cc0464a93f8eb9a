package io.fenceline.store;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.store.tier.TierSettings;
import org.jspecify.annotations.Nullable;

/**
 * A store's settings.
 *
 * @param capacityByteCount the most blob bytes that the store holds, however large its disk is
 * @param tier null without an object store
 * @param maxBlobCount the most blobs that it accepts, because their index is on the heap
 */
public record StoreOptions(long capacityByteCount, @Nullable TierSettings tier, long maxBlobCount) {
  /** As measured after a start. */
  private static final int INDEX_BYTES_PER_BLOB = 455;

  public static final StoreOptions DEFAULT = new StoreOptions(Long.MAX_VALUE, null);

  public StoreOptions(long capacityByteCount, @Nullable TierSettings tier) {
    this(capacityByteCount, tier, MemoryUse.BLOB_INDEX.getLimit() / INDEX_BYTES_PER_BLOB);
  }
}
