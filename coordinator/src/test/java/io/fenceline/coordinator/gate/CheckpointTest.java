package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateCommand.CommitCheckpoint;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.StoredCheckpoint;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
  private final GateFixture gate = new GateFixture();
  private final RunId firstRunId = gate.submitRun(RunMode.BATCH, 0, 100);
  private final Lease lease = gate.grantRange(firstRunId, 0, 100, GateFixture.WORKER_A);

  private CommitCheckpoint createCommit(long part, long window) {
    return new CommitCheckpoint(
        lease, window, GateFixture.stageBlob(lease.getBlobId(part), "states " + window), 4, true);
  }

  private List<StoredCheckpoint> listCheckpoints() {
    return gate.call(new GateQuery.ListCheckpoints(GateFixture.GROUP_ID, GateFixture.FLOW_ID));
  }

  @Test
  void keepsTheFirstCheckpointOfAWindow() {
    CommitCheckpoint first = createCommit(0, 7);

    gate.call(first);
    gate.call(first);
    gate.call(createCommit(1, 7));

    assertThat(listCheckpoints())
        .containsExactly(new StoredCheckpoint(7, first.blob().toBlobRef(), "alice"));
  }

  @Test
  void deletesTheCheckpointWithTheClosestNeighbors() {
    long[] windows = {0, 40, 41, 42, 90};

    for (int part = 0; part < windows.length; part++) {
      gate.call(createCommit(part, windows[part]));
    }

    assertThat(listCheckpoints())
        .extracting(StoredCheckpoint::window)
        .containsExactly(0L, 40L, 42L, 90L);
    assertThat(
            gate.call(new GateQuery.GetGateStatistics(GateFixture.GROUP_ID)).resultBytesByOwner())
        .containsEntry("alice", (long) "states 0states 40states 42states 90".length());
    assertThat(gate.getVerdict(lease.getBlobId(2)))
        .isNotEqualTo(gate.getVerdict(lease.getBlobId(1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksATaskThatOnlyCheckpointsFailedAtItsDeadlineAndContinuesItsRun(boolean recompute) {
    RunId runId = submitStateRun(recompute);
    gate.revokeLease(gate.grantRange(runId, 200, 300, GateFixture.WORKER_A));
    gate.advanceTime(Duration.ofSeconds(50));
    Lease retry = gate.grantWaitingTask(GateFixture.WORKER_B);

    commitCheckpoint(retry, 7);
    gate.group.restartReplica();
    assertThat(gate.getStatistics().getEventCount(AttemptEvent.Type.FAILED)).isZero();
    gate.advanceTime(Duration.ofSeconds(6));

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
    gate.assertRejected(
        GateFixture.createCommit(retry, 200, 300, "overdue"), ErrorCode.STALE_FENCE_TOKEN);
    assertThat(gate.getStatistics().getEventCount(AttemptEvent.Type.RECOVERED)).isZero();
    assertThat(gate.getStatistics().getEventCount(AttemptEvent.Type.FAILED)).isEqualTo(1);
    assertThat(gate.getStatistics().getEventCount(AttemptEvent.Type.ABANDONED)).isEqualTo(1);
    Lease last = gate.grantWaitingTask(GateFixture.WORKER_B);
    for (int round = 0; round < 30; round++) {
      gate.advanceTime(Duration.ofSeconds(5));
      gate.call(new RenewLeases(GateFixture.GROUP_ID, last.holder(), List.of(last.fenceToken())));
    }
    gate.commitWindows(last, 200, 300);
    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"false, RUNNING", "true, FAILED"})
  void resetsTheCountOfLostLeasesUnlessTheRunIsARecomputation(
      boolean recompute, RunState expectedState) {
    RunId runId = submitStateRun(recompute);
    gate.revokeLease(gate.grantRange(runId, 200, 300, GateFixture.WORKER_A));

    for (int window = 1; window < 10; window++) {
      Lease retry = gate.grantWaitingTask(GateFixture.WORKER_B);
      commitCheckpoint(retry, window);
      gate.revokeLease(retry);
    }

    assertThat(gate.getRun(runId).state()).isEqualTo(expectedState);
  }

  private void commitCheckpoint(Lease holder, long window) {
    gate.call(
        new CommitCheckpoint(
            holder, window, GateFixture.stageBlob(holder.getBlobId(0), "states"), 4, true));
  }

  private RunId submitStateRun(boolean recompute) {
    RunSpec base = gate.createSpec("alice", RunMode.BATCH, new WindowRange(200, 300));
    var cost = new CostEstimate(0, 1, 0, true, 0, 0, 0, 0, 0);
    var spec =
        new RunSpec(
            base.runId(),
            base.owner(),
            new FlowDescriptor(GateFixture.FLOW_ID, new byte[0], 1, GateFixture.FLOW_ID, cost),
            base.snapshotId(),
            base.mode(),
            base.windows(),
            recompute,
            0,
            base.metadata(),
            null,
            null);
    gate.call(new GateCommand.CancelRun(firstRunId));
    return gate.call(new GateCommand.SubmitRun(spec)).runId();
  }

  @Test
  void refusesARevokedLease() {
    gate.revokeLease(lease);

    gate.assertRejected(createCommit(0, 7), ErrorCode.STALE_FENCE_TOKEN);
    assertThat(listCheckpoints()).isEmpty();
  }

  @Test
  void reportsThePendingWindowsOfATaskThatIsReleasedAtACheckpoint() {
    var groupId = GateFixture.GROUP_ID;
    gate.call(
        new WorkProtocol.DispatchWork(groupId, List.of(), List.of(), List.of(lease.fenceToken())));
    var cursor =
        gate.call(new WorkProtocol.WatchWork(groupId, WorkProtocol.WorkCursor.NONE)).cursor();

    gate.call(createCommit(0, 7));

    assertThat(gate.call(new WorkProtocol.WatchWork(groupId, cursor)).events())
        .contains(new WorkEvent.PendingChanged(firstRunId, List.of(new WindowRange(0, 100))));
  }
}
