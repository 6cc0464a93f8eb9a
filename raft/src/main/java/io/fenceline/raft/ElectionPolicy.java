package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses who should lead a group. It only shortens elections and spreads the leaders: Raft's own
 * rules keep them safe, and its timers remain as the fallback.
 */
final class ElectionPolicy {
  private ElectionPolicy() {}

  /** Returns the members in the group's order of preference, which rotates from group to group. */
  static List<Address> rankMembers(GroupId groupId, List<Address> members) {
    List<Address> ranked = new ArrayList<>(members);
    ranked.sort(Comparator.comparing(Address::toString));
    Collections.rotate(ranked, -groupId.index());
    return ranked;
  }

  /** Returns whether a quorum is without a leader, and {@code self} is its best candidate. */
  static boolean shouldStartElection(
      GroupId groupId, ReplicaState self, List<ReplicaState> replicas) {
    List<ReplicaState> participants =
        self.filterMembers(replicas).stream()
            .filter(replica -> replica.phase() != VoteGate.Phase.CLOSED)
            .toList();
    if (self.phase() != VoteGate.Phase.OPEN
        || participants.stream().filter(replica -> replica.phase() == VoteGate.Phase.OPEN).count()
            < self.getQuorumSize()
        || participants.stream().anyMatch(ReplicaState::hasLeader)) {
      return false;
    }
    // If all members report, a closed gate is about to open; it would refuse the first entries.
    int memberCount = self.members().size();
    if (participants.size() < memberCount && self.filterMembers(replicas).size() == memberCount) {
      return false;
    }
    List<Address> ranked = rankMembers(groupId, self.members());
    Comparator<ReplicaState> preference =
        Comparator.comparing(ReplicaState::lastPosition)
            .thenComparingInt(replica -> -ranked.indexOf(replica.address()));
    return Collections.max(participants, preference).equals(self);
  }
}
