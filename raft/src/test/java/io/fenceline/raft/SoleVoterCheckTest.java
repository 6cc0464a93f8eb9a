package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import io.fenceline.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SoleVoterCheckTest {
  private static final List<Address> HOSTS =
      Stream.of("a", "b", "c").map(host -> new Address(host, 1)).toList();

  /** One host's coordinator and store can be on the same old disk. */
  @Test
  void survivorOfForcedRecoveryNeedsMostStores() {
    assertThat(listAwaitedPeers(HOSTS.subList(0, 1))).isEqualTo(HOSTS.subList(1, 3));
    assertThat(listAwaitedPeers(HOSTS.subList(0, 2))).isEmpty();
  }

  private static List<Address> listAwaitedPeers(List<Address> runningStores) {
    var transport =
        (Transport)
            Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, _, arguments) ->
                    runningStores.contains((Address) arguments[0])
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(new IOException("Connection refused")));
    var position = new LogPosition(RaftMember.RECOVERY_TERM_STEP + 2, 10);
    var survivor =
        new ReplicaState(
            HOSTS.getFirst(),
            VoteGate.Phase.CLOSED,
            position.term(),
            position,
            HOSTS.subList(0, 1),
            false,
            false,
            0);
    return new SoleVoterCheck(HOSTS, HOSTS, false, transport)
        .listAwaitedPeers(GroupId.CATALOG, List.of(survivor));
  }
}
