package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.lease.Lease;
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

    assertThat(cluster.countRevocations()).isOne();
    assertThat(cluster.listAssignments()).extracting(Assignment::windows).containsOnlyOnce(windows);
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
  void pausedWorkerLosesLeaseOnlyAfterSeconds() {
    victim.isPaused = true;

    cluster.advanceMillis(2_000);
    assertThat(cluster.countRevocations()).isZero();
    cluster.advanceMillis(200);

    assertThat(cluster.countRevocations()).isOne();
  }

  @Test
  void taskKeepsItsLeaseThroughAPauseShorterThanItsWork() {
    cluster.advanceMillis(5_000);
    victim.isPaused = true;

    cluster.advanceMillis(5_000);
    assertThat(cluster.countRevocations()).isZero();
    cluster.advanceMillis(1_000);

    assertThat(cluster.countRevocations()).isOne();
  }

  @Test
  void stalledTaskIsRevokedAlthoughItsWorkerReports() {
    victim.workUnitsPerTick = 0;

    cluster.advanceMillis(11_000);

    assertThat(cluster.countRevocations()).isEqualTo(1);
  }

  @Test
  void waitForACoreIsNoStall() {
    victim.workUnitsPerTick = 0;

    for (int second = 0; second < 90; second++) {
      victim.runQueueNanos += 900 * Times.MILLISECOND;
      cluster.advanceMillis(1_000);
    }
    assertThat(cluster.countRevocations()).isZero();

    cluster.advanceMillis(2_000);
    assertThat(cluster.countRevocations()).isOne();
  }

  @Test
  void stallOfAllTasksRevokesFewAtFirst() {
    cluster.addWorkers(4, 10);
    cluster.workers.forEach(worker -> worker.workUnitsPerTick = 0);
    int taskCount = cluster.listAssignments().size();

    cluster.advanceMillis(25_000);
    assertThat(cluster.countRevocations()).isBetween(1L, taskCount / 3L);

    cluster.advanceMillis(6_000);
    assertThat(cluster.countRevocations()).isGreaterThan(taskCount / 3L);
  }

  @Test
  void assignmentThatReportingWorkerNeverReceivesMovesWhenItsLeaseExpires() {
    victim.isPolling = false;
    cluster.finishTask(victim.assignments.values().iterator().next());

    cluster.advanceMillis(2_500);
    assertThat(cluster.countRevocations()).isZero();
    cluster.advanceMillis(Lease.DURATION.toMillis() - 2_000);

    assertThat(cluster.listRetries()).hasSize(1);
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
}
