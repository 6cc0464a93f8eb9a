package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.WorkerCapacity;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostSlotsTest {
  private final SchedulerFixture cluster = new SchedulerFixture();
  private int maxWorkerCount = Integer.MAX_VALUE;

  @Test
  void eachHostUsesOnlyTheWorkersThatCoverItsCores() {
    addHost("small", 4, 4, 4);
    addHost("large", 12, 5, 4);

    cluster.submitBatch("alice", 1_000_000);

    assertThat(listTaskCounts()).containsExactly(4, 0, 0, 0, 4, 4, 4, 0, 0);
    assertThat(cluster.scheduler.getLoad().slotCount()).isEqualTo(16);
  }

  @Test
  void spareReplacesAKilledWorkerAndIsNotDisplacedByItsSuccessor() {
    addHost("host", 4, 4, 4);
    SchedulerFixture.Worker victim = cluster.workers.getFirst();

    cluster.killWorker(victim);
    cluster.advanceMillis(200);
    victim.isPaused = false;
    victim.incarnation++;
    cluster.advanceMillis(200);
    cluster.submitBatch("alice", 1_000_000);

    assertThat(listTaskCounts()).containsExactly(0, 4, 4, 0);
    assertThat(cluster.workers)
        .extracting(worker -> worker.isSpare)
        .containsExactly(true, false, false, true);
  }

  @Test
  void spareIsNeverToldThatItIsActive() {
    addHost("host", 4, 5, 4);

    assertThat(cluster.workers)
        .extracting(worker -> worker.wasActive)
        .containsExactly(true, true, false, false, false);
  }

  @Test
  void briefPauseActivatesNoSpare() {
    addHost("host", 4, 3, 4);
    cluster.submitBatch("alice", 1_000_000);

    cluster.workers.getFirst().isPaused = true;
    cluster.advanceMillis(1_500);
    assertThat(cluster.workers.getLast().wasActive).isFalse();

    cluster.advanceMillis(1_000);
    assertThat(cluster.workers.getLast().wasActive).isTrue();
  }

  @Test
  void sparesOfASilentHostGetNoTasks() {
    addHost("silent", 4, 4, 4);
    addHost("healthy", 4, 1, 4);
    cluster.submitBatch("alice", 1_000_000);

    cluster.workers.subList(0, 4).forEach(worker -> worker.isPaused = true);
    cluster.advanceMillis(2_500);

    assertThat(cluster.scheduler.getLoad().slotCount()).isEqualTo(4);
  }

  @Test
  void newSchedulerKeepsTheActiveWorkersThatRegisterLast() {
    addHost("host", 4, 4, 4);
    List<SchedulerFixture.Worker> active = cluster.workers.subList(0, 2);

    active.forEach(worker -> worker.isPaused = true);
    cluster.replaceScheduler();
    cluster.advanceMillis(1_000);
    active.forEach(worker -> worker.isPaused = false);
    cluster.advanceMillis(5_000);

    assertThat(cluster.workers)
        .extracting(worker -> worker.wasActive)
        .containsExactly(true, true, false, false);
  }

  @Test
  void streamsUseOnlyTheSparesThatFitTheHostOnceActiveWorkersAreFull() {
    maxWorkerCount = 3;
    addHost("host", 4, 5, 4);

    submitStreams(4);
    assertThat(listTaskCounts()).containsExactly(2, 2, 0, 0, 0);
    assertThat(cluster.workers.get(2).standbyRunIds).isEmpty();

    submitStreams(4);
    assertThat(listTaskCounts()).containsExactly(2, 2, 2, 0, 0);
  }

  @Test
  void survivorsTakeTheCoresOfFailedWorkersUpToTheirLimit() {
    addHost("host", 16, 4, 4);

    cluster.killWorker(cluster.workers.get(0));
    cluster.advanceMillis(100);
    assertThat(cluster.scheduler.getLoad().slotCount()).isEqualTo(15);

    cluster.killWorker(cluster.workers.get(1));
    cluster.killWorker(cluster.workers.get(2));
    cluster.advanceMillis(100);
    assertThat(cluster.scheduler.getLoad().slotCount()).isEqualTo(8);
  }

  @Test
  void warmWorkersKeepTheHostsCoresWhileANewOneCompiles() {
    addHost("host", 16, 2, 4);
    cluster.workers.forEach(worker -> worker.warmUpCount = 30);
    cluster.advanceMillis(100);
    addHost("host", 16, 1, 4);

    cluster.submitBatch("alice", 2_000);

    assertThat(listTaskCounts()).containsExactly(8, 8, 0);

    cluster.submitBatch("bob", 2_000);
    assertThat(listTaskCounts()).containsExactly(12, 12, 0);
  }

  @Test
  void longRunWaitsForWarmWorkersThatCoverTheHostButASweepDoesNot() {
    addHost("host", 16, 2, 4);
    cluster.workers.forEach(worker -> worker.warmUpCount = 30);
    cluster.advanceMillis(100);
    addHost("host", 16, 1, 4);

    cluster.submitBatch("alice", 100_000);
    assertThat(listTaskCounts()).containsExactly(8, 8, 0);

    for (int index = 0; index < 4; index++) {
      cluster.submitBatch("bob", 100_000);
    }
    assertThat(listTaskCounts()).containsExactly(8, 8, 4);
  }

  @Test
  void newWorkerOfASaturatedHostCompilesNothingUntilItsPeerFails() {
    addHost("host", 4, 1, 4);
    cluster.workers.getFirst().warmUpCount = 30;
    for (int index = 0; index < 60; index++) {
      cluster.submitBatch("user-" + index, 200);
    }
    cluster.advanceMillis(300);
    addHost("host", 4, 1, 4);
    SchedulerFixture.Worker newcomer = cluster.workers.getLast();

    cluster.submitBatch("long", 100_000);
    cluster.advanceMillis(40_000);
    cluster.finishTask(cluster.listAssignments().getFirst());
    assertThat(newcomer.assignments).isEmpty();
    assertThat(newcomer.warmUpCount).isZero();

    cluster.killWorker(cluster.workers.getFirst());
    cluster.advanceMillis(300);
    assertThat(newcomer.assignments).isNotEmpty();
  }

  @Test
  void spareGetsATaskThatFitsNoOtherWorker() {
    addHost("host", 4, 2, 4);
    cluster.addWorker(
        new WorkerCapacity(
            4, 9_000, Set.of(1), new WorkerCapacity.Host("host", 4, 4, 3), false, 0));
    cluster.advanceMillis(100);

    var cost = new CostEstimate(0, Times.MILLISECOND, 5_000);
    cluster.submitRun("alice", RunMode.BATCH, new WindowRange(0, 5), "input", cost);

    assertThat(listTaskCounts()).containsExactly(0, 0, 1);
  }

  @Test
  void tasksOfOneTimeRangeShareAllWorkersOfAtMostTwoHosts() {
    List.of("a", "b", "c", "d").forEach(name -> addHost(name, 32, 4, 8));

    for (int index = 0; index < 8; index++) {
      cluster.submitBatch("user-" + index, 5);
    }

    assertThat(listTaskCounts()).allMatch(count -> count <= 2);
    assertThat(
            cluster.workers.stream()
                .filter(worker -> !worker.assignments.isEmpty())
                .map(worker -> worker.capacity.host())
                .distinct())
        .hasSizeBetween(1, 2);
  }

  @Test
  void tasksAndStreamsAvoidASlowHost() {
    List.of("slow", "a", "b").forEach(name -> addHost(name, 4, 1, 4));

    for (int start = 0; start < 4_000; start += 1_000) {
      var cost = new CostEstimate(0, Times.MILLISECOND, 0);
      cluster.submitRun("alice", RunMode.BATCH, new WindowRange(start, start + 5), "input", cost);
    }
    submitStreams(2);

    assertThat(listTaskCounts().getFirst()).isZero();
    assertThat(cluster.listAssignments()).hasSize(6);
  }

  @Test
  void shortTaskGoesToTheHostOfItsRangeDespiteLongTasks() {
    List.of("a", "b", "c", "d", "e", "f").forEach(name -> addHost(name, 4, 1, 4));
    cluster.submitBatch("alice", 5);
    cluster.submitBatch("bob", 5);
    List<NodeId> preferredIds = listHolders();
    cluster.listAssignments().forEach(cluster::finishTask);
    var cost = new CostEstimate(0, 10 * Times.SECOND, 0);
    cluster.submitRun("carol", RunMode.BATCH, new WindowRange(0, 8), "input", cost);
    assertThat(listHolders()).filteredOn(preferredIds::contains).hasSize(4);

    cluster.submitBatch("alice", 5);

    assertThat(listHolders()).filteredOn(preferredIds::contains).hasSize(5);
  }

  @Test
  void sweepStartsOnFewHostsAndGetsMoreWhileItLasts() {
    IntStream.range(0, 12).forEach(index -> addHost("host-" + index, 4, 1, 4));
    var cost = new CostEstimate(0, 100 * Times.MILLISECOND, 0);

    for (int index = 0; index < 200; index++) {
      cluster.submitRun("alice", RunMode.BATCH, new WindowRange(0, 1), "input", cost);
    }
    assertThat(Set.copyOf(listHolders())).hasSize(4);

    cluster.advanceMillis(10_100);
    assertThat(Set.copyOf(listHolders())).hasSize(8);
  }

  @Test
  void burstOfVeryManyTinyRunsGetsMoreHostsAtOnce() {
    IntStream.range(0, 12).forEach(index -> addHost("host-" + index, 4, 1, 4));

    for (int index = 0; index < 500; index++) {
      cluster.submitBatch("alice", 1);
    }

    assertThat(Set.copyOf(listHolders())).hasSize(10);
  }

  private List<NodeId> listHolders() {
    return cluster.listAssignments().stream().map(task -> task.lease().holder()).toList();
  }

  private void submitStreams(int count) {
    var cost = new CostEstimate(0, 1, SchedulerFixture.WORKER_MEMORY_BYTES / 2);
    for (int index = 0; index < count; index++) {
      cluster.submitRun("alice", RunMode.LIVE, WindowRange.startingAt(0), "ticks", cost);
    }
    cluster.advanceMillis(4_000);
  }

  private void addHost(String name, int coreCount, int workerCount, int slotCount) {
    var host = new WorkerCapacity.Host(name, coreCount, 2 * slotCount, maxWorkerCount);
    for (int index = 0; index < workerCount; index++) {
      cluster.addWorker(
          new WorkerCapacity(
              slotCount,
              SchedulerFixture.WORKER_MEMORY_BYTES,
              Set.of(1),
              host,
              name.equals("slow"),
              0));
    }
    cluster.advanceMillis(100);
  }

  private List<Integer> listTaskCounts() {
    return cluster.workers.stream().map(worker -> worker.assignments.size()).toList();
  }
}
