package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import org.jspecify.annotations.Nullable;

/**
 * A dataset now, and as its newest seal left it.
 *
 * @param sealed null, as is {@code snapshotId}, if it was never sealed
 * @param sealTime the time of that seal, or 0
 */
public record DatasetSeal(
    DatasetInfo current,
    boolean isSparse,
    @Nullable DatasetInfo sealed,
    @Nullable ContentHash snapshotId,
    long sealTime) {}
