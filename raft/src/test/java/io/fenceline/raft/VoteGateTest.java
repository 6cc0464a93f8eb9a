package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.raft.VoteGate.Phase;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteGateTest {
  private static final List<Address> MEMBERS =
      IntStream.range(0, 3).mapToObj(port -> new Address("host", port)).toList();
  private static final LogPosition OLD_LOG = new LogPosition(1, 100);
  private static final LogPosition NEW_LOG = new LogPosition(4, 500);

  private final VoteGate gate = new VoteGate(false);
  private final List<Long> adoptedTerms = new ArrayList<>();

  @Test
  void staysClosedWhileOnlyIntactMemberCanBeMissing() {
    updateGate(gate, createReplica(0, OLD_LOG), createReplica(1, OLD_LOG));

    assertThat(gate.getPhase()).isEqualTo(Phase.CLOSED);
    assertThat(gate.allowsVote(9, NEW_LOG, false)).isFalse();
  }

  @Test
  void staysClosedToDeposedLeader() {
    var deposedLeader =
        new ReplicaState(MEMBERS.get(1), Phase.OPEN, 1, OLD_LOG, MEMBERS, true, true, 0);

    updateGate(gate, createReplica(0, OLD_LOG), deposedLeader);

    assertThat(gate.getPhase()).isEqualTo(Phase.CLOSED);
  }

  @Test
  void adoptsHighestTermAndVotesOnlyAfterReachingNewestLog() {
    updateGate(
        gate, createReplica(0, OLD_LOG), createReplica(1, OLD_LOG), createReplica(2, NEW_LOG));

    assertThat(gate.getPhase()).isEqualTo(Phase.CATCHING_UP);
    assertThat(adoptedTerms).containsExactly(4L);
    assertThat(gate.allowsVote(5, NEW_LOG, false)).as("vote before catching up").isFalse();
    assertThat(gate.allowsVote(5, NEW_LOG, true)).as("pre-vote before catching up").isFalse();

    updateGate(gate, createReplica(0, NEW_LOG));

    assertThat(gate.getPhase()).isEqualTo(Phase.OPEN);
    assertThat(gate.allowsVote(5, OLD_LOG, false)).as("candidate lacks entries").isFalse();
    assertThat(gate.allowsVote(4, NEW_LOG, false)).as("term of a forgotten vote").isFalse();
    assertThat(gate.allowsVote(5, NEW_LOG, false)).isTrue();
  }

  @Test
  void rejectsCurrentLeaderIfSilentMemberCanHoldForgottenVote() {
    List<Address> members =
        IntStream.range(0, 5).mapToObj(port -> new Address("host", port)).toList();
    updateGate(
        gate,
        new ReplicaState(members.get(0), Phase.CLOSED, 1, OLD_LOG, members, false, false, 0),
        new ReplicaState(members.get(1), Phase.OPEN, 4, NEW_LOG, members, true, true, 0),
        new ReplicaState(members.get(2), Phase.OPEN, 4, NEW_LOG, members, false, true, 0),
        new ReplicaState(members.get(3), Phase.OPEN, 4, NEW_LOG, members, false, true, 0));

    assertThat(adoptedTerms).containsExactly(5L);
  }

  @Test
  void asksForVotesOnlyAfterQuorumHasReachedPreviousTerm() {
    ReplicaState self = createReplica(0, NEW_LOG);
    gate.recordQuorumTerm(self.findQuorumTerm(List.of(self, createReplica(1, OLD_LOG))));
    assertThat(gate.allowsCandidacy(5, 1)).isFalse();
    assertThat(gate.allowsCandidacy(5, 4)).as("term 4 had a leader").isTrue();

    gate.recordQuorumTerm(self.findQuorumTerm(List.of(self, createReplica(1, NEW_LOG))));
    assertThat(gate.allowsCandidacy(5, 1)).isTrue();
  }

  @Test
  void staysClosedWhenQuorumOfDisksIsEmpty() {
    updateGate(
        gate,
        createReplica(0, LogPosition.EMPTY),
        createReplica(1, LogPosition.EMPTY),
        createReplica(2, OLD_LOG));

    assertThat(gate.getPhase()).isEqualTo(Phase.CLOSED);
  }

  @ParameterizedTest
  @CsvSource({"1000003, 500", "1000003, 2", "40, 30"})
  void staysClosedWhenQuorumIsEmptyAndTermExceedsIndex(long term, long index) {
    updateGate(
        gate,
        createReplica(0, LogPosition.EMPTY),
        createReplica(1, LogPosition.EMPTY),
        createReplica(2, new LogPosition(term, index)));

    assertThat(gate.getPhase()).isEqualTo(Phase.CLOSED);
  }

  @Test
  void staysClosedWithLogFromBeforeForcedRecovery() {
    var recoveredLog = new LogPosition(RaftMember.RECOVERY_TERM_STEP + 2, 500);

    updateGate(
        gate,
        createReplica(0, OLD_LOG),
        createReplica(1, recoveredLog),
        createReplica(2, recoveredLog));

    assertThat(gate.getPhase()).isEqualTo(Phase.CLOSED);
  }

  @Test
  void foundsGroupUnlessItsStateWasQuarantined() {
    ReplicaState[] replicas =
        IntStream.range(0, 3)
            .mapToObj(index -> createReplica(index, LogPosition.EMPTY))
            .toArray(ReplicaState[]::new);
    var quarantinedGate = new VoteGate(true);

    updateGate(gate, replicas);
    updateGate(quarantinedGate, replicas);

    assertThat(gate.getPhase()).isEqualTo(Phase.OPEN);
    assertThat(quarantinedGate.getPhase()).isEqualTo(Phase.CLOSED);
  }

  /** JRaft's election timer asks while it holds the lock that adopting a term needs. */
  @Test
  void answersOtherThreadsWhileItAdoptsTerm() {
    List<ReplicaState> replicas =
        IntStream.range(0, 3).mapToObj(index -> createReplica(index, LogPosition.EMPTY)).toList();
    List<Boolean> answers = new ArrayList<>();
    Runnable queries =
        () -> {
          gate.recordQuorumTerm(1);
          answers.add(gate.allowsVote(1, LogPosition.EMPTY, true));
          answers.add(gate.allowsCandidacy(2, 0));
        };

    gate.updatePhase(
        replicas.getFirst(),
        replicas,
        _ ->
            CompletableFuture.runAsync(queries, Thread::startVirtualThread)
                .orTimeout(1, TimeUnit.MINUTES)
                .join());

    assertThat(answers).containsExactly(false, true);
  }

  private void updateGate(VoteGate target, ReplicaState... replicas) {
    target.updatePhase(replicas[0], List.of(replicas), adoptedTerms::add);
  }

  private static ReplicaState createReplica(int index, LogPosition position) {
    return new ReplicaState(
        MEMBERS.get(index), Phase.CLOSED, position.term(), position, MEMBERS, false, false, 0);
  }
}
