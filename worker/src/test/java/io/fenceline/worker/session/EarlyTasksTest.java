package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.worker.task.RecordingAttempt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EarlyTasksTest {
  private final List<TaskAttempt> startedAttempts = new ArrayList<>();
  private final EarlyTasks tasks = new EarlyTasks(startedAttempts::add, Duration.ofDays(1));

  @Test
  void leaseReceivesEarlierPartsInOrderBeforeCommit() {
    TaskAttempt early = startTask(tasks);
    stageWindows(early, 0, 2);
    stageWindows(early, 2, 4);
    CompletableFuture<Void> commit =
        CompletableFuture.runAsync(early::commitParts, Thread::startVirtualThread);
    RecordingAttempt leased = createAttempt("snapshot");

    assertThat(tasks.promoteTask(leased)).isTrue();
    commit.join();

    assertThat(leased.calls)
        .containsExactly("[0, 2) in 2 windows", "[2, 4) in 2 windows", "commit");
    leased.revocation.complete(null);
    assertThat(early.isRevoked()).isTrue();
  }

  @Test
  void discardsOutputIfLeaseHasAnotherSpec() {
    TaskAttempt early = startTask(tasks);
    stageWindows(early, 0, 2);
    RecordingAttempt leased = createAttempt("other snapshot");

    assertThat(tasks.promoteTask(leased)).isFalse();
    stageWindows(early, 2, 4);

    assertThat(early.isRevoked()).isTrue();
    assertThatThrownBy(early::commitParts).hasMessageContaining("not been granted");
    assertThat(leased.calls).isEmpty();
  }

  @Test
  void failureBeforeGrantLeavesLeaseToNewAttempt() {
    startTask(tasks).reportFailure(new IllegalStateException("test"));
    RecordingAttempt leased = createAttempt("snapshot");

    assertThat(tasks.promoteTask(leased)).isFalse();
    assertThat(leased.reportedFailure).isNull();
  }

  @Test
  void failureAfterGrantEndsLease() {
    TaskAttempt early = startTask(tasks);
    RecordingAttempt leased = createAttempt("snapshot");
    tasks.promoteTask(leased);

    early.reportFailure(new IllegalStateException("test"));

    assertThat(leased.reportedFailure).hasMessage("test");
  }

  @Test
  void attemptWithoutGrantEndsAtTimeout() {
    var expiringTasks = new EarlyTasks(startedAttempts::add, Duration.ZERO);
    TaskAttempt early = startTask(expiringTasks);

    assertThatThrownBy(early::commitParts).hasMessageContaining("not been granted");
    assertThat(early.isRevoked()).isTrue();
    assertThat(expiringTasks.promoteTask(createAttempt("snapshot"))).isFalse();
  }

  private TaskAttempt startTask(EarlyTasks earlyTasks) {
    earlyTasks.startTask(createAttempt("snapshot").getAssignment());
    return startedAttempts.getLast();
  }

  private static void stageWindows(TaskAttempt attempt, int start, int end) {
    attempt.stagePart(
        new WindowRange(start, end),
        ResultSliceTest.encodeWindows(start, new double[end - start]),
        new DatasetReads(List.of(), end));
  }

  private static RecordingAttempt createAttempt(String snapshotName) {
    ContentHash flowId = ContentHash.of("flow");
    return new RecordingAttempt(
        new RunSpec(
            RunId.derive(GroupId.ofGateShard(0), flowId, "alice", "key"),
            "alice",
            new FlowDescriptor(flowId, new byte[0], 1, flowId, new CostEstimate(0, 1, 0)),
            ContentHash.of(snapshotName),
            RunMode.BATCH,
            new WindowRange(0, 4),
            false,
            0,
            new byte[0],
            null,
            null));
  }
}
