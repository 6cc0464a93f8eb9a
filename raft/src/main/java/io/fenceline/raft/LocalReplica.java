package io.fenceline.raft;

import com.google.protobuf.Message;
import io.fenceline.core.GroupId;
import java.util.concurrent.CompletableFuture;

/**
 * What recovery needs from a replica's Raft node. {@link RaftMember} provides it with JRaft, and
 * the simulation with a model of it.
 */
interface LocalReplica {
  GroupId getGroupId();

  ReplicaState getState();

  VoteGate getGate();

  /** Returns the durable term. */
  long getTerm();

  /** Returns the index up to which the node has started to apply its log. */
  long getCommittedIndex();

  boolean isCandidate();

  /** Makes the node a follower in {@code term}, durably, if that is later than its own. */
  void adoptTerm(long term);

  void startElection();

  void advanceElapsedTime(long elapsedNanos);

  /** Gives the node a request that does not pass the vote gate. */
  CompletableFuture<Message> dispatchRequest(Message request);

  /** Returns the answer to {@link LeadershipCheck.GetTerms}. */
  default long getKnownTerm() {
    return getGate().getPhase() == VoteGate.Phase.OPEN ? getTerm() : LeadershipCheck.UNKNOWN_TERM;
  }
}
