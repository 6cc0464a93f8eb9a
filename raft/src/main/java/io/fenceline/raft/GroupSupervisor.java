package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work on a host's replicas: it announces leadership, opens vote gates, starts log
 * copies and elections, returns leadership to preferred members and triggers snapshots. Confined to
 * one thread.
 */
final class GroupSupervisor {
  static final Duration INTERVAL = Duration.ofMillis(25);

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupSupervisor.class);
  private static final int ROUNDS_PER_SECOND = 40;
  private static final int ROUNDS_PER_ANNOUNCEMENT = 8;
  private static final int ROUNDS_BEFORE_LOG_COPY = 8;
  private static final int ROUNDS_PER_WARNING = 10 * ROUNDS_PER_SECOND;
  private static final long MAX_ELECTION_REPORT_AGE_NANOS = 200 * Times.MILLISECOND;
  private static final long MAX_TRANSFER_REPORT_AGE_NANOS = 100 * Times.MILLISECOND;
  private static final long MIN_SUCCESSOR_UPTIME_NANOS = 15 * Times.SECOND;
  private static final long MAX_SUCCESSOR_LAG_ENTRY_COUNT = 2_000;
  private static final long MIN_STABLE_SECONDS = 5;
  private static final long FAILED_TRANSFER_BACKOFF_SECONDS = 60;

  private final List<RaftMember> members;
  private final PeerMonitor peers;
  private final RaftSettings settings;
  private final Map<GroupId, Long> nextTransferRounds = new HashMap<>();
  private final Map<GroupId, Integer> leaderlessRoundCounts = new HashMap<>();
  private long roundCount;

  GroupSupervisor(List<RaftMember> members, PeerMonitor peers, RaftSettings settings) {
    this.members = members;
    this.peers = peers;
    this.settings = settings;
  }

  void runRound() {
    roundCount++;
    boolean isProbeDue = roundCount % ROUNDS_PER_SECOND == 0;
    for (RaftMember member : members) {
      if (!member.isSettled()) {
        isProbeDue = true;
        postponeTransfer(member.getGroupId(), MIN_STABLE_SECONDS);
        recoverGroup(member);
      } else if (roundCount % ROUNDS_PER_SECOND == 1) {
        balanceLeader(member);
      }
      member.takeSnapshotIfDue(settings.snapshotEntryCount());
    }
    if (isProbeDue) {
      peers.probePeers();
    }
    if (roundCount % ROUNDS_PER_ANNOUNCEMENT == 0) {
      announceLeadership();
    }
  }

  private void announceLeadership() {
    Map<Address, List<GroupId>> groupsByFollower = new HashMap<>();
    for (RaftMember member : members) {
      if (member.getNode().isLeader(false)) {
        for (Address follower : member.listMembers()) {
          groupsByFollower
              .computeIfAbsent(follower, _ -> new ArrayList<>())
              .add(member.getGroupId());
        }
      }
    }
    groupsByFollower.forEach(peers::announceLeadership);
  }

  private void recoverGroup(RaftMember member) {
    member.endOverdueElection();
    GroupId groupId = member.getGroupId();
    ReplicaState self = member.getState();
    List<ReplicaState> replicas = listReplicas(groupId, self, Long.MAX_VALUE);
    for (ReplicaState replica : ReplicaState.findNewest(replicas).filterMembers(replicas)) {
      member.advanceElapsedTime(replica.elapsedNanos());
    }
    // Recovering without a member's report costs an election, so slow first replies are awaited.
    if (roundCount > ROUNDS_PER_SECOND
        || replicas.size() >= ReplicaState.findNewest(replicas).members().size()) {
      member.getGate().updatePhase(self, replicas, member::adoptTerm);
    }
    copyLogIfLeaderless(member, self, replicas);
    if (alignTerm(member, self, replicas)
        && ElectionPolicy.shouldStartElection(
            groupId, self, listReplicas(groupId, self, MAX_ELECTION_REPORT_AGE_NANOS))) {
      member.startElection();
    } else if (roundCount % ROUNDS_PER_WARNING == 0 && self.phase() == VoteGate.Phase.CLOSED) {
      LOGGER.warn(
          "Group {} is waiting for the coordinators at {}; last entries so far: {}. See docs/operations.md",
          groupId,
          ReplicaState.listAbsentMembers(replicas),
          replicas.stream()
              .map(replica -> replica.address() + "=" + replica.lastPosition().index())
              .toList());
    }
  }

  /**
   * Waits a few rounds, in which the members that are up to date elect a leader if they are a
   * quorum.
   */
  private void copyLogIfLeaderless(
      RaftMember member, ReplicaState self, List<ReplicaState> replicas) {
    ReplicaState newest = ReplicaState.findNewest(replicas);
    if (member.getGate().getPhase() != VoteGate.Phase.CATCHING_UP
        || self.lastPosition().isAtLeast(newest.lastPosition())
        || replicas.stream().anyMatch(ReplicaState::hasLeader)) {
      leaderlessRoundCounts.remove(member.getGroupId());
    } else if (leaderlessRoundCounts.merge(member.getGroupId(), 1, Integer::sum)
        >= ROUNDS_BEFORE_LOG_COPY) {
      member.getLogCopier().startCopy(newest);
    }
  }

  /** Raises an open replica's term to its members' highest, and returns whether a quorum has it. */
  private static boolean alignTerm(
      RaftMember member, ReplicaState self, List<ReplicaState> replicas) {
    if (self.phase() == VoteGate.Phase.OPEN) {
      self.filterMembers(replicas).forEach(replica -> member.adoptTerm(replica.term()));
    }
    long quorumTerm = self.findQuorumTerm(replicas);
    member.getGate().recordQuorumTerm(quorumTerm);
    return quorumTerm >= member.getMetaStorage().getTerm();
  }

  private void balanceLeader(RaftMember member) {
    ReplicaState self = member.getState();
    if (!self.isLeader()) {
      return;
    }
    Address preferred = ElectionPolicy.rankMembers(member.getGroupId(), self.members()).getFirst();
    for (ReplicaState peer :
        peers.listReplicas(member.getGroupId(), MAX_TRANSFER_REPORT_AGE_NANOS)) {
      if (peer.address().equals(preferred)
          && peer.phase() == VoteGate.Phase.OPEN
          && peer.hasLeader()
          && peers.getUptimeNanos(preferred) >= MIN_SUCCESSOR_UPTIME_NANOS
          && self.lastPosition().index() - peer.lastPosition().index()
              <= MAX_SUCCESSOR_LAG_ENTRY_COUNT
          && roundCount >= nextTransferRounds.getOrDefault(member.getGroupId(), 0L)) {
        postponeTransfer(member.getGroupId(), FAILED_TRANSFER_BACKOFF_SECONDS);
        member.transferLeadership(preferred);
      }
    }
  }

  private void postponeTransfer(GroupId groupId, long seconds) {
    nextTransferRounds.merge(groupId, roundCount + seconds * ROUNDS_PER_SECOND, Math::max);
  }

  private List<ReplicaState> listReplicas(GroupId groupId, ReplicaState self, long maxAgeNanos) {
    List<ReplicaState> replicas = new ArrayList<>(peers.listReplicas(groupId, maxAgeNanos));
    replicas.add(self);
    return replicas;
  }
}
