package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.GateBatch.CommitOutcome;
import io.fenceline.protocol.gate.GateBatch.CommitOutputs;
import io.fenceline.protocol.gate.GateBatch.ReadRuns;
import io.fenceline.protocol.gate.GateBatch.ReadyPage;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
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
  void rejectsOnlyTheCommitWithAStaleTokenAndAnswersARepeat() {
    gate.revokeLease(firstLease);
    var batch =
        new CommitOutputs(
            GateFixture.GROUP_ID,
            List.of(
                GateFixture.createCommit(firstLease, 0, 1, "a"),
                GateFixture.createCommit(secondLease, 10, 11, "b")));

    for (int sendCount = 0; sendCount < 2; sendCount++) {
      assertThat(gate.call(batch))
          .extracting(CommitOutcome::result)
          .containsExactly(null, new CommitResult(List.of()));
      assertThat(gate.listPublications())
          .extracting(Publication::windows)
          .containsExactly(new WindowRange(10, 11));
    }
  }

  @Test
  void rejectsOnlyTheCommitWithAForgedReceipt() {
    StagedBlob signed = GateFixture.stageBlob(firstLease.getBlobId(0), "a");
    var forged =
        new StagedBlob(signed.blobId(), ContentHash.ZERO, signed.byteCount(), signed.receipts());

    gate.call(
        new CommitOutputs(
            GateFixture.GROUP_ID,
            List.of(
                GateFixture.createCommit(firstLease, new WindowRange(0, 1), forged),
                GateFixture.createCommit(secondLease, 10, 11, "b"))));

    assertThat(gate.listPublications())
        .extracting(Publication::windows)
        .containsExactly(new WindowRange(10, 11));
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
}
