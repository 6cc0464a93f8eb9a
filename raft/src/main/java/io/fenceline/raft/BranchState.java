package io.fenceline.raft;

import io.fenceline.raft.state.Lineage;
import java.util.Arrays;
import java.util.List;

/** A coordinator's catalog replica, and the {@link Lineage#getIdentity identity} of its state. */
record BranchState(List<Long> identity, ReplicaState replica) {
  /**
   * Returns whether {@code peer} shows that this coordinator has led alone from an old copy of its
   * disk. Another sole voter never does, because it can be the old copy. {@code peer} must have
   * been read before this state.
   */
  boolean isSupersededBy(BranchState peer) {
    if (!replica.members().equals(List.of(replica.address()))
        || peer.replica.members().size() <= 1
        || peer.replica.precedesRecoveryOf(replica)) {
      return false;
    }
    int index = Arrays.mismatch(identity.toArray(), peer.identity.toArray());
    if (index < Lineage.FIRST_BRANCH_INDEX || index == peer.identity.size()) {
      return false;
    }
    // An image that includes the memory continues to lead without starting a branch. A current
    // leader can lack ids too, until it has applied its log, but that log is the newest.
    return index < identity.size()
        || (replica.isLeader() && !replica.lastPosition().isAtLeast(peer.replica.lastPosition()));
  }
}
