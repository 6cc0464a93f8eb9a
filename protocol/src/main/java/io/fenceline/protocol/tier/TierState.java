package io.fenceline.protocol.tier;

import org.jspecify.annotations.Nullable;

/**
 * What one group has in the bucket.
 *
 * @param namespace null until its first move
 * @param objectByteCount includes the blobs that were retired while their objects have live ones
 * @param blobByteCount the bytes of the live blobs
 */
public record TierState(
    @Nullable String namespace, long objectCount, long objectByteCount, long blobByteCount) {
  public static final TierState EMPTY = new TierState(null, 0, 0, 0);

  public TierState addCounts(long objects, long objectBytes, long blobBytes) {
    return new TierState(
        namespace, objectCount + objects, objectByteCount + objectBytes, blobByteCount + blobBytes);
  }
}
