package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.GateBatch.ReadRuns;
import io.fenceline.protocol.gate.GateBatch.ReadyPage;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateCommand.CommitSharedBlob;
import io.fenceline.protocol.gate.GateCommand.SliceCommit;
import io.fenceline.protocol.gate.GateCommand.SliceOutcome;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GateBatchTest {
  private static final NodeId WORKER = new NodeId("worker");

  private final GateFixture gate = new GateFixture();
  private final RunId firstRun = gate.submitRun(RunMode.BATCH, 0, 10);
  private final RunId secondRun = gate.submitRun(RunMode.BATCH, 10, 20);
  private final Lease firstLease = gate.grantRange(firstRun, 0, 10, WORKER);
  private final Lease secondLease = gate.grantRange(secondRun, 10, 20, WORKER);

  @Test
  void rejectsOnlyTheSliceWithAStaleTokenAndAnswersARepeat() {
    gate.revokeLease(firstLease);
    CommitSharedBlob commit = createSharedCommit(secondLease, "ab");

    for (int sendCount = 0; sendCount < 2; sendCount++) {
      assertThat(gate.call(commit))
          .extracting(SliceOutcome::result)
          .containsExactly(null, new CommitResult(List.of()));
      assertThat(gate.listPublications())
          .extracting(Publication::windows, Publication::blob)
          .containsExactly(tuple(new WindowRange(10, 11), commit.listSliceRefs().getLast()));
      assertThat(gate.getVerdict(commit.blob().blobId())).isEqualTo(Verdict.COMMITTED);
    }
  }

  @Test
  void publishesALeasesSlicesInOrderUpToTheFirstGap() {
    var commit =
        new CommitSharedBlob(
            firstLease,
            GateFixture.stageBlob(firstLease.getBlobId(0), "abcd"),
            List.of(
                createSlice(firstLease, 0, "a"),
                createSlice(firstLease, 1, "b"),
                createSlice(firstLease, 3, "c"),
                createSlice(firstLease, 4, "d")));

    for (int sendCount = 0; sendCount < 2; sendCount++) {
      assertThat(gate.call(commit))
          .extracting(outcome -> outcome.result() != null)
          .containsExactly(true, true, false, false);
      assertThat(gate.listPublications())
          .extracting(Publication::blob)
          .isEqualTo(commit.listSliceRefs().subList(0, 2));
    }
  }

  @Test
  void publishesNoSliceOfABlobThatWasDead() {
    gate.revokeLease(firstLease);
    CommitSharedBlob commit = createSharedCommit(firstLease, "ab");
    assertThat(gate.getVerdict(commit.blob().blobId())).isEqualTo(Verdict.DEAD);

    assertThat(gate.call(commit)).extracting(SliceOutcome::result).containsExactly(null, null);

    assertThat(gate.listPublications()).isEmpty();
    assertThat(gate.commitWindows(secondLease, 10, 11).overlaps()).isEmpty();
  }

  @Test
  void retiresABlobWhoseSlicesAreAllRejected() {
    gate.commitWindows(secondLease, 10, 11);
    gate.revokeLease(firstLease);
    CommitSharedBlob first = createSharedCommit(secondLease, "ab");
    var commit =
        new CommitSharedBlob(
            secondLease, GateFixture.stageBlob(secondLease.getBlobId(99), "ab"), first.slices());

    assertThat(gate.call(commit)).extracting(SliceOutcome::result).containsExactly(null, null);
    assertThat(gate.getVerdict(commit.blob().blobId())).isEqualTo(Verdict.DEAD);
  }

  @Test
  void rejectsAForgedReceiptAndSlicesThatAreNotTheBlob() {
    CommitSharedBlob commit = createSharedCommit(firstLease, "ab");
    StagedBlob signed = commit.blob();
    var forged =
        new StagedBlob(signed.blobId(), ContentHash.ZERO, signed.byteCount(), signed.receipts());

    gate.assertRejected(
        new CommitSharedBlob(firstLease, forged, commit.slices()), ErrorCode.INVALID_RECEIPT);
    gate.assertRejected(createSharedCommit(firstLease, "abc"), ErrorCode.INVALID_RECEIPT);
    assertThat(gate.listPublications()).isEmpty();
  }

  @Test
  void answersOnlyTheReadsThatHaveWindows() {
    CompletableFuture<List<ReadyPage>> reply = readBothRuns();
    assertThat(reply).isNotDone();

    gate.commitWindows(secondLease, 10, 12);

    assertThat(reply.join()).extracting(ReadyPage::index).containsExactly(1);
    assertThat(reply.join().getFirst().page().nextWindow()).isEqualTo(12);
  }

  @Test
  void answersNothingAfterTheWait() {
    CompletableFuture<List<ReadyPage>> reply = readBothRuns();

    gate.advanceTime(Duration.ofSeconds(1));

    assertThat(reply).isCompletedWithValue(List.of());
  }

  private CompletableFuture<List<ReadyPage>> readBothRuns() {
    List<ReadRun> reads =
        Stream.of(firstRun, secondRun)
            .map(runId -> new ReadRun(runId, WindowRange.ALL, 64, 0))
            .toList();
    return gate.send(new ReadRuns(GateFixture.GROUP_ID, reads, 1_000));
  }

  private CommitSharedBlob createSharedCommit(Lease stagingLease, String content) {
    return new CommitSharedBlob(
        stagingLease,
        GateFixture.stageBlob(stagingLease.getBlobId(0), content),
        List.of(createSlice(firstLease, 0, "a"), createSlice(secondLease, 10, "b")));
  }

  private static SliceCommit createSlice(Lease lease, long window, String content) {
    return new SliceCommit(
        lease,
        new WindowRange(window, window + 1),
        ContentHash.of(content),
        content.length(),
        new InputState(GateFixture.SNAPSHOT_ID, List.of()),
        null,
        null);
  }
}
