package io.fenceline.coordinator.admin;

import io.fenceline.coordinator.lease.FencedGroup;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.ReportMissingBranch;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.raft.RaftHost;
import io.fenceline.raft.ReplicaState;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.RequestRouter;
import java.util.Collections;
import java.util.List;

/** Serves a group's history, and how much of its log a forced recovery is sure to keep. */
public final class GroupStatuses {
  private GroupStatuses() {}

  public static void registerRoutes(
      RequestRouter router, RaftHost host, List<FencedGroup> groups, StateExports exports) {
    router.register(
        GetGroupStatus.class,
        request ->
            readStatus(host, request.groupId(), groups.get(request.groupId().index()), exports));
    router.register(ReportMissingBranch.class, host::checkBranch);
  }

  private static GroupStatus readStatus(
      RaftHost host, GroupId groupId, FencedGroup group, StateExports exports) {
    var history =
        (GroupHistory) Futures.await(group.readLedger((ledger, _) -> ledger.getHistory()));
    long committedIndex = host.getGroup(groupId).getMember().getCommittedIndex();
    List<ReplicaState> replicas = host.listReachableReplicas(groupId);
    ReplicaState leader = ReplicaState.findNewest(replicas);
    // An entry of an earlier term can differ from the leader's entry at its index.
    List<Long> lastIndexes =
        leader.filterMembers(replicas).stream()
            .map(ReplicaState::lastPosition)
            .filter(position -> position.term() == leader.lastPosition().term())
            .map(LogPosition::index)
            .toList();
    int voterCount = leader.members().size();
    return new GroupStatus(
        history,
        voterCount,
        leader.lastPosition().term(),
        committedIndex,
        lastIndexes.size() < voterCount
            ? 0
            : Math.min(Collections.min(lastIndexes), exports.getHeldIndex(groupId)),
        host.getGroup(groupId).getRestoreId(),
        host.getGroup(groupId).getBranchIds());
  }
}
