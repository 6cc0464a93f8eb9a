package io.fenceline.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.WatchLeadership;
import io.fenceline.transport.Address;
import io.fenceline.transport.Relay;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Caches each group's leader, and a coordinator through which to reach a leader that this node
 * cannot. At most one query to each coordinator is in flight. Thread-safe.
 */
final class LeaderLocator {
  private static final long MIN_QUERY_INTERVAL_NANOS = 20 * Times.MILLISECOND;

  /** A new leader answers the watches, and the queries of many nodes would delay its election. */
  private static final long WATCHING_QUERY_INTERVAL_NANOS = 100 * Times.MILLISECOND;

  private final Transport transport;
  private final Set<Address> coordinatorAddresses = ConcurrentHashMap.newKeySet();
  private final Set<Address> queriedAddresses = ConcurrentHashMap.newKeySet();
  private final Set<Address> watchedAddresses = ConcurrentHashMap.newKeySet();
  private final Map<GroupId, CompletableFuture<Address>> leaders = new ConcurrentHashMap<>();
  private final Map<Address, Address> relaysByLeader = new ConcurrentHashMap<>();
  private final Map<Address, String> namesByAddress = new HashMap<>();
  private volatile List<Address> awaitedAddresses = List.of();
  private volatile String historyConflict = "";
  private volatile long lastQueryNanos = System.nanoTime() - MIN_QUERY_INTERVAL_NANOS;

  LeaderLocator(Transport transport, ClusterConfig config) {
    this.transport = transport;
    config
        .coordinators()
        .forEach(
            coordinator -> namesByAddress.put(coordinator.address(), coordinator.nodeId().name()));
    coordinatorAddresses.addAll(namesByAddress.keySet());
  }

  /**
   * Sends directly, unless {@code leader} is late with a ping and another coordinator reaches it.
   */
  <R> CompletableFuture<R> sendToLeader(Address leader, GroupRequest<R> request) {
    if (!transport.isSuspected(leader)) {
      return transport.send(leader, request);
    }
    Address relay = relaysByLeader.get(leader);
    if (relay == null) {
      queryCoordinators();
      return transport.send(leader, request);
    }
    return Relay.sendThrough(transport, relay, leader, request);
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
          "Group %s has no reachable leader: %s".formatted(groupId, describeOutage()),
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

  /**
   * Has the coordinator at {@code address} report each group that it comes to lead, until a poll
   * fails or {@code isNeeded} is false. It does nothing if that coordinator is watched already.
   */
  void watchCoordinator(Address address, BooleanSupplier isNeeded) {
    if (watchedAddresses.add(address)) {
      sendWatch(address, List.of(), isNeeded);
    }
  }

  private void sendWatch(Address address, List<GroupId> knownGroupIds, BooleanSupplier isNeeded) {
    if (!isNeeded.getAsBoolean()) {
      watchedAddresses.remove(address);
      return;
    }
    transport
        .send(address, new WatchLeadership(knownGroupIds))
        .whenComplete((groupIds, failure) -> {
          if (failure != null) {
            watchedAddresses.remove(address);
            return;
          }
          groupIds.stream()
              .filter(groupId -> !knownGroupIds.contains(groupId))
              .forEach(groupId -> replaceLeader(groupId, address));
          sendWatch(address, groupIds, isNeeded);
        });
  }

  /** The calls that wait for an earlier leader need not wait for their timeouts. */
  private void replaceLeader(GroupId groupId, Address address) {
    if (findLeader(groupId).equals(Optional.of(address))) {
      return;
    }
    setLeader(groupId, address);
    for (Address other : coordinatorAddresses) {
      if (!other.equals(address)) {
        transport.abandonCalls(
            other,
            request -> request instanceof GroupRequest<?> call && call.groupId().equals(groupId));
      }
    }
  }

  private void setLeader(GroupId groupId, Address address) {
    if (!getLeaderFuture(groupId).complete(address)) {
      leaders.computeIfPresent(
          groupId,
          (_, leader) -> leader.isDone() ? CompletableFuture.completedFuture(address) : leader);
    }
  }

  void invalidateLeader(GroupId groupId, Address address) {
    relaysByLeader.remove(address);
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
    long intervalNanos =
        2 * watchedAddresses.size() > coordinatorAddresses.size()
            ? WATCHING_QUERY_INTERVAL_NANOS
            : MIN_QUERY_INTERVAL_NANOS;
    if (System.nanoTime() - lastQueryNanos < intervalNanos) {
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
    awaitedAddresses = leadership.awaitedAddresses();
    historyConflict =
        leadership.foreignAddresses().isEmpty()
            ? ""
            : ". %s ignores %s, because their data is from different foundings or restores. Start each coordinator that has the wrong data on an empty directory"
                .formatted(
                    describeCoordinators(List.of(address)),
                    describeCoordinators(leadership.foreignAddresses()));
    leadership.ledGroupIds().forEach(groupId -> setLeader(groupId, address));
    leadership
        .followedLeaders()
        .forEach((groupId, leader) -> {
          if (transport.isSuspected(leader)) {
            relaysByLeader.put(leader, address);
            getLeaderFuture(groupId).complete(leader);
          }
        });
  }

  String describeOutage() {
    List<Address> addresses = awaitedAddresses;
    return addresses.isEmpty()
        ? "it needs a quorum of " + describeCoordinators(coordinatorAddresses)
        : "the quorum is waiting for " + describeCoordinators(addresses) + historyConflict;
  }

  private String describeCoordinators(Collection<Address> addresses) {
    return addresses.stream()
        .map(address -> namesByAddress.getOrDefault(address, "the coordinator") + " at " + address)
        .sorted()
        .collect(Collectors.joining(", "));
  }
}
