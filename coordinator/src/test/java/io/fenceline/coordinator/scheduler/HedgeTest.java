package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateQuery.GetRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HedgeTest {
  private final SchedulerFixture cluster = new SchedulerFixture();
  private RunId runId;
  private SchedulerFixture.Worker victim;
  private Assignment original;

  @BeforeEach
  void occupyAllSlots() {
    cluster.addWorkers(10, 1);
    // A new process is expected to pause for longer.
    cluster.advanceMillis(60_000);
    runId = cluster.submitBatch("alice", 1_000);
    original =
        cluster.listAssignments().stream()
            .filter(task -> task.windows().start() == 0)
            .findAny()
            .orElseThrow();
    victim =
        cluster.workers.stream()
            .filter(worker -> worker.assignments.containsValue(original))
            .findAny()
            .orElseThrow();
    cluster.advanceMillis(100);
  }

  @Test
  void copyInReservedSlotFinishesRunOfPausedWorker() {
    victim.isPaused = true;

    cluster.advanceMillis(200);
    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(getRun().state()).isEqualTo(RunState.SUCCEEDED);
    assertThat(cluster.countEvents(AttemptEvent.Type.SUPERSEDED)).isOne();
    assertThat(cluster.countRevocations()).isZero();
    assertThat(cluster.renewLease(original.lease())).isFalse();
  }

  @Test
  void taskThatWaitsForMemoryIsCopiedOnceToAWorkerWithoutAWaiter() {
    cluster.workers.forEach(worker -> worker.isWaitingForMemory = true);
    cluster.advanceMillis(1_000);
    assertThat(cluster.listAssignments()).hasSize(10);

    cluster.workers.forEach(worker -> worker.isWaitingForMemory = worker.equals(victim));
    cluster.advanceMillis(1_000);

    assertThat(cluster.listAssignments()).hasSize(11);
    cluster.finishTask(
        listCopies().stream().filter(task -> !task.equals(original)).findAny().orElseThrow());
    assertThat(cluster.renewLease(original.lease())).isFalse();
    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void briefPauseCostsNoLeaseAndOriginalCanWin() {
    victim.isPaused = true;
    cluster.advanceMillis(1_900);
    victim.isPaused = false;
    Assignment copy = listCopies().getFirst();

    cluster.finishTask(original);

    assertThat(cluster.renewLease(copy.lease())).isFalse();
    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void workerThatIsOftenLateIsHedgedOnlyAfterALongerDelay() {
    victim.isPaused = true;
    cluster.advanceMillis(600);
    victim.isPaused = false;
    cluster.finishTask(original);
    cluster.advanceMillis(100);
    cluster.listAssignments().forEach(cluster::finishTask);
    cluster.submitBatch("alice", 1_000);
    original = victim.assignments.values().iterator().next();

    victim.isPaused = true;
    cluster.advanceMillis(400);
    assertThat(listCopies()).isEmpty();
    cluster.advanceMillis(400);
    assertThat(listCopies()).hasSize(1);
  }

  @Test
  void windowsThatBothCopiesCommitCountOnce() {
    victim.isPaused = true;
    cluster.advanceMillis(200);
    Assignment copy = listCopies().getFirst();
    var shard = cluster.getShard(runId.getGroupId());

    shard.commitWindows(original.lease(), 0, 40);
    shard.commitWindows(copy.lease(), 0, 40);
    shard.commitWindows(copy.lease(), 40, 100);

    assertThat(getRun().computedWindowCount()).isEqualTo(100);
  }

  @Test
  void windowsCountAlthoughRunEndsBeforeCopyHasComparedThem() {
    victim.isPaused = true;
    cluster.advanceMillis(200);
    Assignment copy = listCopies().getFirst();
    var shard = cluster.getShard(runId.getGroupId());

    shard.commitWindows(original.lease(), 0, 40);
    shard.commitWindows(copy.lease(), 0, 100);

    assertThat(getRun().computedWindowCount()).isEqualTo(100);
  }

  @Test
  void copyOnSecondPausedWorkerIsHedgedOnceMore() {
    for (int round = 0; round < 4; round++) {
      cluster.workers.stream()
          .filter(worker ->
              worker.assignments.values().stream()
                  .anyMatch(task -> task.windows().equals(original.windows())))
          .forEach(worker -> worker.isPaused = true);
      cluster.advanceMillis(300);
      assertThat(listCopies()).hasSize(round < 2 ? 1 : 0);
    }
  }

  @Test
  void killedWorkersTaskIsComputedOnlyOnceMore() {
    cluster.killWorker(victim);

    cluster.advanceMillis(1_000);
    assertThat(listCopies()).hasSize(1);
    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(getRun().state()).isEqualTo(RunState.SUCCEEDED);
  }

  @Test
  void lastTaskIsHedgedWhenItIsLate() {
    finishTasksExcept(List.of(victim));
    cluster.advanceMillis(200);
    assertThat(listCopies()).isEmpty();

    cluster.advanceMillis(5_000);

    assertThat(listCopies()).hasSize(1);
  }

  @Test
  void lateTasksAreHedgedOnlyWithinTheBudgetButAFailedWorkersAlways() {
    cluster.listAssignments().forEach(cluster::finishTask);
    long hedgedCount = 0;
    for (int round = 0; round < 100; round++) {
      cluster.submitBatch("alice", 1_000);
      finishTasksExcept(List.of(victim));
      cluster.advanceMillis(500);
      hedgedCount += cluster.listAssignments().size() - 1;
      finishTasksExcept(cluster.workers.stream().filter(other -> other != victim).toList());
      cluster.advanceMillis(100);
    }
    // Each copy takes 0.1 s, of an initial 4 s and 5% of 100 s.
    assertThat(hedgedCount).isBetween(85L, 90L);

    cluster.submitBatch("alice", 2_900);
    cluster.workers.subList(0, 3).forEach(worker -> worker.isPaused = true);
    cluster.advanceMillis(600);
    assertThat(cluster.listAssignments()).hasSize(10);
  }

  @Test
  void tasksThatAreLateOnSeveralWorkersAreNotHedged() {
    finishTasksExcept(List.of(victim, cluster.workers.get(cluster.workers.indexOf(victim) ^ 1)));

    cluster.advanceMillis(5_000);

    assertThat(cluster.listAssignments()).hasSize(2);
  }

  @Test
  void silenceOfMostWorkersHedgesNothing() {
    cluster.workers.subList(0, 8).forEach(worker -> worker.isPaused = true);

    cluster.advanceMillis(8_000);

    assertThat(cluster.listAssignments()).hasSize(2);
    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void workerThatFailsWithSchedulerIsHedged() {
    victim.isPaused = true;
    cluster.replaceScheduler();

    cluster.advanceMillis(800);

    assertThat(listCopies()).hasSize(1);
  }

  private void finishTasksExcept(List<SchedulerFixture.Worker> lateWorkers) {
    cluster.workers.stream()
        .filter(worker -> !lateWorkers.contains(worker))
        .flatMap(worker -> worker.assignments.values().stream())
        .toList()
        .forEach(cluster::finishTask);
  }

  private List<Assignment> listCopies() {
    return cluster.listAssignments().stream()
        .filter(task -> task.windows().equals(original.windows()) && !task.equals(original))
        .toList();
  }

  private RunStatus getRun() {
    return cluster.getShard(runId.getGroupId()).call(new GetRun(runId, 0));
  }
}
