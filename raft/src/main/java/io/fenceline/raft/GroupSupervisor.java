package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work on a host's replicas: it announces leadership, runs each {@link GroupRecovery},
 * returns leadership to preferred members and triggers snapshots. Confined to one thread.
 */
final class GroupSupervisor {
  private static final int ROUNDS_PER_SECOND = GroupRecovery.ROUNDS_PER_SECOND;
  static final Duration INTERVAL = Duration.ofSeconds(1).dividedBy(ROUNDS_PER_SECOND);

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupSupervisor.class);

  private static final long ROUNDS_PER_ANNOUNCEMENT =
      LeaderContact.ANNOUNCEMENT_INTERVAL_NANOS / INTERVAL.toNanos();

  private static final int ROUNDS_PER_WARNING = 10 * ROUNDS_PER_SECOND;

  private static final long MAX_TRANSFER_REPORT_AGE_NANOS = 100 * Times.MILLISECOND;
  private static final long MIN_SUCCESSOR_UPTIME_NANOS = 15 * Times.SECOND;
  private static final long MAX_SUCCESSOR_LAG_ENTRY_COUNT = 2_000;
  private static final long MIN_STABLE_SECONDS = 5;
  private static final long FAILED_TRANSFER_BACKOFF_SECONDS = 60;

  private final List<RaftMember> members;
  private final PeerMonitor peers;
  private final RaftSettings settings;
  private final Map<GroupId, Long> nextTransferRounds = new HashMap<>();
  private final TransferPolicy transferPolicy =
      new TransferPolicy(Runtime.getRuntime().availableProcessors(), System.nanoTime());

  private long roundCount;

  GroupSupervisor(List<RaftMember> members, PeerMonitor peers, RaftSettings settings) {
    this.members = members;
    this.peers = peers;
    this.settings = settings;
  }

  void runRound() {
    roundCount++;
    if (roundCount == 1 && members.stream().anyMatch(member -> member.listMembers().size() == 1)) {
      // A sole voter must not count a running peer as silent because a store answers first.
      peers.refreshReports();
    }
    boolean isProbeDue = roundCount % ROUNDS_PER_SECOND == 0;
    if (isProbeDue) {
      transferPolicy.recordSample(
          System.nanoTime(),
          members.stream().mapToLong(RaftMember::getCommittedIndex).sum(),
          ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos());
    }
    for (RaftMember member : members) {
      if (!member.isSettled()) {
        isProbeDue = true;
        postponeTransfer(member.getGroupId(), MIN_STABLE_SECONDS);
        recoverGroup(member);
      } else if (roundCount % ROUNDS_PER_SECOND == 1) {
        balanceLeader(member);
      }
      member.takeSnapshotIfDue(settings.snapshotEntryCount());
    }
    if (isProbeDue) {
      peers.probePeers();
    }
    if (roundCount % ROUNDS_PER_WARNING == 0) {
      peers
          .getReports()
          .listForeignPeers()
          .forEach(peer ->
              LOGGER.error(
                  "The coordinator at {} has the data of another founding or restore, and is ignored. Correct the data directory of the coordinator that has the wrong one",
                  peer));
    }
    if (roundCount % ROUNDS_PER_ANNOUNCEMENT == 0) {
      announceLeadership();
    }
  }

  private void announceLeadership() {
    Map<Address, List<GroupId>> groupsByFollower = new HashMap<>();
    for (RaftMember member : members) {
      if (member.getNode().isLeader(false)) {
        for (Address follower : member.listMembers()) {
          groupsByFollower
              .computeIfAbsent(follower, _ -> new ArrayList<>())
              .add(member.getGroupId());
        }
      }
    }
    groupsByFollower.forEach(peers::announceLeadership);
  }

  private void recoverGroup(RaftMember member) {
    GroupId groupId = member.getGroupId();
    member.getRecovery().runRound(peers.getReports());
    if (roundCount % ROUNDS_PER_WARNING == 0
        && member.getGate().getPhase() == VoteGate.Phase.CLOSED) {
      List<ReplicaState> replicas =
          member.getState().addTo(peers.getReports().listReplicas(groupId, Long.MAX_VALUE));
      if (member.getState().precedesRecoveryOf(ReplicaState.findNewest(replicas))) {
        LOGGER.error(
            "This coordinator may have entries of {} that a forced recovery lost. Start it on an empty disk",
            groupId);
        return;
      }
      LOGGER.warn(
          "Group {} is waiting for the coordinators at {}; last entries so far: {}. See docs/operations.md",
          groupId,
          member.getRecovery().listAbsentPeers(replicas),
          replicas.stream()
              .map(replica -> replica.address() + "=" + replica.lastPosition().index())
              .toList());
    }
  }

  private void balanceLeader(RaftMember member) {
    ReplicaState self = member.getState();
    if (!self.isLeader()) {
      return;
    }
    List<ReplicaState> voters =
        self.filterMembers(peers.getReports().listReplicas(member.getGroupId(), Long.MAX_VALUE));
    if (member.getSnapshotVerifier().pollCorruption()) {
      // The successor sends its own snapshot. Without one, only a new snapshot can help.
      voters.stream()
          .filter(voter -> voter.phase() == VoteGate.Phase.OPEN)
          .max(Comparator.comparing(ReplicaState::lastPosition))
          .ifPresentOrElse(
              successor -> member.transferLeadership(successor.address()),
              () -> member.takeSnapshotIfDue(0));
      return;
    }
    // The preferred member may have resigned because such a voter refused its snapshot.
    if (voters.stream().anyMatch(voter -> voter.phase() == VoteGate.Phase.CATCHING_UP)
        || !transferPolicy.allowsTransfer()) {
      return;
    }
    Address preferred = ElectionPolicy.rankMembers(member.getGroupId(), self.members()).getFirst();
    for (ReplicaState peer :
        peers.getReports().listReplicas(member.getGroupId(), MAX_TRANSFER_REPORT_AGE_NANOS)) {
      if (peer.address().equals(preferred)
          && peer.phase() == VoteGate.Phase.OPEN
          && peer.hasLeader()
          && peers.getReports().getUptimeNanos(preferred) >= MIN_SUCCESSOR_UPTIME_NANOS
          && self.lastPosition().index() - peer.lastPosition().index()
              <= MAX_SUCCESSOR_LAG_ENTRY_COUNT
          && roundCount >= nextTransferRounds.getOrDefault(member.getGroupId(), 0L)) {
        postponeTransfer(member.getGroupId(), FAILED_TRANSFER_BACKOFF_SECONDS);
        member.transferLeadership(preferred);
      }
    }
  }

  private void postponeTransfer(GroupId groupId, long seconds) {
    nextTransferRounds.merge(groupId, roundCount + seconds * ROUNDS_PER_SECOND, Math::max);
  }
}
