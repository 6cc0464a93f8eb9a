package io.fenceline.store;

import io.fenceline.store.tier.TierSettings;
import org.jspecify.annotations.Nullable;

/**
 * A store's settings.
 *
 * @param capacityByteCount the most blob bytes that the store holds, however large its disk is
 * @param tier null without an object store
 */
public record StoreOptions(long capacityByteCount, @Nullable TierSettings tier) {
  public static final StoreOptions DEFAULT = new StoreOptions(Long.MAX_VALUE, null);
}
