package io.fenceline.rpc.lease;

import io.fenceline.core.BlobId;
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

  /** Returns the id of a blob staged under this lease. Parts commit in increasing order. */
  public BlobId getBlobId(long part) {
    return new BlobId(groupId, resource, fenceToken, part);
  }
}
