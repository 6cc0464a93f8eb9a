package io.fenceline.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.raft.ReplicaState;
import io.fenceline.raft.VoteGate;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MembershipChangesTest {
  @Test
  void coordinatorWithStalledDiskIsNoReadyVoter() {
    var stalled = new Address("localhost", 1);
    List<Address> members = List.of(stalled, new Address("localhost", 2));
    List<ReplicaState> replicas =
        members.stream()
            .map(address ->
                new ReplicaState(
                    address, VoteGate.Phase.OPEN, 1, LogPosition.EMPTY, members, false, true, 0))
            .toList();

    long readyCount =
        MembershipChanges.countReadyVoters(
            replicas,
            Set.copyOf(members),
            address ->
                Map.of(NodeStatus.DISK_STALL_METRIC, address.equals(stalled) ? 10_000L : 3_000L));

    assertThat(readyCount).isOne();
  }
}
