package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.MembershipProtocol.WatchLeadership;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeadershipWatchesTest {
  private static final List<GroupId> CATALOG = List.of(GroupId.CATALOG);

  private final LeadershipWatches watches = new LeadershipWatches(0);

  @Test
  void answersWhenTheLedGroupsDifferFromTheKnown() {
    CompletableFuture<List<GroupId>> reply = watches.watchGroups(new WatchLeadership(List.of()));
    watches.updateGroups(List.of(), 1);
    assertThat(reply).isNotDone();

    watches.updateGroups(CATALOG, 2);

    assertThat(reply.join()).isEqualTo(CATALOG);
    assertThat(watches.watchGroups(new WatchLeadership(List.of()))).isCompletedWithValue(CATALOG);
    assertThat(watches.watchGroups(new WatchLeadership(CATALOG))).isNotDone();
  }

  @Test
  void answersWithoutChangeAfterTheLongestWait() {
    CompletableFuture<List<GroupId>> reply = watches.watchGroups(new WatchLeadership(List.of()));

    watches.updateGroups(List.of(), WatchLeadership.MAX_WAIT.toNanos());

    assertThat(reply.join()).isEmpty();
  }
}
