package io.fenceline.raft;

import io.fenceline.core.Times;
import io.fenceline.transport.Address;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Brings a replica that is catching up, or has no leader, back into its group: it opens the vote
 * gate, and starts log copies and elections. Its only clock is the count of its rounds. Confined to
 * one thread.
 */
final class GroupRecovery {
  static final int ROUNDS_PER_SECOND = 40;

  /** An election is started only from reports of at most this age. */
  private static final long MAX_REPORT_AGE_NANOS = 200 * Times.MILLISECOND;

  private static final int ROUNDS_BEFORE_LOG_COPY = 8;

  private final LocalReplica replica;
  private final LogCopier logCopier;
  private final Function<List<ReplicaState>, List<Address>> awaitedPeers;
  private long roundCount;
  private int leaderlessRoundCount;
  private long electionTerm;
  private long electionStartRound;

  /** {@code awaitedPeers} gives the coordinators beyond the members that must still report. */
  GroupRecovery(
      LocalReplica replica,
      LogCopier logCopier,
      Function<List<ReplicaState>, List<Address>> awaitedPeers) {
    this.awaitedPeers = awaitedPeers;
    this.replica = replica;
    this.logCopier = logCopier;
  }

  void runRound(PeerReports reports) {
    roundCount++;
    endOverdueElection();
    ReplicaState self = replica.getState();
    List<ReplicaState> replicas =
        self.addTo(reports.listReplicas(replica.getGroupId(), Long.MAX_VALUE));
    ReplicaState newest = ReplicaState.findNewest(replicas);
    for (ReplicaState member : newest.filterMembers(replicas)) {
      replica.advanceElapsedTime(member.elapsedNanos());
    }
    // Recovering without a member's report costs an election, so slow first replies are awaited.
    if ((roundCount > ROUNDS_PER_SECOND || replicas.size() >= newest.members().size())
        && awaitedPeers.apply(replicas).isEmpty()) {
      replica.getGate().updatePhase(self, replicas, replica::adoptTerm);
    }
    copyLogIfLeaderless(self, newest, replicas);
    if (alignTerm(self, replicas)
        && ElectionPolicy.shouldStartElection(
            replica.getGroupId(),
            self,
            self.addTo(reports.listReplicas(replica.getGroupId(), MAX_REPORT_AGE_NANOS)))) {
      replica.startElection();
    }
  }

  /** Returns the coordinators whose reports are missing from {@code replicas}. Thread-safe. */
  List<Address> listAbsentPeers(List<ReplicaState> replicas) {
    return Stream.concat(
            ReplicaState.listAbsentMembers(replicas).stream(),
            awaitedPeers.apply(replicas).stream())
        .distinct()
        .toList();
  }

  /** Makes a candidate that has not won in time a follower, so that a split vote ends early. */
  private void endOverdueElection() {
    if (!replica.isCandidate() || replica.getTerm() != electionTerm) {
      electionTerm = replica.getTerm();
      electionStartRound = roundCount;
    } else if (roundCount - electionStartRound > ROUNDS_PER_SECOND) {
      replica.adoptTerm(electionTerm + 1);
    }
  }

  /**
   * Waits a few rounds, in which the members that are up to date elect a leader if they are a
   * quorum.
   */
  private void copyLogIfLeaderless(
      ReplicaState self, ReplicaState newest, List<ReplicaState> replicas) {
    if (replica.getGate().getPhase() != VoteGate.Phase.CATCHING_UP
        || logCopier.isRunning()
        || self.lastPosition().isAtLeast(newest.lastPosition())
        || replicas.stream().anyMatch(ReplicaState::hasLeader)) {
      leaderlessRoundCount = 0;
    } else if (++leaderlessRoundCount >= ROUNDS_BEFORE_LOG_COPY) {
      logCopier.startCopy(newest);
    }
  }

  /** Raises an open replica's term to its members' highest, and returns whether a quorum has it. */
  private boolean alignTerm(ReplicaState self, List<ReplicaState> replicas) {
    if (self.phase() == VoteGate.Phase.OPEN) {
      self.filterMembers(replicas).forEach(member -> replica.adoptTerm(member.term()));
    }
    long quorumTerm = self.findQuorumTerm(replicas);
    replica.getGate().recordQuorumTerm(quorumTerm);
    return quorumTerm >= replica.getTerm();
  }
}
