package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.StoreProtocol.ListWitnessedPositions;
import io.fenceline.protocol.blob.StoreProtocol.WitnessedPosition;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import io.fenceline.transport.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a log with a sole voter is current while other configured coordinators are
 * silent. They can be about to be added, or the disk can predate their addition. Only the stores
 * can tell, because each records a position at which the group had several voters. Thread-safe.
 */
final class SoleVoterCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(SoleVoterCheck.class);
  private static final long QUERY_INTERVAL_NANOS = 200 * Times.MILLISECOND;

  private final List<Address> coordinators;
  private final List<Address> stores;
  private final boolean isCopy;
  private final Transport transport;
  private final Map<GroupId, LogPosition> witnessedPositions = new ConcurrentHashMap<>();
  private final Set<GroupId> outdatedGroupIds = new HashSet<>();
  private CompletableFuture<?> query = CompletableFuture.completedFuture(true);
  private long queryNanos = System.nanoTime() - QUERY_INTERVAL_NANOS;
  private volatile long answerCount;

  /** If {@code isCopy}, {@code stores} cannot confirm the log, because they can be copies too. */
  SoleVoterCheck(
      List<Address> coordinators, List<Address> stores, boolean isCopy, Transport transport) {
    this.isCopy = isCopy;
    this.coordinators = coordinators;
    this.stores = stores;
    this.transport = transport;
  }

  /** Returns the configured coordinators that must report before a sole voter may lead. */
  List<Address> listAwaitedPeers(GroupId groupId, List<ReplicaState> replicas) {
    ReplicaState newest = ReplicaState.findNewest(replicas);
    if (newest.members().size() != 1 || newest.phase() == VoteGate.Phase.OPEN) {
      return List.of();
    }
    List<Address> silentPeers = new ArrayList<>(coordinators);
    replicas.forEach(replica -> silentPeers.remove(replica.address()));
    return silentPeers.isEmpty() || isCurrent(groupId, newest) ? List.of() : silentPeers;
  }

  private synchronized boolean isCurrent(GroupId groupId, ReplicaState replica) {
    queryStoresIfDue();
    boolean hasEnoughAnswers = answerCount > stores.size() / 2;
    LogPosition witnessed = witnessedPositions.getOrDefault(groupId, LogPosition.EMPTY);
    if (replica.lastPosition().isAtLeast(witnessed)) {
      return hasEnoughAnswers && !isCopy;
    }
    if (outdatedGroupIds.add(groupId)) {
      LOGGER.warn(
          "The disk of {} is an old copy: its log ends at {}, but {} has had several voters at {}",
          replica.address(),
          replica.lastPosition(),
          groupId,
          witnessed);
    }
    return false;
  }

  private void queryStoresIfDue() {
    if (!query.isDone() || System.nanoTime() - queryNanos < QUERY_INTERVAL_NANOS) {
      return;
    }
    queryNanos = System.nanoTime();
    List<CompletableFuture<Boolean>> answers = stores.stream().map(this::queryStore).toList();
    query =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> answerCount = answers.stream().filter(CompletableFuture::join).count());
  }

  private CompletableFuture<Boolean> queryStore(Address store) {
    return transport
        .send(store, new ListWitnessedPositions())
        .thenAccept(positions -> positions.forEach(this::recordPosition))
        .handle((_, failure) -> failure == null);
  }

  private void recordPosition(WitnessedPosition position) {
    witnessedPositions.merge(
        position.groupId(),
        new LogPosition(position.term(), position.index()),
        (first, second) -> first.isAtLeast(second) ? first : second);
  }
}
