package io.fenceline.gateway.admin;

import io.fenceline.client.cluster.NodeApi;
import io.fenceline.client.http.Empty;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.admin.AdminProtocol.ChangeMembership;
import io.fenceline.protocol.admin.AdminProtocol.DrainNode;
import io.fenceline.protocol.admin.AdminProtocol.ForgetNode;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.cluster.MembershipProtocol;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Serves {@link NodeApi}. */
public final class NodeRoutes implements RouteGroup {
  private final NodeContext context;
  private final GroupClient groups;

  public NodeRoutes(NodeContext context) {
    this.context = context;
    groups = context.getGroupClient();
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(
        NodeApi.CHECK_STOP,
        (_, request) -> new StopCheck(context).checkNode(getStatus(request).node()));
    router.add(NodeApi.ADD_NODE, (_, request) -> addNode(getStatus(request)));
    router.add(NodeApi.DRAIN_NODE, (_, request) -> drainNode(getStatus(request)));
    router.add(NodeApi.REMOVE_NODE, (_, request) -> removeNode(getStatus(request)));
  }

  private Empty addNode(NodeStatus status) {
    NodeInfo node = status.node();
    checkState(status.isUp(), "Node %s is down; start it first".formatted(node.nodeId()));
    // A sole founder that lost its disk would found a second cluster instead of asking its peers.
    checkState(
        node.role() != NodeRole.COORDINATOR || context.getConfig().coordinators().size() > 1,
        "cluster.json lists one coordinator; list the new ones there and restart the nodes first");
    if (node.role() == NodeRole.COORDINATOR) {
      // Nodes learn its address from their heartbeats' replies, and need it before it can lead.
      Futures.sleep(MembershipProtocol.HEARTBEAT_INTERVAL.multipliedBy(2));
    }
    changeMembership(node, true);
    if (node.role() == NodeRole.COORDINATOR) {
      removeUnregisteredVoters();
    }
    groups.call(new DrainNode(node.nodeId(), false));
    return new Empty();
  }

  private NodeApi.DrainProgress drainNode(NodeStatus status) {
    NodeInfo node = status.node();
    checkState(
        status.isUp(),
        "Node %s is down; start it, or use `cluster remove`".formatted(node.nodeId()));
    changeMembership(node, false);
    groups.call(new DrainNode(node.nodeId(), true));
    Map<String, Long> metrics = context.getTransport().call(node.address(), new GetMetrics());
    return new NodeApi.DrainProgress(metrics.getOrDefault("is_drained", 1L) == 1);
  }

  private Empty removeNode(NodeStatus status) {
    NodeInfo node = status.node();
    checkState(
        !status.isUp(),
        "Node %s is running; use `cluster drain`, and then stop it".formatted(node.nodeId()));
    // Votes belong to addresses, and a replacement can have the lost node's address.
    if (Collections.frequency(listCoordinatorAddresses(), node.address()) == 1) {
      changeMembership(node, false);
    }
    groups.call(new ForgetNode(node.nodeId()));
    return new Empty();
  }

  /** Removes the former address of a coordinator that was replaced under its name. */
  private void removeUnregisteredVoters() {
    for (GroupId groupId : context.getConfig().listGroupIds()) {
      List<Address> voters = new ArrayList<>(groups.call(new ListVoters(groupId)));
      voters.removeAll(listCoordinatorAddresses());
      voters.forEach(address -> groups.call(new ChangeMembership(groupId, address, false, false)));
    }
  }

  private List<Address> listCoordinatorAddresses() {
    return groups.call(new ListNodes(NodeRole.COORDINATOR)).stream()
        .map(status -> status.node().address())
        .toList();
  }

  private void changeMembership(NodeInfo node, boolean isMember) {
    if (node.role() == NodeRole.COORDINATOR) {
      for (GroupId groupId : context.getConfig().listGroupIds()) {
        groups.call(new ChangeMembership(groupId, node.address(), isMember, false));
      }
    }
  }

  private NodeStatus getStatus(NodeApi.NodeRequest request) {
    return groups.call(new ListNodes(null)).stream()
        .filter(status -> status.node().nodeId().name().equals(request.node()))
        .findFirst()
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "The cluster has no node '%s'; see `cluster status`".formatted(request.node())));
  }

  private static void checkState(boolean condition, String message) {
    if (!condition) {
      throw new FencelineException(ErrorCode.INVALID_STATE, message);
    }
  }
}
