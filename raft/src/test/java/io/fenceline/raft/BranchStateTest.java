package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BranchStateTest {
  private static final BranchState GROWN = createState(3, false, 2, 1L, 0L, 10L, 20L);

  @Test
  void onlyTheSoleVoterOfDivergedBranchesIsSuperseded() {
    BranchState stale = createState(1, false, 9, 1L, 0L, 10L, 15L);

    assertThat(stale.isSupersededBy(GROWN)).isTrue();
    assertThat(GROWN.isSupersededBy(stale)).isFalse();
  }

  @Test
  void soleVoterNeverSupersedesAnother() {
    BranchState moved = createState(1, true, 4, 1L, 0L, 10L, 20L, 40L);
    BranchState stale = createState(1, true, 9, 1L, 0L, 10L, 30L);

    assertThat(stale.isSupersededBy(moved)).isFalse();
    assertThat(moved.isSupersededBy(createState(1, true, 9, 1L, 0L, 10L, 15L))).isFalse();
    assertThat(moved.isSupersededBy(stale)).isFalse();
  }

  @Test
  void prefixIsSupersededOnlyWhileItLeadsWithAnOlderLog() {
    assertThat(createState(1, false, 1, 1L, 0L, 10L).isSupersededBy(GROWN)).isFalse();
    assertThat(createState(1, true, 1, 1L, 0L, 10L).isSupersededBy(GROWN)).isTrue();
  }

  @Test
  void leaderThatHasNotAppliedItsLogIsNotSuperseded() {
    assertThat(createState(1, true, 2, 1L, 0L, 10L).isSupersededBy(GROWN)).isFalse();
    assertThat(createState(1, true, 3, 1L, 0L, 10L).isSupersededBy(GROWN)).isFalse();
  }

  @Test
  void ignoresOtherHistoriesAndMembersThatAForcedRecoveryDropped() {
    assertThat(createState(1, true, 2, 2L, 0L, 30L).isSupersededBy(GROWN)).isFalse();
    assertThat(
            createState(1, true, RaftMember.RECOVERY_TERM_STEP, 1L, 0L, 10L, 30L)
                .isSupersededBy(GROWN))
        .isFalse();
  }

  private static BranchState createState(
      int voterCount, boolean isLeader, long term, Long... identity) {
    List<Address> members =
        IntStream.rangeClosed(1, voterCount).mapToObj(port -> new Address("host", port)).toList();
    return new BranchState(
        List.of(identity),
        new ReplicaState(
            members.getFirst(),
            VoteGate.Phase.OPEN,
            term,
            new LogPosition(term, 10),
            members,
            isLeader,
            isLeader,
            0));
  }
}
