package io.fenceline.protocol.lease;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import java.time.Duration;

/**
 * The exclusive right to write one resource, until the granting group ends it.
 *
 * @param fenceToken greater than every token that the group issued before, so it also identifies
 *     the lease within the group
 */
public record Lease(GroupId groupId, String resource, NodeId holder, long fenceToken) {
  /** The time from a grant or renewal to expiry. */
  public static final Duration DURATION = Duration.ofSeconds(10);

  /**
   * The least gap between token epochs. It exceeds the tokens that lost entries can have issued.
   */
  public static final long MIN_EPOCH_STEP = 1L << 36;

  /** No group issues this token. */
  public static final long NO_TOKEN = -1;

  private static final String SUFFIX_SEPARATOR = "#";
  private static final int HASH_DIGIT_COUNT = 32;

  /** Returns the id of a blob staged under this lease. Parts commit in increasing order. */
  public BlobId getBlobId(long part) {
    return new BlobId(groupId, resource, fenceToken, part);
  }

  /** Returns an id for {@code part} that differs for each content, by 128 bits of its hash. */
  public BlobId getBlobId(long part, ContentHash contentHash) {
    String suffix = SUFFIX_SEPARATOR + contentHash.toString().substring(0, HASH_DIGIT_COUNT);
    return new BlobId(groupId, resource + suffix, fenceToken, part);
  }

  /** Returns whether {@code blobId} is one of this lease's ids, with or without a suffix. */
  public boolean ownsBlob(BlobId blobId) {
    return blobId.fenceToken() == fenceToken
        && blobId.groupId().equals(groupId)
        && (blobId.resource().equals(resource)
            || blobId.resource().startsWith(resource + SUFFIX_SEPARATOR));
  }
}
