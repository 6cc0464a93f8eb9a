package io.fenceline.gateway.admin;

import io.fenceline.client.cluster.StopSafety;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.StoreProtocol.IsRepaired;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides whether a node is safe to stop, from its peers' current answers. Thread-safe. */
final class StopCheck {
  private final NodeContext context;

  StopCheck(NodeContext context) {
    this.context = context;
  }

  StopSafety checkNode(NodeInfo node) {
    List<NodeStatus> peers =
        context.getGroupClient().call(new ListNodes(node.role())).stream()
            .filter(peer -> !peer.node().nodeId().equals(node.nodeId()))
            .toList();
    List<String> reasons =
        switch (node.role()) {
          case COORDINATOR -> checkQuorum(peers);
          case STORE -> checkCopies(node, peers);
          case WORKER, GATEWAY ->
              peers.stream().anyMatch(StopCheck::isInService)
                  ? List.of()
                  : List.of("No other %s is in service".formatted(node.role()));
        };
    return new StopSafety(reasons.isEmpty(), reasons);
  }

  private List<String> checkQuorum(List<NodeStatus> peers) {
    List<Address> voters =
        peers.stream()
            .flatMap(peer -> askNode(peer.node(), new GetLeadership()).stream())
            .flatMap(leadership -> leadership.coordinatorAddresses().stream())
            .distinct()
            .toList();
    List<String> reasons = new ArrayList<>();
    int readyCount = 0;
    for (NodeStatus peer : peers) {
      Optional<Long> groupCount =
          askNode(peer.node(), new GetMetrics())
              .map(metrics -> metrics.get("recovering_group_count"));
      if (groupCount.isEmpty()) {
        reasons.add(peer.node().nodeId() + " is down");
      } else if (groupCount.get() > 0) {
        reasons.add(peer.node().nodeId() + " is still recovering");
      } else if (voters.contains(peer.node().address())) {
        readyCount++;
      }
    }
    if (readyCount > voters.size() / 2) {
      return List.of();
    }
    reasons.addFirst("The %d other ready coordinators are not a majority".formatted(readyCount));
    return reasons;
  }

  private List<String> checkCopies(NodeInfo store, List<NodeStatus> peers) {
    List<String> reasons = new ArrayList<>();
    long domainCount = countFailureDomains(peers);
    int minCopyCount = context.getConfig().getMinCopyCount();
    if (domainCount < minCopyCount) {
      reasons.add(
          "Stores would be in service in %d failure domains, but a write needs %d"
              .formatted(domainCount, minCopyCount));
    }
    List<NodeInfo> holders = new ArrayList<>(List.of(store));
    peers.stream().filter(NodeStatus::isUp).forEach(peer -> holders.add(peer.node()));
    for (NodeInfo holder : holders) {
      if (!askNode(holder, new IsRepaired()).orElse(false)) {
        reasons.add("%s has not confirmed every copy of its blobs".formatted(holder.nodeId()));
      }
    }
    if (!reasons.isEmpty()) {
      peers.stream()
          .filter(peer -> !peer.isUp())
          .forEach(peer -> reasons.add(peer.node().nodeId() + " is down"));
    }
    return reasons;
  }

  /** Counts the domains of those {@code stores} that take writes. */
  static long countFailureDomains(List<NodeStatus> stores) {
    return stores.stream()
        .filter(StopCheck::isInService)
        .map(store -> store.node().failureDomain())
        .distinct()
        .count();
  }

  private static boolean isInService(NodeStatus status) {
    return status.isUp() && !status.isDraining();
  }

  private <R> Optional<R> askNode(NodeInfo node, Request<R> request) {
    try {
      return Optional.of(context.getTransport().call(node.address(), request));
    } catch (FencelineException _) {
      return Optional.empty();
    }
  }
}
