package io.fenceline.coordinator.admin;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol.ChangeMembership;
import io.fenceline.protocol.admin.AdminProtocol.GroupRecovery;
import io.fenceline.protocol.admin.AdminProtocol.RecoverQuorum;
import io.fenceline.protocol.admin.AdminProtocol.ResetGroup;
import io.fenceline.raft.RaftHost;
import io.fenceline.raft.ReplicaState;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the groups that have lost their quorum for good from their best surviving replicas. */
public final class QuorumRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumRecovery.class);

  private final NodeContext context;
  private final RaftHost host;

  private QuorumRecovery(NodeContext context, RaftHost host) {
    this.context = context;
    this.host = host;
  }

  public static void registerRoutes(NodeContext context, RaftHost host) {
    var recovery = new QuorumRecovery(context, host);
    context.getRouter().register(RecoverQuorum.class, recovery::recoverGroups);
    context.getRouter().register(ResetGroup.class, recovery::resetGroup);
  }

  private synchronized List<GroupRecovery> recoverGroups(RecoverQuorum request) {
    List<GroupRecovery> plans = planRecoveries(context.getConfig().listGroupIds());
    if (!plans.isEmpty()) {
      Futures.sleep(RecoverQuorum.OBSERVATION_TIME);
      plans = planRecoveries(plans.stream().map(GroupRecovery::groupId).toList());
    }
    if (request.isConfirmed()) {
      plans.forEach(this::recoverGroup);
    }
    return plans;
  }

  private List<GroupRecovery> planRecoveries(List<GroupId> groupIds) {
    host.refreshPeerStates();
    List<GroupRecovery> plans = new ArrayList<>();
    for (GroupId groupId : groupIds) {
      List<ReplicaState> replicas = host.listReachableReplicas(groupId);
      ReplicaState newest = ReplicaState.findNewest(replicas);
      List<Address> kept =
          newest.filterMembers(replicas).stream()
              .filter(replica -> !replica.precedesRecoveryOf(newest))
              .map(ReplicaState::address)
              .toList();
      if (kept.size() < newest.getQuorumSize()
          || replicas.stream().noneMatch(ReplicaState::isLeader)) {
        List<Address> lost =
            newest.members().stream().filter(member -> !kept.contains(member)).toList();
        plans.add(
            new GroupRecovery(
                groupId, newest.address(), newest.lastPosition().index(), kept, lost));
      }
    }
    return plans;
  }

  private void recoverGroup(GroupRecovery plan) {
    if (plan.lastIndex() == 0) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "No reachable coordinator has any state of %s; restore a backup"
              .formatted(plan.groupId()));
    }
    LOGGER.warn("Forced recovery: {}", plan);
    context.getTransport().call(plan.source(), new ResetGroup(plan.groupId()));
    for (Address member : plan.keptMembers()) {
      context.getGroupClient().call(new ChangeMembership(plan.groupId(), member, true, true, null));
    }
  }

  private Ack resetGroup(ResetGroup request) {
    host.getGroup(request.groupId()).getMember().forceSoleMembership();
    return Ack.INSTANCE;
  }
}
