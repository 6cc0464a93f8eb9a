package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.rpc.gate.Assignment;
import io.fenceline.rpc.gate.CostEstimate;
import io.fenceline.rpc.gate.GateCommand.FailAttempt;
import io.fenceline.rpc.gate.RunFailure;
import io.fenceline.rpc.gate.RunGroup;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupPlacementTest {
  private static final int RUN_COUNT = 3;

  private final SchedulerFixture cluster = new SchedulerFixture();

  @Test
  void runsOfGroupShareSlots() {
    cluster.addWorkers(2, 1);
    submitGroup(RUN_COUNT, 600);

    for (int round = 0; round < 2; round++) {
      cluster.advanceMillis(500);
      cluster.workers.forEach(worker -> assertShareOneSlot(worker.assignments.values()));
      cluster.listAssignments().forEach(cluster::finishTask);
    }
  }

  @Test
  void lostGroupIsRetriedTogetherAfterEachRunsCommittedPrefix() {
    cluster.addWorkers(2, 1);
    submitGroup(RUN_COUNT, 400);
    Assignment advanced = cluster.listAssignments().getFirst();
    cluster.getShard(advanced.lease().groupId()).commitWindows(advanced.lease(), 0, 7);

    cluster.killWorker(cluster.workers.getFirst());
    cluster.advanceMillis(100);

    assertShareOneSlot(cluster.listRetries());
    assertThat(cluster.listRetries())
        .extracting(task -> task.windows().start())
        .containsExactlyInAnyOrder(0L, 0L, 7L);
  }

  @Test
  void groupThatIsLostTwiceIsRetriedSeparately() {
    cluster.addWorkers(5, 1);
    submitGroup(RUN_COUNT, 0);

    for (SchedulerFixture.Worker worker : cluster.workers.subList(0, 2)) {
      cluster.killWorker(worker);
      cluster.advanceMillis(300);
    }

    assertThat(cluster.listRetries())
        .filteredOn(task -> task.attemptIndex() == 2)
        .extracting(Assignment::slotTaskCount)
        .containsOnly(1);
  }

  @Test
  void groupThatReportsErrorIsRetriedSeparately() {
    cluster.addWorkers(RUN_COUNT, 1);
    submitGroup(RUN_COUNT, 0);

    for (Assignment task : List.copyOf(cluster.workers.getFirst().assignments.values())) {
      var failure = new RunFailure(ErrorCode.UNAVAILABLE, "injected");
      cluster.getShard(task.lease().groupId()).call(new FailAttempt(task.lease(), failure));
    }
    cluster.advanceMillis(100);

    assertThat(cluster.listRetries())
        .extracting(Assignment::slotTaskCount)
        .containsExactly(1, 1, 1);
  }

  @Test
  void groupKeepsOneSlotAcrossFailovers() {
    cluster.addWorkers(1, 1);
    submitGroup(RUN_COUNT, 600);

    cluster.shards.getFirst().group.restartReplica();
    cluster.advanceMillis(100);
    assertThat(cluster.scheduler.getLoad().busySlotCount()).isEqualTo(1);

    cluster.replaceScheduler();
    cluster.advanceMillis(100);
    assertThat(cluster.scheduler.getLoad().busySlotCount()).isEqualTo(1);
  }

  @Test
  void groupsTakeThirdOfSlotsWhileUsersCompete() {
    cluster.addWorkers(6, 1);
    cluster.submitBatch("bob", 1);

    submitGroup(RUN_COUNT, 0);

    assertThat(cluster.scheduler.getLoad().busySlotCount()).isEqualTo(1 + 2);
  }

  @Test
  void ownersLongRunDoesNotStarveItsSweepWhileUsersCompete() {
    cluster.addWorkers(12, 1);
    cluster.submitBatch("bob", 1);
    cluster.submitBatch("alice", 1_000_000);
    cluster.advanceMillis(600);
    submitGroup(RUN_COUNT, 0);

    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(cluster.listAssignments())
        .filteredOn(task -> task.run().group() != null)
        .hasSize(4 * RUN_COUNT);
  }

  @Test
  void incompleteGroupStartsWhenArrivalsStop() {
    cluster.addWorkers(1, 1);
    submitGroup(2, 600);
    assertThat(cluster.listAssignments()).isEmpty();

    cluster.advanceMillis(200);

    assertThat(cluster.listAssignments())
        .extracting(Assignment::slotTaskCount)
        .containsExactly(2, 2);
  }

  @Test
  void groupThatFitsNoWorkerRunsSeparately() {
    cluster.addWorkers(1, 1);

    submitGroup(RUN_COUNT, SchedulerFixture.WORKER_MEMORY_BYTES + 1);

    assertThat(cluster.listAssignments()).extracting(Assignment::slotTaskCount).containsExactly(1);
  }

  private void submitGroup(int submittedCount, long memoryBytes) {
    cluster.runGroup =
        new RunGroup(
            ContentHash.ZERO, RUN_COUNT, new CostEstimate(0, Times.MILLISECOND, memoryBytes));
    for (int index = 0; index < submittedCount; index++) {
      cluster.submitBatch("alice", 100_000);
    }
  }

  private static void assertShareOneSlot(Collection<Assignment> tasks) {
    assertThat(tasks)
        .hasSize(RUN_COUNT)
        .extracting(Assignment::slotTaskCount)
        .containsOnly(RUN_COUNT);
    assertThat(
            tasks.stream()
                .map(task -> List.of(task.lease().holder(), task.windows().end()))
                .distinct())
        .hasSize(1);
  }
}
