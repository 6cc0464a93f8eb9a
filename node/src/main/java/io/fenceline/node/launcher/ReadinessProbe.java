package io.fenceline.node.launcher;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Address;
import io.fenceline.transport.SocketTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Asks the coordinators whether every group has a leader and given processes have registered. */
final class ReadinessProbe implements AutoCloseable {
  static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterConfig config;
  private final SocketTransport transport;
  private final GroupClient groupClient;

  private ReadinessProbe(ClusterDirectory directory) {
    config = directory.readConfig();
    transport = new SocketTransport(directory.loadCredentials(new NodeId("launcher")));
    groupClient = new GroupClient(transport, config);
  }

  /** Waits until the cluster is ready. {@code expectedPids} is called before each poll. */
  static void awaitReady(ClusterDirectory directory, Supplier<Map<NodeId, Long>> expectedPids) {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    try (var probe = new ReadinessProbe(directory)) {
      while (true) {
        Map<NodeId, Long> pids = expectedPids.get();
        Optional<String> problem = probe.findProblem(pids);
        if (problem.isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new FencelineException(
              ErrorCode.UNAVAILABLE,
              "The cluster in %s is not ready after %d s: %s"
                  .formatted(directory.path(), READY_TIMEOUT.toSeconds(), problem.get()));
        }
        Futures.sleep(POLL_INTERVAL.multipliedBy(1 + pids.size() / 16));
      }
    }
  }

  /** Returns why the cluster is not ready, or empty if it is. */
  private Optional<String> findProblem(Map<NodeId, Long> expectedPids) {
    Map<NodeId, Long> missingNodes = new TreeMap<>(expectedPids);
    try {
      for (NodeStatus status : groupClient.call(new ListNodes(null), Duration.ZERO)) {
        if (status.isUp()
            && missingNodes.containsKey(status.node().nodeId())
            && !isRecovering(status.node())) {
          missingNodes.remove(status.node().nodeId(), status.node().pid());
        }
      }
    } catch (FencelineException e) {
      return Optional.of(e.getMessage());
    }
    if (!missingNodes.isEmpty()) {
      return Optional.of("nodes %s are not up".formatted(missingNodes.keySet()));
    }
    List<GroupId> leaderlessGroups = new ArrayList<>(config.listGroupIds());
    for (Address address : groupClient.listCoordinatorAddresses()) {
      leaderlessGroups.removeAll(listLedGroups(address));
    }
    return leaderlessGroups.isEmpty()
        ? Optional.empty()
        : Optional.of("groups %s have no leader".formatted(leaderlessGroups));
  }

  @Override
  public void close() {
    transport.close();
  }

  private boolean isRecovering(NodeInfo node) {
    String metric =
        switch (node.role()) {
          case COORDINATOR -> "recovering_group_count";
          case STORE -> "unverified_group_count";
          case WORKER, GATEWAY -> null;
        };
    return metric != null
        && transport.call(node.address(), new GetMetrics()).getOrDefault(metric, 0L) > 0;
  }

  private List<GroupId> listLedGroups(Address address) {
    return transport
        .send(address, new GetLeadership())
        .thenApply(Leadership::ledGroupIds)
        .exceptionally(_ -> List.of())
        .join();
  }
}
