package io.fenceline.raft;

import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * What one replica of a group reports to its peers.
 *
 * @param members the voters in the last configuration of its log
 * @param hasLeader whether it is, or has recently heard, a leader or a candidate
 * @param elapsedNanos its elapsed clock, from which a restarted peer learns how long it was down
 */
public record ReplicaState(
    Address address,
    VoteGate.Phase phase,
    long term,
    LogPosition lastPosition,
    List<Address> members,
    boolean isLeader,
    boolean hasLeader,
    long elapsedNanos) {
  /** Returns the replica with the most up-to-date log. */
  public static ReplicaState findNewest(List<ReplicaState> replicas) {
    return Collections.max(
        replicas,
        Comparator.comparing(ReplicaState::lastPosition)
            .thenComparingInt(replica -> replica.members().size()));
  }

  /** Returns the members of the newest configuration that are not among {@code replicas}. */
  static List<Address> listAbsentMembers(List<ReplicaState> replicas) {
    List<Address> members = new ArrayList<>(findNewest(replicas).members());
    replicas.forEach(replica -> members.remove(replica.address()));
    return members;
  }

  /** Returns {@code peers} and this replica. */
  List<ReplicaState> addTo(List<ReplicaState> peers) {
    List<ReplicaState> replicas = new ArrayList<>(peers);
    replicas.add(this);
    return replicas;
  }

  /** Returns whether the log has an entry from after a forced recovery. */
  boolean hasForcedRecovery() {
    return lastPosition.term() >= RaftMember.RECOVERY_TERM_STEP;
  }

  /**
   * Returns whether the log ends before a forced recovery of {@code other}, so it can have lost
   * entries.
   */
  public boolean precedesRecoveryOf(ReplicaState other) {
    return lastPosition.index() > 0
        && lastPosition.term() / RaftMember.RECOVERY_TERM_STEP
            < other.lastPosition.term() / RaftMember.RECOVERY_TERM_STEP;
  }

  public int getQuorumSize() {
    return members.size() / 2 + 1;
  }

  /**
   * Returns the greatest term that a quorum of this replica's members has reached in {@code
   * replicas}, or 0.
   */
  public long findQuorumTerm(List<ReplicaState> replicas) {
    return filterMembers(replicas).stream()
        .map(ReplicaState::term)
        .sorted(Comparator.reverseOrder())
        .skip(getQuorumSize() - 1)
        .findFirst()
        .orElse(0L);
  }

  /** Returns those of {@code replicas} that are members in this replica's configuration. */
  public List<ReplicaState> filterMembers(List<ReplicaState> replicas) {
    return replicas.stream().filter(replica -> members.contains(replica.address())).toList();
  }
}
