package io.fenceline.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import io.fenceline.raft.storage.GroupSeeder;
import io.fenceline.raft.storage.LogPosition;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Keeps a replica that may have forgotten entries, terms or votes from harming its group. A process
 * cannot recognize an old copy of its disk, so every start begins with a closed gate.
 *
 * <p>The replica first learns from its peers an upper bound of what it can have forgotten. It then
 * rejects leaders of earlier terms, and accepts entries. It votes and is a candidate only once its
 * own log has reached the bound.
 *
 * <p>Invariant: if one member still has a committed entry, every later leader has it. Deterministic
 * and thread-safe. Only changes of the phase take its monitor, because they call JRaft, which asks
 * the gate while it holds its own lock.
 */
public final class VoteGate {
  /** How far a replica is in its recovery. */
  public enum Phase {
    /** It has not heard enough peers, and takes no part in the group. */
    CLOSED,
    /** It accepts entries, but its log is below the bound. */
    CATCHING_UP,
    /** Its log has reached the bound. */
    OPEN
  }

  private final boolean hadState;
  private volatile Phase phase = Phase.CLOSED;

  // Both are written before the phase that makes them apply.
  private volatile LogPosition minPosition = LogPosition.EMPTY;
  private volatile long minVoteTerm;

  private final AtomicLong quorumTerm = new AtomicLong();

  /** With {@code hadState}, the replica knows that the group is not new, and never founds it. */
  public VoteGate(boolean hadState) {
    this.hadState = hadState;
  }

  public Phase getPhase() {
    return phase;
  }

  boolean allowsSending(Message request) {
    return !(request instanceof RequestVoteRequest vote)
        || (allowsReceiving(vote)
            && (vote.getPreVote() || allowsCandidacy(vote.getTerm(), vote.getLastLogTerm())));
  }

  boolean allowsReceiving(Message request) {
    return switch (request) {
      case RequestVoteRequest vote ->
          allowsVote(
              vote.getTerm(),
              new LogPosition(vote.getLastLogTerm(), vote.getLastLogIndex()),
              vote.getPreVote());
      case TimeoutNowRequest _ -> phase == Phase.OPEN;
      default -> phase != Phase.CLOSED;
    };
  }

  /** Returns whether the replica may vote for a candidate, itself included. */
  public boolean allowsVote(long term, LogPosition candidatePosition, boolean isPreVote) {
    return phase == Phase.OPEN
        && (isPreVote || term >= minVoteTerm)
        && candidatePosition.isAtLeast(minPosition);
  }

  /**
   * Returns whether the replica may ask for votes. A quorum must have reached the previous term, so
   * that a voter that loses its disk can bound the term of its vote. A quorum has elected the
   * leader of each entry's term.
   */
  public boolean allowsCandidacy(long term, long lastEntryTerm) {
    return term <= Math.max(quorumTerm.get(), lastEntryTerm) + 1;
  }

  /** Records that a quorum has reported at least {@code term}. */
  public void recordQuorumTerm(long term) {
    quorumTerm.accumulateAndGet(term, Math::max);
  }

  /**
   * Advances the phase.
   *
   * @param replicas states reported since this process started, {@code self} included
   * @param termAdopter durably raises the replica's term, before it may accept any entry
   */
  public synchronized void updatePhase(
      ReplicaState self, List<ReplicaState> replicas, LongConsumer termAdopter) {
    if (phase == Phase.OPEN) {
      return;
    }
    ReplicaState newest = ReplicaState.findNewest(replicas);
    // The leader checks a replica that is not yet a member.
    if (phase == Phase.CLOSED
        && self.precedesRecoveryOf(newest)
        && newest.members().contains(self.address())) {
      return;
    }
    List<ReplicaState> members = newest.filterMembers(replicas);
    long maxTerm = members.stream().mapToLong(ReplicaState::term).max().orElse(0);
    boolean isComplete = members.size() == newest.members().size() && !members.isEmpty();
    if (isComplete
        ? !isQuorumErased(newest, members)
        : hasEnoughWitnesses(newest, members, maxTerm)) {
      if (phase == Phase.CLOSED) {
        // A member that did not report can be a candidate of the next term, with a forgotten vote.
        long term = isComplete ? maxTerm : maxTerm + 1;
        termAdopter.accept(term);
        minVoteTerm = term + 1;
        minPosition = newest.lastPosition();
        phase = Phase.CATCHING_UP;
      } else if (minPosition.isAtLeast(newest.lastPosition())) {
        minPosition = newest.lastPosition();
      }
    }
    if (phase == Phase.CATCHING_UP && self.lastPosition().isAtLeast(minPosition)) {
      phase = Phase.OPEN;
    }
  }

  /** Opens the gate without evidence, on an operator's decision. */
  public synchronized void forceOpen() {
    minPosition = LogPosition.EMPTY;
    phase = Phase.OPEN;
  }

  /** Returns whether so many disks are empty that every copy of a committed entry can be lost. */
  private boolean isQuorumErased(ReplicaState newest, List<ReplicaState> members) {
    LogPosition position = newest.lastPosition();
    // Until a group's first commit, each term adds at most one entry. Beyond the seeded entries,
    // that takes elections, whose voters have a term unless they were erased.
    boolean isNewGroup =
        !hadState
            && !newest.hasForcedRecovery()
            && position.index() <= position.term()
            && (position.index() <= GroupSeeder.LAST_INDEX || newest.findQuorumTerm(members) > 0);
    long emptyCount = members.stream().filter(member -> member.lastPosition().index() == 0).count();
    return !isNewGroup && emptyCount >= newest.getQuorumSize();
  }

  /**
   * Returns whether the open members intersect every quorum, and include the leader, which may
   * still count a forgotten acknowledgement.
   */
  private static boolean hasEnoughWitnesses(
      ReplicaState newest, List<ReplicaState> members, long maxTerm) {
    long openCount = members.stream().filter(member -> member.phase() == Phase.OPEN).count();
    return openCount > newest.members().size() - newest.getQuorumSize()
        && members.stream().anyMatch(member -> member.isLeader() && member.term() == maxTerm);
  }
}
