package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_B;
import static io.fenceline.coordinator.gate.GateFixture.createCommit;
import static io.fenceline.coordinator.gate.GateFixture.stageBlob;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.gate.GateCommand.CommitRollUps;
import io.fenceline.protocol.gate.GateCommand.ConfirmCaughtUp;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.GateCommand.RetryRun;
import io.fenceline.protocol.gate.GateCommand.RollUp;
import io.fenceline.protocol.gate.GateCommand.StopStream;
import io.fenceline.protocol.gate.GateQuery.ListEvents;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.raft.state.LogPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamCursorTest {
  private static final int BACKLOG_END = LogPolicy.CURRENT.rollUps().maxBacklogPartCount();

  private final GateFixture gate = new GateFixture();
  private final RunId runId = gate.submitRun(RunMode.LIVE, 0, WindowRange.UNBOUNDED_END);
  private final Lease lease = gate.grantWaitingTask(WORKER_A);

  @Test
  void rejectsCommitThatSkipsWindow() {
    gate.commitWindows(lease, 0, 1);

    gate.assertRejected(createCommit(lease, 2, 3, "x"), ErrorCode.OUT_OF_ORDER);

    assertThat(gate.listPublications()).hasSize(1);
    assertThat(gate.getRun(runId).cursor()).isEqualTo(1);
  }

  @Test
  void checkpointKeepsCursorBacklogAndCommittedParts() {
    for (int index = 0; index < BACKLOG_END; index++) {
      gate.commitWindows(lease, index, index + 1);
    }

    gate.group.restartReplica();

    assertThat(gate.getRun(runId).cursor()).isEqualTo(BACKLOG_END);
    assertThat(gate.getVerdict(lease.getBlobId(BACKLOG_END - 1))).isEqualTo(Verdict.COMMITTED);
    gate.commitWindows(lease, BACKLOG_END, BACKLOG_END + 1);
    assertThat(gate.listTasks())
        .extracting(Task::windows)
        .containsExactly(WindowRange.startingAt(BACKLOG_END + 1), new WindowRange(0, BACKLOG_END));
  }

  @Test
  void subscriberWakesAtCommitOrTimeout() {
    CompletableFuture<RunPage> first =
        gate.send(new ReadRun(runId, WindowRange.startingAt(0), 10, 1_000));
    CompletableFuture<RunPage> second =
        gate.send(new ReadRun(runId, WindowRange.startingAt(1), 10, 1_000));

    gate.commitWindows(lease, 0, 1);
    assertThat(first.resultNow().nextWindow()).isEqualTo(1);
    assertThat(second).isNotDone();
    gate.advanceTime(Duration.ofSeconds(1));

    assertThat(second.resultNow().publications()).isEmpty();
    assertThat(second.resultNow().nextWindow()).isEqualTo(1);
  }

  @Test
  void failedStreamResumesAtItsCursor() {
    gate.commitWindows(lease, 0, 3);
    gate.call(new FailAttempt(lease, new RunFailure(ErrorCode.OPERATOR_FAILED, "window 3")));

    gate.call(new RetryRun(runId));

    assertThat(gate.listTasks())
        .extracting(Task::windows)
        .containsExactly(WindowRange.startingAt(3));
  }

  @Test
  void stopEndsStreamAtCursorAndFencesOwner() {
    gate.commitWindows(lease, 0, 3);

    RunStatus status = gate.call(new StopStream(runId, "alice"));

    assertThat(status.state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(status.stopTime()).isNotNull().isEqualTo(status.finishTime());
    assertThat(gate.call(new StopStream(runId, "bob")).stoppedBy()).isEqualTo("alice");
    assertThat(status.windows()).isEqualTo(new WindowRange(0, 3));
    gate.assertRejected(createCommit(lease, 3, 4, "x"), ErrorCode.STALE_FENCE_TOKEN);
  }

  @Test
  void streamIsMarkedFailedAtDeadlineAndResumesFromItsCursor() {
    gate.commitWindows(lease, 0, 3);
    gate.revokeLease(lease);

    gate.advanceTime(Duration.ofSeconds(56));
    gate.group.restartReplica();
    gate.advanceTime(Duration.ofMinutes(10));
    gate.commitWindows(gate.grantWaitingTask(WORKER_B), 3, 4);

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
    assertThat(gate.getRun(runId).cursor()).isEqualTo(4);
    assertThat(gate.call(new ListEvents(GROUP_ID, runId, 0, 100)))
        .extracting(event -> event.type().name())
        .containsExactly("GRANTED", "REVOKED", "ABANDONED", "GRANTED");
  }

  @Test
  void streamThatKeepsCrashingWorkersFailsDespiteResumptions() {
    gate.revokeLease(lease);
    for (int count = 1; count < LogPolicy.CURRENT.recovery().maxLostLeaseCount(); count++) {
      gate.advanceTime(Duration.ofMinutes(1));
      gate.revokeLease(gate.grantWaitingTask(WORKER_B));
    }

    assertThat(gate.getRun(runId).failure().message()).contains("10 consecutive attempts");
  }

  @Test
  void drainsDoNotFailAStreamThatHasNotCaughtUp() {
    gate.revokeLease(lease);
    for (int count = 0; count < LogPolicy.CURRENT.recovery().maxLostLeaseCount(); count++) {
      gate.revokeLease(gate.grantWaitingTask(WORKER_B), WorkProtocol.Revocation.DRAIN_REASON);

      assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
    }
  }

  @Test
  void lostLeasesDoNotFailAStreamThatWaitsForItsInputBetweenThem() {
    gate.revokeLease(lease);
    for (int count = 0; count < LogPolicy.CURRENT.recovery().maxLostLeaseCount(); count++) {
      Lease successor = gate.grantWaitingTask(WORKER_B);
      gate.call(new ConfirmCaughtUp(successor, /* isInputLate= */ true));
      gate.revokeLease(successor);
    }
    gate.advanceTime(Duration.ofSeconds(56));

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
    assertThat(gate.call(new ListEvents(GROUP_ID, runId, 0, 100)))
        .extracting(event -> event.type().name())
        .contains("ABANDONED")
        .doesNotContain("RECOVERED");
  }

  @Test
  void caughtUpStreamOutlivesRecoveryDeadlineWithoutCommit() {
    gate.revokeLease(lease);
    Lease successor = gate.grantWaitingTask(WORKER_B);

    gate.call(new ConfirmCaughtUp(successor));
    for (int round = 0; round < 30; round++) {
      gate.advanceTime(Duration.ofSeconds(5));
      gate.call(new RenewLeases(GROUP_ID, WORKER_B, List.of(successor.fenceToken())));
    }

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
  }

  @Test
  void rollUpReplacesPublicationsAndRetiresTheirBlobs() {
    Lease rollUpLease = fillBacklog();
    CommitRollUps commit = createRollUp(rollUpLease, new WindowRange(0, 2L * BACKLOG_END));

    gate.call(commit);
    gate.call(commit);

    assertThat(gate.listPublications())
        .extracting(publication -> publication.provenanceBlob() != null)
        .containsExactly(true, false);
    assertThat(gate.getVerdict(lease.getBlobId(0))).isEqualTo(Verdict.DEAD);
    assertThat(gate.getVerdict(lease.getBlobId(2L * BACKLOG_END))).isEqualTo(Verdict.COMMITTED);
    assertThat(gate.getVerdict(rollUpLease.getBlobId(1))).isEqualTo(Verdict.COMMITTED);
    assertThat(gate.listTasks()).extracting(Task::kind).containsExactly(TaskKind.STREAM);
  }

  @Test
  void rejectsRollUpThatSplitsPublicationOrIsStale() {
    Lease rollUpLease = fillBacklog();

    gate.assertRejected(createRollUp(rollUpLease, new WindowRange(0, 5)), ErrorCode.INVALID_STATE);
    gate.revokeLease(rollUpLease);
    gate.assertRejected(
        createRollUp(rollUpLease, new WindowRange(0, 6)), ErrorCode.STALE_FENCE_TOKEN);

    assertThat(gate.listPublications()).hasSize(BACKLOG_END + 1);
  }

  @Test
  void mergesRollUpsOnceMoreAfterTheLastOneHasCommitted() {
    int rollUpCount = LogPolicy.CURRENT.rollUps().maxRollUpCount() + 1;
    List<Lease> leases = new ArrayList<>();
    for (long window = 0; window <= (long) rollUpCount * BACKLOG_END; window++) {
      gate.commitWindows(lease, window, window + 1);
      if (window > 0 && window % BACKLOG_END == 0) {
        leases.add(gate.grantWaitingTask(WORKER_B));
        // The first task stays unfinished.
        if (leases.size() > 1) {
          gate.call(createRollUp(leases.getLast(), new WindowRange(window - BACKLOG_END, window)));
        }
      }
    }
    assertThat(gate.listTasks()).hasSize(2);
    gate.group.restartReplica();
    gate.call(createRollUp(leases.getFirst(), new WindowRange(0, BACKLOG_END)));

    var windows = new WindowRange(0, (long) rollUpCount * BACKLOG_END);
    assertThat(gate.listTasks()).extracting(Task::windows).contains(windows);
    gate.call(createRollUp(gate.grantWaitingTask(WORKER_B), windows));

    assertThat(gate.listPublications())
        .extracting(Publication::isRollUp)
        .containsExactly(true, false);
    assertThat(
            leases.stream()
                .flatMap(each -> Stream.of(each.getBlobId(0), each.getBlobId(1)))
                .map(gate::getVerdict))
        .containsOnly(Verdict.DEAD);
    assertThat(gate.listTasks()).extracting(Task::kind).containsExactly(TaskKind.STREAM);
  }

  @Test
  void failedRollUpLeavesStreamRunning() {
    gate.call(new FailAttempt(fillBacklog(), new RunFailure(ErrorCode.HASH_MISMATCH, "merge")));

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
    assertThat(gate.listTasks()).extracting(Task::kind).containsExactly(TaskKind.STREAM);
  }

  /** Commits parts of two windows until a roll-up task exists, and leases that task. */
  private Lease fillBacklog() {
    for (long index = 0; index <= BACKLOG_END; index++) {
      gate.commitWindows(lease, 2 * index, 2 * index + 2);
    }
    return gate.grantWaitingTask(WORKER_B);
  }

  private static CommitRollUps createRollUp(Lease lease, WindowRange windows) {
    var rollUp =
        new RollUp(
            windows,
            stageBlob(lease.getBlobId(0), "merged"),
            stageBlob(lease.getBlobId(1), "provenance"));
    return new CommitRollUps(lease, List.of(rollUp));
  }
}
