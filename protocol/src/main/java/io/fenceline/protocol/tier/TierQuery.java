package io.fenceline.protocol.tier;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.cluster.GroupRequest;
import java.util.List;

/** The linearizable reads of where a group's blobs are. */
public sealed interface TierQuery {
  /** Asks which of the blobs are committed, not in the bucket, and not reserved by a move. */
  record FindMovableBlobs(GroupId groupId, List<BlobId> blobIds)
      implements TierQuery, GroupRequest<List<BlobId>> {}

  /** Asks for the locations of those of the blobs that are in the bucket. */
  record LocateBlobs(GroupId groupId, List<BlobId> blobIds)
      implements TierQuery, GroupRequest<List<BlobLocation>> {}

  /** Asks whether each object must be kept. Only a {@code DEAD} one can never be referenced. */
  record GetObjectVerdicts(GroupId groupId, List<ObjectId> objectIds)
      implements TierQuery, GroupRequest<List<FencingProtocol.Verdict>> {}

  /** Asks for the pending deletions of those of the objects that have one. */
  record FindPendingDeletions(GroupId groupId, List<Long> fenceTokens)
      implements TierQuery, GroupRequest<List<PendingDeletion>> {}

  /** Asks for the group's namespace and totals. */
  record GetTierState(GroupId groupId) implements TierQuery, GroupRequest<TierState> {}

  /** Asks for the group's owner tokens. */
  record GetOwnerState(GroupId groupId) implements TierQuery, GroupRequest<OwnerState> {}
}
