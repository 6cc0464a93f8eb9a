package io.fenceline.cluster.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LeaseKeeperTest {
  private static final NodeId HOLDER = new NodeId("worker-1");

  @Test
  void renewsEachGroupInOneMessageAndReportsLossOnce() {
    List<RenewLeases> requests = new ArrayList<>();
    List<Long> lostTokens = new ArrayList<>();
    Thread testThread = Thread.currentThread();
    Function<RenewLeases, CompletableFuture<RenewLeases.Reply>> sender =
        request -> {
          if (!Thread.currentThread().equals(testThread)) {
            return new CompletableFuture<>();
          }
          requests.add(request);
          return CompletableFuture.completedFuture(new RenewLeases.Reply(List.of(2L)));
        };

    try (var keeper = new LeaseKeeper(sender)) {
      for (long token : List.of(1L, 2L, 3L)) {
        keeper.keepLease(
            new Lease(new GroupId(token < 3 ? 1 : 2), "task", HOLDER, token),
            () -> lostTokens.add(token));
      }
      keeper
          .keepLease(new Lease(new GroupId(2), "task", HOLDER, 4), () -> lostTokens.add(4L))
          .close();
      keeper.renewLeases(_ -> true);
      keeper.renewLeases(_ -> true);
    }

    assertThat(requests)
        .extracting(request -> Set.copyOf(request.fenceTokens()))
        .containsExactlyInAnyOrder(Set.of(1L, 2L), Set.of(3L), Set.of(1L), Set.of(3L));
    assertThat(lostTokens).containsExactly(2L);
  }
}
