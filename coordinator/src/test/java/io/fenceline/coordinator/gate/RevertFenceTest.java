package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.segment.StatedTimes;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The as-of time of each window is its index. */
class RevertFenceTest {
  private static final ContentHash DATASET_ID = ContentHash.of("dataset");

  private final GateFixture gate = new GateFixture();

  @Test
  void leaseFromBeforeTheRevertPublishesOnlyRetainedWindows() {
    RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
    Lease lease = gate.grantRange(runId, 0, 10, WORKER_A);
    setRetainedFrontier(1, 4, null);
    gate.group.restartReplica();

    gate.call(createCommit(lease, 0, 5));
    gate.assertRejected(createCommit(lease, 5, 6), ErrorCode.BEYOND_FRONTIER);

    assertThat(gate.getRun(runId).cursor()).isEqualTo(5);
    assertThat(gate.getRun(runId).failure().message()).contains("'rates'", "revert", "--to");
  }

  @Test
  void replayVerifiesWindowsThatWerePublishedBeforeTheRevert() {
    RunId batchId = gate.submitRun(RunMode.BATCH, 0, 10);
    gate.call(createCommit(gate.grantRange(batchId, 0, 10, WORKER_A), 0, 10));
    setRetainedFrontier(1, 4, null);

    RunId replayId = gate.submitRun(RunMode.REPLAY, 0, 10);
    gate.call(createCommit(gate.grantRange(replayId, 0, 10, WORKER_A), 0, 10));

    assertThat(gate.getRun(replayId).state()).isEqualTo(RunState.SUCCEEDED);
  }

  @Test
  void retrySucceedsOnceTheRevertIsUndoneAlthoughItsCopyArrivesAgain() {
    RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
    setRetainedFrontier(1, 4, null);
    gate.assertRejected(
        createCommit(gate.grantRange(runId, 0, 10, WORKER_A), 0, 10), ErrorCode.BEYOND_FRONTIER);

    gate.call(
        new GateCommand.SetRevertedGenerations(GROUP_ID, new RevertedGenerations(2, List.of())));
    setRetainedFrontier(1, 4, null);
    gate.call(new GateCommand.RetryRun(runId));
    gate.call(createCommit(gate.grantRange(runId, 0, 10, WORKER_A), 0, 10));

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.SUCCEEDED);
  }

  @Test
  void streamEndsAsStoppedIfTheRevertStopsStreams() {
    RunId runId = gate.submitRun(RunMode.LIVE, 0, 10);
    Lease lease = gate.grantWaitingTask(WORKER_A);
    setRetainedFrontier(1, 4, "bob");

    gate.assertRejected(createCommit(lease, 0, 6), ErrorCode.BEYOND_FRONTIER);

    assertThat(gate.getRun(runId).stoppedBy()).isEqualTo("bob");
    assertThat(gate.listPublications()).isEmpty();
  }

  @Test
  void readAsStatedPublishesOnlyUpToTheRetainedStatedFrontier() {
    RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
    Lease lease = gate.grantRange(runId, 0, 10, WORKER_A);
    var entry = new RevertedGenerations.Entry("rates", DATASET_ID, 8, null, 2L);
    gate.call(
        new GateCommand.SetRevertedGenerations(
            GROUP_ID, new RevertedGenerations(1, List.of(entry))));
    ContentHash statedId = StatedTimes.deriveDatasetId(DATASET_ID);

    gate.call(createCommit(lease, statedId, 0, 3));
    gate.assertRejected(createCommit(lease, statedId, 3, 4), ErrorCode.BEYOND_FRONTIER);
  }

  private void setRetainedFrontier(long version, long frontier, String streamsStoppedBy) {
    var entry =
        new RevertedGenerations.Entry("rates", DATASET_ID, frontier, streamsStoppedBy, null);
    gate.call(
        new GateCommand.SetRevertedGenerations(
            GROUP_ID, new RevertedGenerations(version, List.of(entry))));
  }

  private static CommitOutput createCommit(Lease lease, long start, long end) {
    return createCommit(lease, DATASET_ID, start, end);
  }

  private static CommitOutput createCommit(
      Lease lease, ContentHash datasetId, long start, long end) {
    OutputPart part = GateFixture.createCommit(lease, start, end, "content").parts().getFirst();
    var reads = new DatasetReads(List.of(datasetId), end - 1);
    return new CommitOutput(
        lease, List.of(new OutputPart(part.windows(), part.blob(), part.inputs(), null, reads)));
  }
}
