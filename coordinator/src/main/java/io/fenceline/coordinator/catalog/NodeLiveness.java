package io.fenceline.coordinator.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.MembershipProtocol;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.Heartbeat;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.ReplicatedGroup;
import io.fenceline.transport.Caller;
import io.fenceline.transport.PeerHealth;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * The leader's view of which nodes are up. After an election a registered node is presumed up until
 * it refuses a connection or times out. Guarded by the group's lock.
 */
final class NodeLiveness implements GroupListener<CatalogMachine> {
  private static final long FIRST_HEARTBEAT_TIMEOUT_NANOS =
      MembershipProtocol.HEARTBEAT_INTERVAL.plusSeconds(1).toNanos();
  private static final Duration FIRST_HEARTBEAT_POLL_INTERVAL = Duration.ofMillis(20);

  /** A worker that returns later registers again. */
  private static final Duration DEAD_WORKER_TIMEOUT = Duration.ofMinutes(15);

  /** Its removal also ends its drain, which should outlast the maintenance of its host. */
  private static final Duration DRAINED_WORKER_TIMEOUT = Duration.ofDays(1);

  /** In a larger cluster, a handshake with every worker would stall a new leader. */
  private static final int MAX_PROBED_NODE_COUNT = 100;

  /** The last evidence of a node. {@code failure} completes when its connection closes or fails. */
  private record Contact(
      PeerHealth health, boolean isPresumed, Future<?> failure, Map<String, Long> metrics) {
    boolean isUp(LogTime now) {
      return !failure.isDone() && !health.isDown(now.elapsedNanos());
    }
  }

  private final ReplicatedGroup<CatalogEntry, CatalogMachine> group;
  private final Transport transport;
  private final Map<NodeId, Contact> contacts = new HashMap<>();

  NodeLiveness(ReplicatedGroup<CatalogEntry, CatalogMachine> group, Transport transport) {
    this.group = group;
    this.transport = transport;
  }

  @Override
  public void onLeadershipAcquired(CatalogMachine machine, LogTime now) {
    contacts.clear();
    List<NodeTable.Registration> registrations = machine.getNodeTable().listNodes();
    for (NodeTable.Registration registration : registrations) {
      NodeInfo node = registration.node();
      var failure = new CompletableFuture<Throwable>();
      if (node.role() != NodeRole.WORKER || registrations.size() <= MAX_PROBED_NODE_COUNT) {
        transport
            .send(node.address(), new GetMetrics())
            .handle((_, cause) ->
                cause != null
                    && FencelineException.from(cause).getErrorCode() == ErrorCode.UNAVAILABLE
                    && failure.complete(cause));
      }
      contacts.put(node.nodeId(), new Contact(expectHeartbeat(now), true, failure, Map.of()));
    }
  }

  CompletableFuture<?> receiveHeartbeat(Heartbeat heartbeat, Caller caller) {
    NodeInfo node = heartbeat.node();
    return group.readLocal((machine, now) -> {
      if (group.isLeader()) {
        checkFeatureLevel(heartbeat, now.policy().featureLevel());
      }
      Contact contact = contacts.get(node.nodeId());
      if (group.isLeader() && contact != null && contact.isUp(now)) {
        machine
            .getNodeTable()
            .findNode(node.nodeId())
            .ifPresent(known -> node.checkDistinctStore(known.node()));
      }
      contacts.put(
          node.nodeId(),
          new Contact(expectHeartbeat(now), false, caller.closeReason(), heartbeat.metrics()));
      Optional<NodeTable.Registration> registration =
          machine.getNodeTable().findNode(node.nodeId()).filter(known -> known.node().equals(node));
      return registration.isPresent() && group.isLeader()
          ? CompletableFuture.completedFuture(
              machine.getNodeTable().createReply(registration.get().isDraining(), now))
          : group.propose(new CatalogEntry.RegisterNode(node));
    });
  }

  /**
   * Lists the nodes of one role at once. The list of all roles is for operators, so after an
   * election it blocks until the first heartbeats have replaced the presumptions.
   */
  List<NodeStatus> listNodes(ListNodes request) {
    while (request.role() == null && group.readLocal((_, now) -> isAwaitingHeartbeats(now))) {
      Futures.sleep(FIRST_HEARTBEAT_POLL_INTERVAL);
    }
    List<NodeStatus> nodes =
        Futures.await(
            group.read((machine, now) ->
                machine.getNodeTable().listNodes().stream()
                    .filter(registration ->
                        request.role() == null || request.role() == registration.node().role())
                    .map(registration -> getStatus(registration, now))
                    .toList()));
    Set<String> metricNames = request.metricNames();
    return metricNames == null
        ? nodes
        : nodes.stream()
            .filter(node -> !node.isSpare())
            .map(node -> selectMetrics(node, metricNames))
            .toList();
  }

  /** Returns a worker that has been down for so long that it is not expected back. */
  Optional<NodeId> findDeadWorker(CatalogMachine machine, LogTime now) {
    return machine.getNodeTable().listNodes().stream()
        .filter(registration -> registration.node().role() == NodeRole.WORKER)
        .filter(registration -> {
          Contact contact = contacts.get(registration.node().nodeId());
          Duration timeout =
              registration.isDraining() ? DRAINED_WORKER_TIMEOUT : DEAD_WORKER_TIMEOUT;
          return contact != null
              && contact.health().getSilenceNanos(now.elapsedNanos()) > timeout.toNanos();
        })
        .map(registration -> registration.node().nodeId())
        .findFirst();
  }

  /**
   * Throws {@code UNSUPPORTED_FORMAT} unless the sender has {@code activeLevel}, or the next one.
   */
  private static void checkFeatureLevel(Heartbeat heartbeat, int activeLevel) {
    long level =
        heartbeat.metrics().getOrDefault(NodeStatus.FEATURE_LEVEL_METRIC, (long) activeLevel);
    if (level < activeLevel || level > activeLevel + 1) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "The release of %s has feature_level=%d, but the cluster runs at %d. Install the cluster's release, or the next one"
              .formatted(heartbeat.node().nodeId(), level, activeLevel));
    }
  }

  private static NodeStatus selectMetrics(NodeStatus status, Set<String> names) {
    return status.withMetrics(
        names.stream()
            .filter(status.metrics()::containsKey)
            .collect(Collectors.toMap(name -> name, status.metrics()::get)));
  }

  private static PeerHealth expectHeartbeat(LogTime now) {
    var health = new PeerHealth(now.elapsedNanos());
    health.expectMessage(now.elapsedNanos() + MembershipProtocol.HEARTBEAT_INTERVAL.toNanos());
    return health;
  }

  private boolean isAwaitingHeartbeats(LogTime now) {
    return contacts.values().stream()
        .anyMatch(contact ->
            contact.isPresumed()
                && contact.isUp(now)
                && contact.health().getSilenceNanos(now.elapsedNanos())
                    < FIRST_HEARTBEAT_TIMEOUT_NANOS);
  }

  private NodeStatus getStatus(NodeTable.Registration registration, LogTime now) {
    Contact contact = Objects.requireNonNull(contacts.get(registration.node().nodeId()));
    Duration silence = Duration.ofNanos(contact.health().getSilenceNanos(now.elapsedNanos()));
    return new NodeStatus(
        registration.node(),
        contact.isUp(now),
        registration.isDraining(),
        silence.toMillis(),
        contact.metrics());
  }
}
