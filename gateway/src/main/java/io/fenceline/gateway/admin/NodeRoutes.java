package io.fenceline.gateway.admin;

import io.fenceline.client.cluster.NodeApi;
import io.fenceline.client.http.Empty;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RequestFence;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.admin.AdminProtocol.ChangeMembership;
import io.fenceline.protocol.admin.AdminProtocol.DrainNode;
import io.fenceline.protocol.admin.AdminProtocol.ForgetNode;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.catalog.CatalogCommand.StampTargets;
import io.fenceline.protocol.catalog.FencedCatalogCommand;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.cluster.MembershipProtocol;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Serves {@link NodeApi}. */
public final class NodeRoutes implements RouteGroup {
  private final NodeContext context;
  private final GroupClient groups;

  /** Sends one request's changes of a node under its fence. */
  private record NodeChange(RequestFence fence, StampTargets fenceCommand) {
    void sendRequest(Function<FencedCatalogCommand, GroupRequest<Ack>> createRequest) {
      fence.sendCommand(
          token -> createRequest.apply(new FencedCatalogCommand(fenceCommand, token)));
    }
  }

  public NodeRoutes(NodeContext context) {
    this.context = context;
    groups = context.getGroupClient();
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(
        NodeApi.CHECK_STOP,
        (_, request) -> new StopCheck(context).checkNode(getStatus(request).node()));
    router.add(
        NodeApi.ADD_NODE,
        (call, request) -> addNode(createChange(call, request), getStatus(request)));
    router.add(
        NodeApi.DRAIN_NODE,
        (call, request) -> drainNode(createChange(call, request), getStatus(request)));
    router.add(
        NodeApi.REMOVE_NODE,
        (call, request) -> removeNode(createChange(call, request), getStatus(request)));
  }

  private NodeChange createChange(HttpCall call, NodeApi.NodeRequest request) {
    return new NodeChange(
        AuditLog.createUnrecordedFence(groups, call, List.of()),
        new StampTargets(List.of("node\n" + request.node())));
  }

  private Empty addNode(NodeChange change, NodeStatus status) {
    NodeInfo node = status.node();
    checkState(status.isUp(), "Node %s is down; start it first".formatted(node.nodeId()));
    // A sole founder that lost its disk would found a second cluster instead of asking its peers.
    checkState(
        node.role() != NodeRole.COORDINATOR || context.getConfig().coordinators().size() > 1,
        "cluster.json lists one coordinator; stop all nodes, list the new ones there, and run `cluster renew-identity` first");
    if (node.role() == NodeRole.COORDINATOR) {
      // Nodes learn its address from their heartbeats' replies, and need it before it can lead.
      Futures.sleep(MembershipProtocol.HEARTBEAT_INTERVAL.multipliedBy(2));
    }
    changeMembership(change, node, true);
    if (node.role() == NodeRole.COORDINATOR) {
      removeUnregisteredVoters(change);
    }
    change.sendRequest(fenceCommand -> new DrainNode(node.nodeId(), false, fenceCommand));
    return new Empty();
  }

  private NodeApi.DrainProgress drainNode(NodeChange change, NodeStatus status) {
    NodeInfo node = status.node();
    checkState(
        status.isUp(),
        "Node %s is down; start it, or use `cluster remove`".formatted(node.nodeId()));
    changeMembership(change, node, false);
    change.sendRequest(fenceCommand -> new DrainNode(node.nodeId(), true, fenceCommand));
    Map<String, Long> metrics = context.getTransport().call(node.address(), new GetMetrics());
    return new NodeApi.DrainProgress(metrics.getOrDefault("is_drained", 1L) == 1);
  }

  private Empty removeNode(NodeChange change, NodeStatus status) {
    NodeInfo node = status.node();
    checkState(
        !status.isUp(),
        "Node %s is running; use `cluster drain`, and then stop it".formatted(node.nodeId()));
    // Votes belong to addresses, and a replacement can have the lost node's address.
    if (Collections.frequency(listCoordinatorAddresses(), node.address()) == 1) {
      changeMembership(change, node, false);
    }
    change.sendRequest(fenceCommand -> new ForgetNode(node.nodeId(), fenceCommand));
    return new Empty();
  }

  /** Removes the former address of a coordinator that was replaced under its name. */
  private void removeUnregisteredVoters(NodeChange change) {
    for (GroupId groupId : context.getConfig().listGroupIds()) {
      List<Address> voters = new ArrayList<>(groups.call(new ListVoters(groupId)));
      voters.removeAll(listCoordinatorAddresses());
      voters.forEach(address ->
          change.sendRequest(
              fenceCommand -> new ChangeMembership(groupId, address, false, false, fenceCommand)));
    }
  }

  private List<Address> listCoordinatorAddresses() {
    return groups.call(new ListNodes(NodeRole.COORDINATOR)).stream()
        .map(status -> status.node().address())
        .toList();
  }

  private void changeMembership(NodeChange change, NodeInfo node, boolean isMember) {
    if (node.role() == NodeRole.COORDINATOR) {
      for (GroupId groupId : context.getConfig().listGroupIds()) {
        change.sendRequest(fenceCommand ->
            new ChangeMembership(groupId, node.address(), isMember, false, fenceCommand));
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
