package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.gate.WorkEvent.PendingChanged;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand.CancelRun;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateCommand.ConfirmWindows;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.GateCommand.RetryRun;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.GateQuery.GetRun;
import io.fenceline.protocol.gate.GateQuery.ListRuns;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunSharingTest {
  private static final WindowRange WINDOWS = new WindowRange(0, 10);

  private final GateFixture gate = new GateFixture();

  @Test
  void simultaneousRunsOfOneFlowComputeOnce() {
    List<RunId> runIds =
        Stream.generate(() -> gate.submitRun(RunMode.BATCH, 0, 10)).limit(20).toList();
    Lease lease = gate.grantRange(runIds.getFirst(), 0, 10, WORKER_A);

    assertThat(gate.sendGrant(new Grant(runIds.getLast(), Grant.NEW_TASK, WINDOWS, WORKER_B, 0)))
        .isEmpty();
    gate.commitWindows(lease, 0, 10);

    List<RunStatus> runs = runIds.stream().map(gate::getRun).toList();
    assertThat(runs)
        .allMatch(run -> run.state() == RunState.SUCCEEDED && run.publishedWindowCount() == 10);
    assertThat(runs.stream().mapToLong(RunStatus::computedWindowCount).sum()).isEqualTo(10);
  }

  @Test
  void cancellationHandsSharedWindowsToRemainingRun() {
    RunId first = gate.submitRun(RunMode.BATCH, 0, 10);
    RunId second = gate.submitRun(RunMode.BATCH, 0, 10);
    Lease lease = gate.grantRange(first, 0, 10, WORKER_A);
    assertThat(gate.readWorkSnapshot()).contains(new PendingChanged(second, List.of()));

    gate.call(new CancelRun(first));

    gate.assertRejected(GateFixture.createCommit(lease, 0, 10, "x"), ErrorCode.STALE_FENCE_TOKEN);
    assertThat(gate.readWorkSnapshot()).contains(new PendingChanged(second, List.of(WINDOWS)));
  }

  @Test
  void chargesAnOverlappingCommitOnlyForItsNewWindows() {
    publishWindows(0, 9);
    RunId replay =
        gate.call(new SubmitRun(gate.createSpec("bob", RunMode.REPLAY, WINDOWS))).runId();

    gate.call(
        GateFixture.createCommit(
            gate.grantRange(replay, 0, 10, WORKER_B), 0, 10, "x".repeat(1000)));

    assertThat(gate.getStatistics().resultBytesByOwner()).containsEntry("bob", 100L);
  }

  @Test
  void fullShardAdmitsOnlyOwnersWithFewRuns() {
    for (int index = 0; index < 32; index++) {
      gate.call(createLargeSubmission("alice"));
    }
    gate.assertRejected(createLargeSubmission("alice"), ErrorCode.QUOTA_EXCEEDED);

    for (int index = 0; index < 4; index++) {
      gate.call(createLargeSubmission("bob"));
    }

    gate.assertRejected(createLargeSubmission("bob"), ErrorCode.QUOTA_EXCEEDED);
    assertThat(gate.call(createLargeSubmission("carol")).state()).isEqualTo(RunState.RUNNING);
  }

  @Test
  void ownersShareOfTheReserveFollowsCancellationsRetriesAndRestarts() {
    for (int index = 0; index < 32; index++) {
      gate.call(createLargeSubmission("alice"));
    }
    List<RunId> runIds =
        Stream.generate(() -> gate.call(createLargeSubmission("bob")).runId()).limit(4).toList();

    gate.call(new CancelRun(runIds.get(0)));
    gate.call(new CancelRun(runIds.get(1)));
    gate.call(new RetryRun(runIds.get(0)));
    gate.call(createLargeSubmission("bob"));
    gate.assertRejected(new RetryRun(runIds.get(1)), ErrorCode.QUOTA_EXCEEDED);
    gate.group.restartReplica();

    gate.assertRejected(createLargeSubmission("bob"), ErrorCode.QUOTA_EXCEEDED);
    assertThat(listRuns("bob", RunState.RUNNING, Long.MAX_VALUE)).hasSize(4);
  }

  /** Its definition has 1 MiB. */
  private SubmitRun createLargeSubmission(String owner) {
    RunSpec spec = gate.createSpec(owner, RunMode.BATCH, WINDOWS);
    FlowDescriptor flow = spec.flow();
    return new SubmitRun(
        spec.withFlow(
            new FlowDescriptor(flow.flowId(), new byte[1 << 20], 1, flow.flowId(), flow.cost())));
  }

  @Test
  void laterRunNeedsOnlyNewWindows() {
    publishWindows(3, 6);

    assertThat(gate.getRun(gate.submitRun(RunMode.BATCH, 4, 6)).state())
        .isEqualTo(RunState.SUCCEEDED);
    RunId runId = gate.submitRun(RunMode.BATCH, -5, 10);
    assertThat(gate.readWorkSnapshot())
        .contains(
            new PendingChanged(runId, List.of(new WindowRange(-5, 3), new WindowRange(6, 10))));
  }

  @Test
  void overlappingCommitPublishesRestAndWaitsForVerification() {
    publishWindows(3, 6);
    Publication original = gate.listPublications().getFirst();
    RunId replay = gate.submitRun(RunMode.REPLAY, 0, 10);
    Lease lease = gate.grantRange(replay, 0, 10, WORKER_B);

    CommitResult result = gate.commitWindows(lease, 0, 10);

    assertThat(result.overlaps()).containsExactly(new WindowRange(3, 6));
    assertThat(gate.commitWindows(lease, 0, 10)).as("a repeat").isEqualTo(result);
    assertThat(gate.listPublications()).hasSize(3).contains(original);
    assertThat(gate.getRun(replay).state()).isEqualTo(RunState.RUNNING);

    gate.call(new ConfirmWindows(lease, WINDOWS));
    gate.call(new ConfirmWindows(lease, WINDOWS));

    assertThat(gate.getRun(replay).state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(gate.getStatistics().verifiedWindowCount()).isEqualTo(3);
  }

  @Test
  void equalBlobIsVerifiedByGateAndCollected() {
    publishWindows(0, 10);
    RunId replay = gate.submitRun(RunMode.REPLAY, 0, 10);
    Lease lease = gate.grantRange(replay, 0, 10, WORKER_B);

    assertThat(gate.commitWindows(lease, 0, 10).overlaps()).isEmpty();
    assertThat(gate.commitWindows(lease, 0, 10).overlaps()).as("a repeat").isEmpty();

    assertThat(gate.getRun(replay).state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(gate.getVerdict(lease.getBlobId(0))).isEqualTo(Verdict.DEAD);
  }

  @Test
  void mismatchFailsRunAndKeepsPublishedVersion() {
    publishWindows(0, 10);
    List<Publication> publications = gate.listPublications();
    RunId replay = gate.submitRun(RunMode.REPLAY, 0, 10);
    Lease lease = gate.grantRange(replay, 0, 10, WORKER_B);

    assertThat(gate.call(GateFixture.createCommit(lease, 0, 10, "different")).overlaps())
        .containsExactly(WINDOWS);
    gate.call(new FailAttempt(lease, new RunFailure(ErrorCode.HASH_MISMATCH, "window 4")));

    assertThat(gate.getRun(replay).state()).isEqualTo(RunState.FAILED);
    assertThat(gate.getStatistics().hashMismatchCount()).isEqualTo(1);
    assertThat(gate.listPublications()).isEqualTo(publications);
  }

  @Test
  void refusesConfirmationOfUnpublishedWindows() {
    Lease lease = gate.grantRange(gate.submitRun(RunMode.REPLAY, 0, 10), 0, 10, WORKER_A);

    gate.assertRejected(new ConfirmWindows(lease, WINDOWS), ErrorCode.INVALID_STATE);
  }

  @Test
  void repeatedSubmissionReturnsFirstRunAndRefusesAnotherRange() {
    RunSpec spec = gate.createSpec("alice", RunMode.BATCH, WINDOWS);
    gate.call(new SubmitRun(spec));
    gate.call(new CancelRun(spec.runId()));

    assertThat(gate.call(new SubmitRun(spec)).state()).isEqualTo(RunState.CANCELLED);
    var other =
        new RunSpec(
            spec.runId(),
            "alice",
            spec.flow(),
            null,
            RunMode.BATCH,
            new WindowRange(0, 11),
            false,
            0,
            new byte[0],
            null,
            null);
    gate.assertRejected(new SubmitRun(other), ErrorCode.ALREADY_EXISTS);
  }

  @Test
  void listsRunsNewestFirstByOwnerStateAndTime() {
    List<RunStatus> runs =
        Stream.of("alice", "bob", "alice", "bob")
            .map(owner -> gate.call(new SubmitRun(gate.createSpec(owner, RunMode.BATCH, WINDOWS))))
            .toList();
    List<RunId> ids = runs.stream().map(RunStatus::runId).toList();
    ids.subList(0, 3).forEach(runId -> gate.call(new CancelRun(runId)));
    gate.call(new RetryRun(ids.get(1)));

    assertThat(listRuns(null, null, Long.MAX_VALUE)).isEqualTo(ids.reversed());
    assertThat(listRuns("bob", null, Long.MAX_VALUE)).containsExactly(ids.get(3), ids.get(1));
    assertThat(listRuns(null, RunState.CANCELLED, Long.MAX_VALUE))
        .containsExactly(ids.get(2), ids.get(0));
    assertThat(listRuns("alice", RunState.RUNNING, Long.MAX_VALUE)).isEmpty();
    assertThat(listRuns(null, null, runs.get(2).submitTime()))
        .containsExactly(ids.get(1), ids.get(0));
  }

  @Test
  void waitEndsWithRunOrLeadership() {
    RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
    Lease lease = gate.grantRange(runId, 0, 10, WORKER_A);
    CompletableFuture<RunStatus> interrupted = gate.send(new GetRun(runId, 5_000));
    gate.group.restartReplica();
    CompletableFuture<RunStatus> wait = gate.send(new GetRun(runId, 5_000));
    gate.commitWindows(lease, 0, 5);
    assertThat(wait).isNotDone();

    gate.commitWindows(lease, 5, 10);

    assertThat(wait.resultNow().state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(interrupted).isCompletedExceptionally();
  }

  @Test
  void readStopsAtFirstGap() {
    RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
    gate.commitWindows(gate.grantRange(runId, 6, 10, WORKER_A), 6, 10);
    gate.commitWindows(gate.grantRange(runId, 0, 4, WORKER_A), 0, 4);

    RunPage page = gate.call(new ReadRun(runId, WindowRange.startingAt(1), 10, 0));

    assertThat(page.publications())
        .extracting(Publication::windows)
        .containsExactly(new WindowRange(1, 4));
    assertThat(page.cursor()).isEqualTo(4);
    assertThat(gate.getRun(runId).publishedWindowCount()).isEqualTo(8);
  }

  private void publishWindows(long start, long end) {
    gate.commitWindows(
        gate.grantRange(gate.submitRun(RunMode.BATCH, start, end), start, end, WORKER_A),
        start,
        end);
  }

  private List<RunId> listRuns(String owner, RunState state, long beforeTime) {
    return gate.call(new ListRuns(GROUP_ID, owner, state, beforeTime, 10)).stream()
        .map(RunStatus::runId)
        .toList();
  }
}
