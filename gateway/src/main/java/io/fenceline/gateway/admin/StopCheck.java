package io.fenceline.gateway.admin;

import io.fenceline.client.cluster.StopSafety;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.blob.StoreProtocol.IsRepaired;
import io.fenceline.protocol.blob.StoreProtocol.OtherCopies;
import io.fenceline.protocol.blob.StoreProtocol.VerifyOtherCopies;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides whether a node is safe to stop, from its peers' current answers. Thread-safe. */
public final class StopCheck {
  private final NodeContext context;

  public StopCheck(NodeContext context) {
    this.context = context;
  }

  public StopSafety checkNode(NodeInfo node) {
    return checkNode(node, false);
  }

  /** Lets writes wait for a store's restart if the cluster has no further failure domain. */
  public StopSafety checkRestart(NodeInfo node) {
    return checkNode(node, true);
  }

  private StopSafety checkNode(NodeInfo node, boolean isRestart) {
    List<NodeStatus> peers =
        context.getGroupClient().call(new ListNodes(node.role())).stream()
            .filter(peer -> !peer.node().nodeId().equals(node.nodeId()))
            .toList();
    List<String> reasons =
        switch (node.role()) {
          case COORDINATOR -> checkQuorum(node, peers);
          case STORE -> checkCopies(node, peers, isRestart);
          case WORKER, GATEWAY ->
              peers.stream().anyMatch(NodeStatus::isInService)
                  ? List.of()
                  : List.of("No other %s is in service".formatted(node.role()));
        };
    return reasons.isEmpty() && node.role() == NodeRole.STORE
        ? verifyOtherCopies(node)
        : new StopSafety(reasons.isEmpty(), reasons, false);
  }

  /** Returns false if {@code node} does not answer. */
  public boolean isDrained(NodeInfo node) {
    return askNode(node, new GetMetrics())
        .filter(metrics -> metrics.getOrDefault("is_drained", 0L) == 1)
        .isPresent();
  }

  private StopSafety verifyOtherCopies(NodeInfo store) {
    return switch (askNode(store, new VerifyOtherCopies()).orElse(OtherCopies.UNVERIFIED)) {
      case INTACT -> new StopSafety(true, List.of(), false);
      case VERIFYING ->
          new StopSafety(
              false, List.of("The other copies of its blobs are still being read"), true);
      case UNVERIFIED ->
          new StopSafety(
              false,
              List.of("No other store has confirmed an intact copy of some of its blobs"),
              false);
    };
  }

  private List<String> checkQuorum(NodeInfo coordinator, List<NodeStatus> peers) {
    List<String> reasons = new ArrayList<>();
    Set<Address> readyAddresses = new HashSet<>();
    for (NodeStatus peer : peers) {
      Map<String, Long> metrics = askNode(peer.node(), new GetMetrics()).orElse(Map.of());
      Long groupCount = metrics.get("recovering_group_count");
      if (groupCount == null) {
        reasons.add(peer.node().nodeId() + " is down");
      } else if (groupCount > 0) {
        reasons.add(peer.node().nodeId() + " is still recovering");
      } else if (NodeStatus.hasFailedDisk(metrics)) {
        reasons.add("The disk of %s has failed".formatted(peer.node().nodeId()));
      } else {
        readyAddresses.add(peer.node().address());
      }
    }
    // A lost coordinator's registration can have the address of the one that is to stop.
    readyAddresses.remove(coordinator.address());
    for (GroupId groupId : context.getConfig().listGroupIds()) {
      List<Address> voters = context.getGroupClient().call(new ListVoters(groupId));
      long readyCount = voters.stream().filter(readyAddresses::contains).count();
      if (readyCount <= voters.size() / 2) {
        reasons.addFirst(
            "The %d other ready voters are not a majority of the %d in group %s"
                .formatted(readyCount, voters.size(), groupId));
        return reasons;
      }
    }
    return List.of();
  }

  private List<String> checkCopies(NodeInfo store, List<NodeStatus> peers, boolean isRestart) {
    List<String> reasons = new ArrayList<>();
    long domainCount = NodeStatus.countFailureDomains(peers);
    int minCopyCount = context.getConfig().getMinCopyCount();
    long registeredDomainCount =
        peers.stream()
            .filter(peer -> !peer.isDraining())
            .map(peer -> peer.node().failureDomain())
            .distinct()
            .count();
    boolean canWritesWait = isRestart && domainCount > 0 && domainCount == registeredDomainCount;
    if (domainCount < minCopyCount && !canWritesWait) {
      reasons.add(
          "Stores would be in service in %d failure domains, but a write needs %d"
              .formatted(domainCount, minCopyCount));
    }
    if (context.getConfig().copyCount() == 1 && !isDrained(store)) {
      reasons.add(
          "With copy_count=1, %1$s has the only copy of its blobs; run `cluster drain %1$s` first"
              .formatted(store.nodeId()));
    }
    if (askNode(store, new GetMetrics()).filter(TierMetrics::hasBucket).isPresent()
        && peers.stream().noneMatch(peer -> peer.isUp() && TierMetrics.hasBucket(peer.metrics()))) {
      reasons.add(
          "No other store that is up can read the object store; restart one with object-store.json first");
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
      peers.stream()
          .filter(peer -> peer.isUp() && NodeStatus.hasFailedDisk(peer.metrics()))
          .forEach(
              peer -> reasons.add("The disk of %s has failed".formatted(peer.node().nodeId())));
    }
    return reasons;
  }

  private <R> Optional<R> askNode(NodeInfo node, Request<R> request) {
    try {
      return Optional.of(context.getTransport().call(node.address(), request));
    } catch (FencelineException _) {
      return Optional.empty();
    }
  }
}
