package io.fenceline.coordinator.admin;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.admin.AdminProtocol.ChangeMembership;
import io.fenceline.protocol.admin.AdminProtocol.DrainNode;
import io.fenceline.protocol.admin.AdminProtocol.ForgetNode;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.catalog.FencedCatalogCommand;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.raft.RaftGroup;
import io.fenceline.raft.RaftHost;
import io.fenceline.raft.RaftMember;
import io.fenceline.raft.ReplicaState;
import io.fenceline.raft.VoteGate;
import io.fenceline.raft.state.ReplicatedGroup;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import io.fenceline.transport.RequestRouter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the requests that drain, add and remove nodes. */
public final class MembershipChanges {
  private MembershipChanges() {}

  public static void registerRoutes(
      NodeContext context, RaftHost host, ReplicatedGroup<CatalogEntry, CatalogMachine> catalog) {
    RequestRouter router = context.getRouter();
    var drainLock = new Object();
    router.register(
        DrainNode.class,
        request -> {
          // Concurrent drains must not each count on the other's store.
          synchronized (drainLock) {
            if (request.isDraining()) {
              checkRemainingStores(context, request.nodeId());
            }
            applyFenceCommand(context, request.fenceCommand());
            return (Ack)
                Futures.await(
                    catalog.propose(
                        new CatalogEntry.SetDraining(request.nodeId(), request.isDraining())));
          }
        });
    router.register(
        ForgetNode.class,
        request -> {
          synchronized (drainLock) {
            applyFenceCommand(context, request.fenceCommand());
            return (Ack)
                Futures.await(catalog.propose(new CatalogEntry.UnregisterNode(request.nodeId())));
          }
        });
    var locksByGroup = new ConcurrentHashMap<GroupId, Object>();
    router.register(
        ChangeMembership.class,
        request -> {
          // A change replaces all the voters that it has read.
          synchronized (locksByGroup.computeIfAbsent(request.groupId(), _ -> new Object())) {
            applyFenceCommand(context, request.fenceCommand());
            return changeMembership(context, host, request);
          }
        });
    router.register(ListVoters.class, request -> listVoters(host.getGroup(request.groupId())));
  }

  /** Call it under the change's lock, so that a later request's change follows this one. */
  private static void applyFenceCommand(
      NodeContext context, @Nullable FencedCatalogCommand fenceCommand) {
    if (fenceCommand != null) {
      context.getGroupClient().call(fenceCommand);
    }
  }

  private static void checkRemainingStores(NodeContext context, NodeId nodeId) {
    List<NodeStatus> stores =
        new ArrayList<>(context.getNodeDirectory().reloadNodes(NodeRole.STORE));
    boolean hadBucketReader = hasBucketReader(stores);
    boolean isStore = stores.removeIf(store -> store.node().nodeId().equals(nodeId));
    long domainCount = NodeStatus.countFailureDomains(stores);
    int copyCount = context.getConfig().copyCount();
    if (isStore && domainCount < copyCount) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Without %s, stores are up in %d failure domains, but each blob needs %d; add a store first"
              .formatted(nodeId, domainCount, copyCount));
    }
    if (hadBucketReader && !hasBucketReader(stores)) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Without %s, no store in service can read the object store; restart one with object-store.json first"
              .formatted(nodeId));
    }
  }

  private static boolean hasBucketReader(List<NodeStatus> stores) {
    return stores.stream()
        .anyMatch(store -> store.isInService() && TierMetrics.hasBucket(store.metrics()));
  }

  /** Fails unless this coordinator leads the group. */
  private static List<Address> listVoters(RaftGroup<?, ?> group) {
    Futures.await(group.read((_, now) -> now));
    return List.copyOf(group.getMember().listMembers());
  }

  private static Ack changeMembership(
      NodeContext context, RaftHost host, ChangeMembership request) {
    RaftGroup<?, ?> group = host.getGroup(request.groupId());
    Set<Address> members = new LinkedHashSet<>(listVoters(group));
    if (request.isMember()) {
      members.add(request.address());
    } else if (members.remove(request.address())) {
      checkQuorum(context, host, request, members);
    }
    RaftMember leader = group.getMember();
    return Futures.await(
        request.isSurvivor()
            ? leader.changeMembersUnchecked(members)
            : leader.changeMembers(members));
  }

  static long countReadyVoters(
      List<ReplicaState> replicas,
      Set<Address> members,
      Function<Address, Map<String, Long>> metricsReader) {
    return replicas.stream()
        .filter(replica ->
            members.contains(replica.address()) && replica.phase() == VoteGate.Phase.OPEN)
        .filter(replica -> !NodeStatus.hasFailedDisk(metricsReader.apply(replica.address())))
        .count();
  }

  private static void checkQuorum(
      NodeContext context, RaftHost host, ChangeMembership request, Set<Address> members) {
    host.refreshPeerStates();
    long readyCount =
        countReadyVoters(
            host.listReachableReplicas(request.groupId()),
            members,
            address ->
                context
                    .getTransport()
                    .send(address, new GetMetrics())
                    .exceptionally(_ -> Map.of())
                    .join());
    if (readyCount <= members.size() / 2) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Without the coordinator at %s, group %s would have no quorum: %d of the other %d members are ready"
              .formatted(request.address(), request.groupId(), readyCount, members.size()));
    }
  }
}
