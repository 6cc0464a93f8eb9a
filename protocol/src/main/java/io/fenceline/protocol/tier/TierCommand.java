package io.fenceline.protocol.tier;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Polymorphic;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.transport.Ack;
import io.fenceline.transport.codec.TypeTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests by which stores move a group's blobs to the bucket. Each is idempotent. */
@Polymorphic
public sealed interface TierCommand {
  /**
   * Grants the lease of one new object, and reserves for it those of {@code blobIds} that are
   * movable.
   *
   * @param moveId a random name, by which a repeat finds its lease
   * @param namespace a random name, which becomes the group's namespace if it has none
   */
  @TypeTag(1)
  record BeginMove(
      GroupId groupId, NodeId holder, String moveId, String namespace, List<BlobId> blobIds)
      implements TierCommand, GroupRequest<Move> {}

  /** Renews the leases of moves. Like every command here, it first ends the expired ones. */
  @TypeTag(2)
  record RenewMoves(RenewLeases renewal) implements TierCommand, GroupRequest<RenewLeases.Reply> {
    @Override
    public GroupId groupId() {
      return renewal.groupId();
    }
  }

  /**
   * Records the locations of a move's blobs in its verified object, and ends its lease.
   *
   * @param offsets of each reserved blob's content, in the order of {@link Move#blobs}
   * @param byteCount the size of the object
   */
  @TypeTag(3)
  record CommitMove(Lease lease, List<Integer> offsets, int byteCount)
      implements TierCommand, GroupRequest<Ack> {
    @Override
    public GroupId groupId() {
      return lease.groupId();
    }
  }

  /**
   * Issues the next owner token, unless the current one differs from {@code expectedToken}.
   *
   * @param expectedToken the token of the owner marker in the bucket
   * @param isNewMarker whether the sender has just created that marker
   */
  @TypeTag(4)
  record AdvanceOwnerToken(GroupId groupId, long expectedToken, boolean isNewMarker)
      implements TierCommand, GroupRequest<OwnerState> {}

  /**
   * Makes the group the owner of objects that a copy of it has owned, unless its owner token
   * differs from {@code expectedToken}. It restarts the delay of every deletion, and skips the
   * copy's fence tokens, so that the copy's objects are dead.
   *
   * @param markerToken the copy's owner token, or null if the marker is missing or the group's own
   * @param maxFenceToken the greatest that names an object in the bucket
   */
  @TypeTag(5)
  record TakeOwnership(
      GroupId groupId,
      long expectedToken,
      @Nullable Long markerToken,
      long maxFenceToken,
      long bucketTime)
      implements TierCommand, GroupRequest<OwnerState> {}

  /** Raises or ends the alert, unless the owner token differs from {@code expectedToken}. */
  @TypeTag(6)
  record SetOwnerChange(GroupId groupId, long expectedToken, @Nullable OwnerChange change)
      implements TierCommand, GroupRequest<Ack> {}

  /** Starts the deletion delay of those of the objects that are dead, unless it has started. */
  @TypeTag(7)
  record ScheduleDeletions(GroupId groupId, List<Long> fenceTokens, long bucketTime)
      implements TierCommand, GroupRequest<Ack> {}

  /** Removes the schedule's entries of objects that have been deleted. */
  @TypeTag(8)
  record CompleteDeletions(GroupId groupId, List<Long> fenceTokens)
      implements TierCommand, GroupRequest<Ack> {}
}
