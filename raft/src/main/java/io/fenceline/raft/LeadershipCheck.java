package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Confirms for a linearizable read that no later term had a leader when the read started: a quorum
 * was still in this term afterwards, and a member stores a new term before it votes. The reads of
 * all groups share one query to each peer. Thread-safe.
 */
final class LeadershipCheck {
  /** The term that a replica reports until it has caught up after a start. */
  static final long UNKNOWN_TERM = -1;

  /** Asks a coordinator for its stored term in each group, by group index. */
  record GetTerms() implements Request<List<Long>> {}

  private final Function<Address, CompletableFuture<List<Long>>> termReader;
  private final Map<Address, SharedQuery<List<Long>>> queries = new ConcurrentHashMap<>();

  /** {@code termReader} sends {@link GetTerms} to a peer. */
  LeadershipCheck(Function<Address, CompletableFuture<List<Long>>> termReader) {
    this.termReader = termReader;
  }

  /** Completes with whether {@code requiredCount} of {@code peers} are still in {@code term}. */
  CompletableFuture<Boolean> confirmTerm(
      GroupId groupId, long term, List<Address> peers, int requiredCount) {
    if (requiredCount == 0 || requiredCount > peers.size()) {
      return CompletableFuture.completedFuture(requiredCount == 0);
    }
    var outcome = new CompletableFuture<Boolean>();
    var missingConfirmationCount = new AtomicInteger(requiredCount);
    var missingRefusalCount = new AtomicInteger(peers.size() - requiredCount + 1);
    for (Address peer : peers) {
      queries
          .computeIfAbsent(peer, _ -> new SharedQuery<>(() -> termReader.apply(peer)))
          .requestAnswer()
          .whenComplete((terms, failure) -> {
            boolean isConfirmed = failure == null && terms.get(groupId.index()) == term;
            if ((isConfirmed ? missingConfirmationCount : missingRefusalCount).decrementAndGet()
                == 0) {
              outcome.complete(isConfirmed);
            }
          });
    }
    return outcome;
  }
}
