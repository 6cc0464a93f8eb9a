package io.fenceline.protocol.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.util.List;

/** What stores ask of the catalog and of each gate shard. Every answer is linearizable. */
public final class FencingProtocol {
  private FencingProtocol() {}

  /**
   * Raises a store's epoch to {@code proposed} if that epoch is above the current one (initially
   * 0). The reply is the current epoch afterwards.
   */
  public record RaiseStoreEpoch(GroupId groupId, NodeId storeId, StoreEpoch proposed)
      implements GroupRequest<StoreEpoch> {}

  /** Reads a store's current epoch. */
  public record GetStoreEpoch(GroupId groupId, NodeId storeId)
      implements GroupRequest<StoreEpoch> {}

  /** An epoch and the incarnation of the store process that owns it. */
  public record StoreEpoch(long epoch, long incarnation) {}

  /** Asks, for each blob, whether its token is the current unexpired token of its resource. */
  public record CheckTokens(GroupId groupId, List<BlobId> blobIds)
      implements GroupRequest<List<Boolean>> {}

  /** Asks for the group's history and replication. */
  public record GetGroupStatus(GroupId groupId) implements GroupRequest<GroupStatus> {}

  /**
   * A group as its leader of {@code term} sees it.
   *
   * @param replicatedIndex the index up to which every voter has the log, and no backup holds
   *     retired blobs; 0 if a voter is unreachable
   * @param restoreId distinguishes two restores of one backup; 0 for a group that was not restored
   * @param branchIds distinguish the logs of a sole voter and of an old copy of its disk
   */
  public record GroupStatus(
      GroupHistory history,
      int voterCount,
      long term,
      long committedIndex,
      long replicatedIndex,
      long restoreId,
      List<Long> branchIds) {}

  /** Tells a leader that it lacks a branch in which {@code store} has seen several voters. */
  public record ReportMissingBranch(GroupId groupId, long branchId, Address store)
      implements GroupRequest<Ack> {}

  /**
   * Declares dead the blobs of every token that a forced recovery or restore has skipped so far.
   */
  public record DiscardLostBlobs(GroupId groupId) implements GroupRequest<Ack> {}

  /** Asks for each blob's verdict. */
  public record GetVerdicts(GroupId groupId, List<BlobId> blobIds)
      implements GroupRequest<List<Verdict>> {}

  /** Asks for the references to those of the blobs that are committed. */
  public record FindCommittedBlobs(GroupId groupId, List<BlobId> blobIds)
      implements GroupRequest<List<BlobRef>> {}

  /** Whether a store must keep a blob. It deletes only the {@link #DEAD} and the {@link #MOVED}. */
  public enum Verdict {
    /** The group's state references the blob. Compaction can make it dead later. */
    COMMITTED,
    /** The blob is committed and has a verified copy in the bucket, so no store need keep it. */
    MOVED,
    /** The blob is not referenced, but its token can still commit it. */
    PENDING,
    /** The blob is not referenced and never can be. */
    DEAD,
    /** The group has no record of issuing the token, as after a restore from an older backup. */
    UNKNOWN
  }
}
