package io.fenceline.rpc.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.rpc.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.rpc.cluster.MembershipProtocol.Leadership;
import io.fenceline.rpc.transport.Address;
import io.fenceline.rpc.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Caches each group's leader. At most one query to each coordinator is in flight. Thread-safe. */
final class LeaderLocator {
  private static final long MIN_QUERY_INTERVAL_NANOS = 20 * Times.MILLISECOND;

  private final Transport transport;
  private final Set<Address> coordinatorAddresses = ConcurrentHashMap.newKeySet();
  private final Set<Address> queriedAddresses = ConcurrentHashMap.newKeySet();
  private final Map<GroupId, CompletableFuture<Address>> leaders = new ConcurrentHashMap<>();
  private volatile long lastQueryNanos = System.nanoTime() - MIN_QUERY_INTERVAL_NANOS;

  LeaderLocator(Transport transport, ClusterConfig config) {
    this.transport = transport;
    config.coordinators().forEach(coordinator -> coordinatorAddresses.add(coordinator.address()));
  }

  /** Returns the group's leader, or fails with {@code UNAVAILABLE} after {@code timeout}. */
  Address awaitLeader(GroupId groupId, Duration timeout) {
    CompletableFuture<Address> leader = getLeaderFuture(groupId);
    if (!leader.isDone()) {
      queryCoordinators();
    }
    try {
      return leader.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "Group %s has no reachable leader: it needs a quorum of the coordinators %s"
              .formatted(groupId, coordinatorAddresses),
          e);
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }

  /** Returns the cached leader, without a query. */
  Optional<Address> findLeader(GroupId groupId) {
    CompletableFuture<Address> leader = getLeaderFuture(groupId);
    return leader.isDone() ? Optional.of(leader.join()) : Optional.empty();
  }

  void invalidateLeader(GroupId groupId, Address address) {
    leaders.computeIfPresent(
        groupId, (_, leader) -> leader.isDone() && leader.join().equals(address) ? null : leader);
  }

  void addCoordinatorAddresses(List<Address> addresses) {
    coordinatorAddresses.addAll(addresses);
  }

  List<Address> listCoordinatorAddresses() {
    return List.copyOf(coordinatorAddresses);
  }

  private CompletableFuture<Address> getLeaderFuture(GroupId groupId) {
    return leaders.computeIfAbsent(groupId, _ -> new CompletableFuture<>());
  }

  private void queryCoordinators() {
    if (System.nanoTime() - lastQueryNanos < MIN_QUERY_INTERVAL_NANOS) {
      return;
    }
    lastQueryNanos = System.nanoTime();
    for (Address address : coordinatorAddresses) {
      if (queriedAddresses.add(address)) {
        transport
            .send(address, new GetLeadership())
            .thenAccept(leadership -> recordLeadership(address, leadership))
            .whenComplete((_, _) -> queriedAddresses.remove(address));
      }
    }
  }

  private void recordLeadership(Address address, Leadership leadership) {
    coordinatorAddresses.addAll(leadership.coordinatorAddresses());
    for (GroupId groupId : leadership.ledGroupIds()) {
      if (!getLeaderFuture(groupId).complete(address)) {
        leaders.computeIfPresent(
            groupId,
            (_, leader) -> leader.isDone() ? CompletableFuture.completedFuture(address) : leader);
      }
    }
  }
}
