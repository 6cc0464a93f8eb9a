package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.rpc.gate.Assignment;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.rpc.gate.WorkerCapacity;
import io.fenceline.rpc.lease.Lease;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RevocationTest {
  private final SchedulerFixture cluster = new SchedulerFixture();
  private SchedulerFixture.Worker victim;

  @BeforeEach
  void occupyAllSlots() {
    cluster.addWorkers(10, 1);
    cluster.submitBatch("alice", 1_000_000);
    victim = cluster.workers.getFirst();
    cluster.advanceMillis(500);
  }

  @Test
  void closedConnectionMovesTaskToReservedSlot() {
    WindowRange windows = victim.assignments.values().iterator().next().windows();

    cluster.killWorker(victim);
    cluster.advanceMillis(200);

    assertThat(cluster.listRetries()).extracting(Assignment::windows).containsExactly(windows);
  }

  @Test
  void restartedWorkerNeverReceivesItsPredecessorsToken() {
    Set<Lease> oldLeases = Set.copyOf(victim.assignments.keySet());
    victim.assignments.clear();
    victim.incarnation++;

    cluster.replaceScheduler();
    cluster.advanceMillis(200);

    assertThat(cluster.listRetries()).hasSize(1);
    assertThat(cluster.listAssignments())
        .extracting(Assignment::lease)
        .doesNotContainAnyElementsOf(oldLeases);
  }

  @Test
  void regularlyReportingWorkerLosesTaskSoonAfterPause() {
    cluster.advanceMillis(30_000);

    pauseVictim(400);

    assertThat(cluster.listRetries()).hasSize(1);
  }

  @Test
  void workerWithRecentLateReportsKeepsTask() {
    for (int index = 0; index < 30; index++) {
      pauseVictim(600);
      cluster.advanceMillis(1_000);
    }

    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void recurringPausesCostOnlyOneLease() {
    cluster.advanceMillis(40_000);

    for (int index = 0; index < 5; index++) {
      pauseVictim(400);
      cluster.advanceMillis(100);
      cluster.listRetries().forEach(cluster::finishTask);
      cluster.advanceMillis(5_000);
    }

    assertThat(cluster.countRevocations()).isEqualTo(1);
  }

  @Test
  void workerThatIsWarmingUpMayPauseForLonger() {
    cluster.advanceMillis(10_000);

    pauseVictim(500);

    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void reportingWorkerGetsSecondsToReceiveAssignment() {
    cluster.advanceMillis(40_000);
    victim.isPolling = false;
    cluster.finishTask(victim.assignments.values().iterator().next());

    cluster.advanceMillis(2_500);
    assertThat(cluster.countRevocations()).isZero();
    cluster.advanceMillis(1_000);

    assertThat(cluster.listRetries()).hasSize(1);
  }

  @Test
  void workerThatFailsWithSchedulerLosesTaskSoonAfterOthersRegister() {
    victim.isPaused = true;
    cluster.replaceScheduler();

    cluster.advanceMillis(800);

    assertThat(cluster.listRetries()).hasSize(1);
  }

  @Test
  void newSchedulerWaitsWhileWorkersKeepRegistering() {
    List<SchedulerFixture.Worker> lateWorkers = cluster.workers.subList(0, 4);
    lateWorkers.forEach(worker -> worker.isPaused = true);
    cluster.replaceScheduler();

    for (SchedulerFixture.Worker worker : lateWorkers) {
      cluster.advanceMillis(500);
      worker.isPaused = false;
    }
    cluster.advanceMillis(2_000);

    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void pausedWorkerLosesTaskAfterReportTimeout() {
    victim.isPaused = true;

    cluster.advanceMillis(1_200);
    assertThat(cluster.listRetries()).isEmpty();

    cluster.advanceMillis(600);

    assertThat(cluster.listRetries()).hasSize(1);
  }

  @Test
  void stalledTaskIsRevokedAlthoughItsWorkerReports() {
    victim.workUnitsPerTick = 0;

    cluster.advanceMillis(11_000);

    assertThat(cluster.countRevocations()).isEqualTo(1);
  }

  @Test
  void stragglerIsRevokedOncePeersHaveFinished() {
    victim.workUnitsPerTick = 1;
    cluster.listAssignments().forEach(cluster::finishTask);

    cluster.advanceMillis(5_000);

    assertThat(cluster.countRevocations()).isEqualTo(1);
  }

  @Test
  void tasksThatAreSlowOnSeveralWorkersAreKept() {
    victim.workUnitsPerTick = 1;
    cluster.workers.getLast().workUnitsPerTick = 1;
    cluster.listAssignments().forEach(cluster::finishTask);

    cluster.advanceMillis(8_000);

    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void silenceOfMostWorkersRevokesNothing() {
    cluster.workers.subList(0, 8).forEach(worker -> worker.isPaused = true);

    cluster.advanceMillis(8_000);

    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void revocationsAreRateLimited() {
    cluster.workers.subList(0, 5).forEach(worker -> worker.isPaused = true);

    cluster.advanceMillis(2_000);
    assertThat(cluster.countRevocations()).isEqualTo(2);
    cluster.advanceMillis(3_500);

    assertThat(cluster.countRevocations()).isEqualTo(5);
  }

  @Test
  void oneSilentWorkerCountsOnceTowardRateLimit() {
    SchedulerFixture.Worker worker = cluster.addWorker(new WorkerCapacity(4, 0, Set.of(1), 0));
    worker.isPaused = true;
    assertThat(worker.assignments).hasSize(4);
    for (Assignment task : List.copyOf(worker.assignments.values())) {
      cluster.finishTask(task);
      cluster.advanceMillis(100);
    }

    cluster.advanceMillis(1_500);

    assertThat(cluster.countRevocations()).isEqualTo(4);
  }

  @Test
  void failoverOfSchedulerAndShardKeepsHealthyLeases() {
    List<Lease> leases = cluster.listAssignments().stream().map(Assignment::lease).toList();

    cluster.replaceScheduler();
    cluster.advanceMillis(1_000);
    cluster.shards.getFirst().group.restartReplica();
    cluster.advanceMillis(30_000);

    assertThat(cluster.listAssignments()).extracting(Assignment::lease).isEqualTo(leases);
  }

  private void pauseVictim(long millis) {
    victim.isPaused = true;
    cluster.advanceMillis(millis);
    victim.isPaused = false;
  }
}
