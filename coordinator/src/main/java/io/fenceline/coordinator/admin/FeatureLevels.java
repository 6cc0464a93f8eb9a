package io.fenceline.coordinator.admin;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.lease.FencedGroup;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.raft.RaftGroup;
import io.fenceline.raft.RaftHost;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Serves the request that ends a rolling upgrade. */
public final class FeatureLevels {
  private FeatureLevels() {}

  public static void registerRoutes(NodeContext context, RaftHost host, List<FencedGroup> groups) {
    context
        .getMetrics()
        .registerGauge(
            NodeStatus.ACTIVE_LEVEL_METRIC,
            () ->
                host.listLedGroupIds().stream()
                    .mapToInt(groupId -> host.getGroup(groupId).getFeatureLevel())
                    .min()
                    .orElse(FeatureLevel.CURRENT));
    context
        .getRouter()
        .register(
            AdminProtocol.RaiseFeatureLevel.class,
            request -> {
              GroupId groupId = request.groupId();
              RaftGroup<?, ?> group = host.getGroup(groupId);
              checkNodes(
                  request.featureLevel(),
                  context.getGroupClient().call(new ListNodes(null)),
                  group.getMember().listMembers());
              // A renewal of no lease logs a policy, and changes nothing else.
              var renewal = new RenewLeases(groupId, context.getNodeId(), List.of());
              group.raiseFeatureLevel(
                  () -> Futures.await(groups.get(groupId.index()).renewLeases(renewal)));
              return Ack.INSTANCE;
            });
  }

  static void checkNodes(int featureLevel, List<NodeStatus> nodes, Collection<Address> voters) {
    List<String> reasons = new ArrayList<>();
    Set<Address> unregisteredVoters = new LinkedHashSet<>(voters);
    for (NodeStatus status : nodes) {
      Long level = status.metrics().get(NodeStatus.FEATURE_LEVEL_METRIC);
      unregisteredVoters.remove(status.node().address());
      if (!status.isUp() || level == null) {
        reasons.add("%s is down; start or remove it".formatted(status.node().nodeId()));
      } else if (level != featureLevel) {
        reasons.add("%s has feature_level=%d".formatted(status.node().nodeId(), level));
      }
    }
    unregisteredVoters.forEach(
        voter -> reasons.add("the voter at %s is not registered".formatted(voter)));
    if (!reasons.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The cluster cannot run at feature_level=%d yet: %s"
              .formatted(featureLevel, String.join("; ", reasons)));
    }
  }
}
