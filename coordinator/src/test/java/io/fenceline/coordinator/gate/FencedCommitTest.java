package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_B;
import static io.fenceline.coordinator.gate.GateFixture.createCommit;
import static io.fenceline.coordinator.gate.GateFixture.stageBlob;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.StoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FencedCommitTest {
  private static final WindowRange WINDOWS = new WindowRange(0, 10);

  private final GateFixture gate = new GateFixture();
  private final RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
  private final Lease lease = gate.grantRange(runId, 0, 10, WORKER_A);

  @Test
  void commitPublishesWithProvenanceAndCompletesRun() {
    gate.commitWindows(lease, 0, 10);
    gate.group.restartReplica();

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(gate.getRun(runId).computedWindowCount()).isEqualTo(10);
    Provenance provenance = gate.listPublications().getFirst().provenance();
    assertThat(provenance.workerId()).isEqualTo(WORKER_A);
    assertThat(provenance.fenceToken()).isEqualTo(lease.fenceToken());
    assertThat(provenance.inputs().snapshotId()).isEqualTo(GateFixture.SNAPSHOT_ID);
    assertThat(gate.getStatistics().leaseCountByWorker()).isEmpty();
  }

  @Test
  void rejectsStaleTokenBeforeSuccessorWrites() {
    gate.advanceTime(Lease.DURATION);
    gate.grantWaitingTask(WORKER_B);

    gate.assertRejected(createCommit(lease, 0, 10, "zombie"), ErrorCode.STALE_FENCE_TOKEN);

    assertThat(gate.listPublications()).isEmpty();
    assertThat(gate.getStatistics().getEventCount(AttemptEvent.Type.COMMIT_REJECTED)).isEqualTo(1);
  }

  @Test
  void rejectsExpiredTokenWithoutSuccessorOrEarlierEntry() {
    gate.advanceTimeWithoutEntries(Lease.DURATION);

    assertThat(gate.call(new CheckTokens(GROUP_ID, List.of(lease.getBlobId(0)))))
        .containsExactly(false);
    gate.assertRejected(createCommit(lease, 0, 10, "late"), ErrorCode.STALE_FENCE_TOKEN);
  }

  @Test
  void regrantToSameWorkerFencesItsEarlierAttempt() {
    gate.revokeLease(lease);
    Lease successor = gate.grantWaitingTask(WORKER_A);

    gate.assertRejected(createCommit(lease, 0, 10, "old"), ErrorCode.STALE_FENCE_TOKEN);
    gate.assertRejected(
        new FailAttempt(lease, new RunFailure(ErrorCode.OPERATOR_FAILED, "old")),
        ErrorCode.STALE_FENCE_TOKEN);

    assertThat(successor.fenceToken()).isGreaterThan(lease.fenceToken());
    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
  }

  @Test
  void rejectsCurrentTokenFromAnotherHolder() {
    var borrowed = new Lease(GROUP_ID, lease.resource(), WORKER_B, lease.fenceToken());

    gate.assertRejected(createCommit(borrowed, 0, 10, "x"), ErrorCode.STALE_FENCE_TOKEN);
  }

  @Test
  void countsStoreChecksAndRenewalsOfFencedAttemptsOnly() {
    gate.revokeLease(lease);
    Lease successor = gate.grantWaitingTask(WORKER_B);
    gate.commitWindows(successor, 0, 10);

    for (Lease ended : List.of(lease, successor)) {
      assertThat(gate.call(new CheckTokens(GROUP_ID, List.of(ended.getBlobId(1)))))
          .containsExactly(false);
      var renewal = new RenewLeases(GROUP_ID, ended.holder(), List.of(ended.fenceToken()));
      assertThat(gate.call(renewal).lostTokens()).containsExactly(ended.fenceToken());
    }

    assertThat(gate.getStatistics().getStaleTokenRejectionCount()).isEqualTo(2);
  }

  @Test
  void rejectsContentHashThatReceiptsDoNotCover() {
    StagedBlob staged = stageBlob(lease.getBlobId(0), "staged");
    var claimed =
        new StagedBlob(
            staged.blobId(), ContentHash.of("other"), staged.byteCount(), staged.receipts());

    gate.assertRejected(createCommit(lease, WINDOWS, claimed), ErrorCode.INVALID_RECEIPT);

    assertThat(gate.listPublications()).isEmpty();
  }

  @Test
  void rejectsCommitWhoseLastPartHasUnsignedReceipts() {
    StagedBlob unsigned = stageBlob(lease.getBlobId(5), "second").withoutSignatures();
    List<OutputPart> parts =
        List.of(
            createCommit(lease, 0, 5, "first").parts().getFirst(),
            createCommit(lease, new WindowRange(5, 10), unsigned).parts().getFirst());

    gate.assertRejected(new CommitOutput(lease, parts), ErrorCode.INVALID_RECEIPT);
    assertThat(gate.listPublications()).isEmpty();
  }

  @Test
  void commitThatLeaderVerifiedHasEffectOfOneThatEveryReplicaVerifies() {
    var reference = new GateFixture();
    reference.grantRange(reference.submitRun(RunMode.BATCH, 0, 10), 0, 10, WORKER_A);
    CommitOutput commit = createCommit(lease, 0, 4, "content");

    Object expectedResult = reference.group.propose(new GateEntry.Command(commit)).join();

    assertThat(gate.call(commit)).isEqualTo(expectedResult);
    assertThat(gate.listPublications()).hasSize(1).isEqualTo(reference.listPublications());
    assertThat(gate.listTasks()).isEqualTo(reference.listTasks());
  }

  @Test
  void rejectsReceiptsFromOneFailureDomain() {
    StagedBlob staged = stageBlob(lease.getBlobId(0), "staged");
    List<Receipt> receipts = Collections.nCopies(3, staged.receipts().getFirst());
    var blob = new StagedBlob(staged.blobId(), staged.contentHash(), staged.byteCount(), receipts);

    gate.assertRejected(createCommit(lease, WINDOWS, blob), ErrorCode.INVALID_RECEIPT);
  }

  @Test
  void rejectsBlobStagedByPredecessor() {
    StagedBlob orphan = stageBlob(lease.getBlobId(0), "orphan");
    gate.revokeLease(lease);

    gate.assertRejected(
        createCommit(gate.grantWaitingTask(WORKER_B), WINDOWS, orphan), ErrorCode.INVALID_RECEIPT);
  }

  @Test
  void rejectsReceiptSignedBeforeStoreRestart() {
    gate.call(new RaiseStoreEpoch(GROUP_ID, new NodeId("store-2"), new StoreEpoch(1, 7)));

    gate.assertRejected(createCommit(lease, 0, 10, "x"), ErrorCode.STALE_STORE_EPOCH);
  }

  @Test
  void repeatOfSuccessfulCommitSucceedsAfterFailover() {
    CommitResult firstResult = gate.commitWindows(lease, 0, 10);
    List<Publication> publications = gate.listPublications();
    gate.advanceTime(Duration.ofHours(1));
    gate.group.restartReplica();

    assertThat(gate.commitWindows(lease, 0, 10)).isEqualTo(firstResult);
    gate.assertRejected(createCommit(lease, 0, 10, "different"), ErrorCode.STALE_FENCE_TOKEN);
    assertThat(gate.listPublications()).isEqualTo(publications);
  }

  @Test
  void verdictsFollowCommitsAndLeases() {
    assertThat(gate.getVerdict(lease.getBlobId(0))).isEqualTo(Verdict.PENDING);
    gate.commitWindows(lease, 0, 4);
    gate.commitWindows(lease, 4, 6);

    assertThat(gate.getVerdict(lease.getBlobId(2))).as("a skipped part").isEqualTo(Verdict.DEAD);
    gate.assertRejected(
        createCommit(lease, new WindowRange(6, 10), stageBlob(lease.getBlobId(2), "x")),
        ErrorCode.OUT_OF_ORDER);
    assertThat(gate.getVerdict(lease.getBlobId(6))).isEqualTo(Verdict.PENDING);
    gate.revokeLease(lease);

    assertThat(gate.getVerdict(lease.getBlobId(4))).isEqualTo(Verdict.COMMITTED);
    assertThat(gate.getVerdict(lease.getBlobId(6))).isEqualTo(Verdict.DEAD);
    assertThat(gate.getVerdict(new BlobId(GROUP_ID, "task-9", 99, 0))).isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void discardKillsOnlyTheBlobsOfTokensThatWereLostBeforeIt() {
    gate.commitWindows(lease, 0, 2);
    var firstLostBlob = new BlobId(GROUP_ID, "task-9", 99, 0);
    discardLostBlobs();
    assertThat(gate.getVerdict(firstLostBlob)).isEqualTo(Verdict.UNKNOWN);
    startTokenEpoch();
    discardLostBlobs();
    Lease next = gate.grantWaitingTask(WORKER_A);
    assertThat(gate.getVerdict(next.getBlobId(2))).isEqualTo(Verdict.PENDING);
    startTokenEpoch();

    assertThat(gate.getVerdict(firstLostBlob)).isEqualTo(Verdict.DEAD);
    assertThat(gate.getVerdict(lease.getBlobId(0))).isEqualTo(Verdict.COMMITTED);
    assertThat(gate.getVerdict(new BlobId(GROUP_ID, "task-9", next.fenceToken() + 99, 0)))
        .isEqualTo(Verdict.UNKNOWN);
  }

  private void discardLostBlobs() {
    Futures.await(gate.group.propose(new GateEntry.LostBlobDiscard()));
  }

  private void startTokenEpoch() {
    gate.group.readLocal((machine, now) -> {
      machine.startTokenEpoch(now);
      return now;
    });
    gate.group.restartReplica();
  }

  @Test
  void tokenEpochFencesAllLeasesAndSkipsLostTokens() {
    startTokenEpoch();

    gate.assertRejected(createCommit(lease, 0, 10, "x"), ErrorCode.STALE_FENCE_TOKEN);
    assertThat(gate.grantWaitingTask(WORKER_A).fenceToken()).isGreaterThan(1L << 36);
    assertThat(gate.getVerdict(new BlobId(GROUP_ID, "task-9", 99, 0))).isEqualTo(Verdict.UNKNOWN);
  }
}
