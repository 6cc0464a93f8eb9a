package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerReportsTest {
  private static final Address FIRST = new Address("host", 1);
  private static final Address SECOND = new Address("host", 2);

  private long nowNanos = 100;
  private List<Long> ownIdentity = List.of();
  private final PeerReports reports = new PeerReports(() -> nowNanos, () -> ownIdentity);

  @Test
  void omitsReportThatPrecedesAnotherPeersStart() {
    recordAnswer(FIRST, 90, 50);
    nowNanos = 200;
    recordAnswer(SECOND, 190, 30);

    assertThat(listAddresses()).containsExactly(SECOND);

    recordAnswer(FIRST, 195, 150);

    assertThat(listAddresses()).containsExactly(FIRST, SECOND);
  }

  @Test
  void forgetsPeerWhoseProbeFailed() {
    recordAnswer(FIRST, 90, 50);

    reports.recordAnswer(FIRST, 95, null);

    assertThat(listAddresses()).isEmpty();
  }

  @Test
  void seededCoordinatorIgnoresEarlierRestore() {
    recordAnswer(FIRST, 90, 50, 1L, -25L);
    recordAnswer(SECOND, 90, 50, 1L, 10L);
    assertThat(listAddresses()).isEmpty();

    ownIdentity = List.of(1L, -20L);
    assertThat(listAddresses()).containsExactly(FIRST);

    recordAnswer(SECOND, 90, 50, 1L, 30L);
    assertThat(listAddresses()).containsExactly(FIRST, SECOND);
  }

  private void recordAnswer(Address peer, long probeNanos, long uptimeNanos, Long... identity) {
    var replica =
        new ReplicaState(
            peer, VoteGate.Phase.OPEN, 1, LogPosition.EMPTY, List.of(), false, false, 0);
    reports.recordAnswer(
        peer,
        probeNanos,
        new PeerMonitor.HostState(0, null, uptimeNanos, List.of(replica), List.of(identity)));
  }

  private List<Address> listAddresses() {
    return reports.listReplicas(GroupId.CATALOG, Long.MAX_VALUE).stream()
        .map(ReplicaState::address)
        .toList();
  }
}
