package io.fenceline.coordinator.gate;

import static io.fenceline.coordinator.gate.GateFixture.GROUP_ID;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_A;
import static io.fenceline.coordinator.gate.GateFixture.WORKER_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateCommand.CancelRun;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.GateCommand.RetryRun;
import io.fenceline.protocol.gate.GateQuery.ListEvents;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryTest {
  private final GateFixture gate = new GateFixture();
  private final RunId runId = gate.submitRun(RunMode.BATCH, 0, 10);
  private final Lease lease = gate.grantRange(runId, 0, 10, WORKER_A);

  @Test
  void renewalKeepsLeaseAcrossFailovers() {
    for (int round = 0; round < 20; round++) {
      gate.advanceTime(Duration.ofSeconds(8));
      gate.group.restartReplica();
      gate.call(new RenewLeases(GROUP_ID, WORKER_A, List.of(lease.fenceToken())));
    }

    gate.commitWindows(lease, 0, 10);

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.SUCCEEDED);
  }

  @Test
  void retryStartsAfterCommittedPrefixAndRecordsRecoveryTime() {
    gate.commitWindows(lease, 0, 4);
    gate.advanceTime(Lease.DURATION.plusSeconds(3));

    Lease successor = gate.grantWaitingTask(WORKER_B);
    gate.commitWindows(successor, 4, 10);

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(gate.getStatistics().maxRecoveryNanos()).isEqualTo(3 * Times.SECOND);
    assertThat(gate.call(new ListEvents(GROUP_ID, runId, 0, 100)))
        .extracting(event -> event.type() + " " + event.workerId())
        .containsExactly(
            "GRANTED worker-a",
            "EXPIRED worker-a",
            "GRANTED worker-b",
            "RECOVERED worker-b",
            "COMPLETED worker-b");
  }

  @Test
  void expiryAfterDowntimeNamesLastRenewal() {
    gate.advanceTime(Duration.ofSeconds(3));
    long expectedTime = gate.getWallNanos();
    gate.call(new RenewLeases(GROUP_ID, WORKER_A, List.of(lease.fenceToken())));

    gate.addDowntime(Duration.ofMinutes(1));
    gate.advanceTime(Lease.DURATION);

    AttemptEvent expiry = gate.call(new ListEvents(GROUP_ID, runId, 0, 100)).getLast();
    assertThat(expiry.type()).isEqualTo(AttemptEvent.Type.EXPIRED);
    assertThat(expiry.renewalTime()).isBetween(expectedTime, expectedTime + 10);
  }

  @Test
  void checkpointKeepsTaskThatLostItsLeaseAfterEarlierCheckpoint() {
    gate.group.restartReplica();
    gate.commitWindows(lease, 0, 4);
    gate.revokeLease(lease);
    List<Task> expectedTasks = gate.listTasks();

    gate.group.restartReplica();

    assertThat(gate.listTasks()).hasSize(1).isEqualTo(expectedTasks);
  }

  @Test
  void failsRunWithinSixtySecondsOfExpiryWithoutWorkers() {
    for (int second = 0; second < 70; second++) {
      gate.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(gate.getRun(runId).failure().errorCode())
        .isEqualTo(ErrorCode.TASK_DEADLINE_EXCEEDED);
    assertThat(gate.getStatistics().maxRecoveryNanos()).isBetween(50 * Times.SECOND, Times.MINUTE);
  }

  @Test
  void quietShardLogsItsTimeOnlyWhileDeadlineIsRunning() {
    List<LogTime> entryTimes = new ArrayList<>();
    gate.revokeLease(lease);
    gate.group.addListener(
        new GroupListener<>() {
          @Override
          public void onEntriesApplied(GateMachine machine, LogTime now) {
            entryTimes.add(now);
          }
        });

    gate.advanceTime(Duration.ofSeconds(1));
    assertThat(entryTimes).hasSize(1);
    gate.call(new CancelRun(runId));
    gate.advanceTime(Duration.ofSeconds(1));

    assertThat(entryTimes).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"7, 47", "600, 44"})
  void timeWithoutLeaderBeforeExpiryCountsTowardDeadlineUpToALimit(
      long downSeconds, long remainingSeconds) {
    gate.addDowntime(Duration.ofSeconds(downSeconds));
    gate.advanceTime(Lease.DURATION);

    gate.advanceTime(Duration.ofSeconds(remainingSeconds));
    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);
    gate.advanceTime(Duration.ofSeconds(2));

    assertThat(gate.getRun(runId).failure().errorCode())
        .isEqualTo(ErrorCode.TASK_DEADLINE_EXCEEDED);
  }

  @Test
  void downtimeOfAllReplicasCountsTowardDeadline() {
    gate.revokeLease(lease);

    gate.addDowntime(Duration.ofSeconds(15));
    gate.advanceTime(Duration.ofSeconds(41));

    assertThat(gate.getRun(runId).failure().errorCode())
        .isEqualTo(ErrorCode.TASK_DEADLINE_EXCEEDED);
  }

  @Test
  void settlesOverdueTasksBeforeFirstCommandAfterLossOfQuorum() {
    gate.advanceTimeWithoutEntries(Duration.ofMinutes(5));

    gate.assertRejected(
        GateFixture.createCommit(lease, 0, 10, "late"), ErrorCode.STALE_FENCE_TOKEN);

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.FAILED);
  }

  @Test
  void userErrorFailsRunAtOnceAndRetryResumesIt() {
    gate.commitWindows(lease, 0, 4);
    var failure = new RunFailure(ErrorCode.OPERATOR_FAILED, "division by zero");
    gate.call(new FailAttempt(lease, failure));
    assertThat(gate.getRun(runId).failure()).isEqualTo(failure);

    gate.call(new RetryRun(runId));
    gate.commitWindows(gate.grantRange(runId, 4, 10, WORKER_B), 4, 10);

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(gate.getRun(runId).failure()).isNull();
  }

  @Test
  void retriesTransientErrorsButLimitsInternalOnes() {
    gate.revokeLease(lease);
    failAttempts(20, ErrorCode.UNAVAILABLE);
    failAttempts(LogPolicy.CURRENT.recovery().maxErrorCount() - 1, ErrorCode.INTERNAL);
    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.RUNNING);

    failAttempts(1, ErrorCode.INTERNAL);

    assertThat(gate.getRun(runId).failure().message()).contains("[0, 10)", "worker-b", "the cause");
  }

  @Test
  void failsTaskThatKeepsCrashingWorkers() {
    gate.revokeLease(lease);
    for (int count = 1; count < LogPolicy.CURRENT.recovery().maxLostLeaseCount(); count++) {
      gate.revokeLease(gate.grantWaitingTask(WORKER_B));
    }

    assertThat(gate.getRun(runId).state()).isEqualTo(RunState.FAILED);
  }

  @Test
  void historyKeepsOnlyNewestEvents() {
    gate.revokeLease(lease);
    gate.call(
        new RenewLeases(
            GROUP_ID, WORKER_A, Collections.nCopies(AttemptHistory.CAPACITY, lease.fenceToken())));
    gate.group.restartReplica();

    assertThat(gate.call(new ListEvents(GROUP_ID, runId, 0, 2)))
        .extracting(AttemptEvent::sequence)
        .containsExactly(3L, 4L);
    assertThat(gate.getStatistics().getStaleTokenRejectionCount())
        .isEqualTo(AttemptHistory.CAPACITY);
  }

  private void failAttempts(int attemptCount, ErrorCode errorCode) {
    for (int index = 0; index < attemptCount; index++) {
      gate.call(
          new FailAttempt(gate.grantWaitingTask(WORKER_B), new RunFailure(errorCode, "the cause")));
    }
  }

  @ParameterizedTest
  @CsvSource({"4, FAILED", "5, RUNNING"})
  void hedgeEndsTheRecoveryOfACopyByPublishingItsNextWindow(long end, RunState expectedState) {
    Task task = gate.listTasks().getFirst();
    Lease hedge =
        gate.sendGrant(new Grant(runId, task.taskId(), task.windows(), WORKER_B, 0, true))
            .orElseThrow();
    gate.commitWindows(lease, 0, 4);
    gate.revokeLease(lease);
    gate.commitWindows(hedge, 0, 4);
    if (end > 4) {
      gate.commitWindows(hedge, 4, end);
    }
    gate.group.restartReplica();

    for (int round = 0; round < 12; round++) {
      gate.advanceTime(Duration.ofSeconds(5));
      gate.call(new RenewLeases(GROUP_ID, WORKER_B, List.of(hedge.fenceToken())));
    }

    assertThat(gate.getRun(runId).state()).isEqualTo(expectedState);
  }
}
