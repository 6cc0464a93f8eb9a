package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.SchedulerRequest.LiveMemory;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.WorkerCapacity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PlacementTest {
  private static final CostEstimate MILLISECOND_WINDOWS = new CostEstimate(0, Times.MILLISECOND, 0);

  private final SchedulerFixture cluster = new SchedulerFixture();

  @Test
  void tinyRunIsOneTask() {
    cluster.addWorkers(4, 3);

    cluster.submitBatch("alice", 8);

    assertThat(cluster.listAssignments())
        .extracting(Assignment::windows)
        .containsExactly(new WindowRange(0, 8));
  }

  @Test
  void shortTasksStartFewColdWorkersAtOnce() {
    cluster.addWorkers(40, 1);

    for (int index = 0; index < 30; index++) {
      cluster.submitBatch("alice", 1);
    }
    assertThat(cluster.listAssignments()).hasSize(16);

    cluster.submitBatch("bob", 100_000);
    assertThat(cluster.listAssignments()).hasSize(16 + 40);
  }

  @Test
  void newSchedulerLearnsWhichWorkersAreWarm() {
    cluster.addWorkers(1, 1);
    for (int index = 0; index < 30; index++) {
      cluster.submitBatch("alice", 1);
      cluster.listAssignments().forEach(cluster::finishTask);
    }
    cluster.replaceScheduler();
    cluster.addWorkers(40, 1);

    for (int index = 0; index < 30; index++) {
      cluster.submitBatch("alice", 1);
    }

    assertThat(cluster.listAssignments()).hasSize(1 + 16);
  }

  @Test
  void runSpreadsEvenlyOverIdleSlots() {
    cluster.addWorkers(4, 3);

    cluster.submitBatch("alice", 1_200);

    assertThat(cluster.listAssignments())
        .hasSize(12)
        .allMatch(task -> task.windows().getWindowCount() == 100);
  }

  @ParameterizedTest
  @CsvSource({"1600, 0, 32", "1600, 90, 8", "400, 90, 4", "1200, 800, 2", "24000, 1000, 6"})
  void taskCountWeighsLatencyAgainstRepeatedSetups(
      int workMillis, int setupMillis, int expectedCount) {
    cluster.addWorkers(4, 8);

    cluster.submitRun(
        "alice",
        RunMode.BATCH,
        new WindowRange(0, workMillis),
        "input",
        new CostEstimate(setupMillis * Times.MILLISECOND, Times.MILLISECOND, 0));

    assertThat(cluster.listAssignments()).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "1600, 0, 1, 4, 8",
    "1600, 90, 1, 1, 8",
    "400, 90, 1, 1, 4",
    "1600, 90, 40000, 4, 2",
    "1600, 90, 400000, 8, 1"
  })
  void taskHasAThreadAndASlotForEachSliceUnlessItsResultIsLarge(
      int workMillis, int setupMillis, long windowByteCount, int taskCount, int threadCount) {
    cluster.addWorkers(4, 8);

    cluster.submitRun(
        "alice",
        RunMode.BATCH,
        new WindowRange(0, workMillis),
        "input",
        new CostEstimate(
            setupMillis * Times.MILLISECOND,
            Times.MILLISECOND,
            0,
            false,
            0,
            0,
            windowByteCount,
            0,
            0));

    assertThat(cluster.listAssignments())
        .hasSize(taskCount)
        .allMatch(task -> task.threadCount() == threadCount);
    assertThat(cluster.scheduler.getLoad().busySlotCount()).isEqualTo(taskCount * threadCount);
  }

  @ParameterizedTest
  @CsvSource({"700, 100, 1, 8", "4000, 1000, 1, 7", "24000, 12000, 3, 3"})
  void stagesGetThreadsInsteadOfFurtherWarmUps(
      long workMillis, long rowMillis, int taskCount, int threadCount) {
    cluster.addWorkers(4, 8);
    long setupNanos = Math.min(workMillis, 2_000) * Times.MILLISECOND;
    long windowNanos = workMillis * Times.MILLISECOND / 1_000;
    long rowNanos = rowMillis * Times.MILLISECOND / 1_000;

    cluster.submitRun(
        "alice",
        RunMode.BATCH,
        new WindowRange(0, 1_000),
        "input",
        new CostEstimate(
            setupNanos,
            windowNanos,
            0,
            false,
            0,
            0,
            50_000,
            setupNanos * 4 / 5,
            windowNanos - rowNanos));

    assertThat(cluster.listAssignments())
        .hasSize(taskCount)
        .allMatch(task -> task.sliceCount() == 1 && task.threadCount() == threadCount);
  }

  @Test
  void restartedWorkerGetsOnlyCopiesUntilItIsWarm() {
    cluster.addWorkers(4, 1);
    cluster.workers.subList(0, 3).forEach(worker -> worker.warmUpCount = 30);
    SchedulerFixture.Worker coldWorker = cluster.workers.getLast();
    cluster.submitBatch("alice", 1_000_000);

    for (int index = 0; index < 30; index++) {
      cluster.advanceMillis(500);
      assertThat(coldWorker.assignments).isEmpty();
      cluster.finishTask(cluster.listAssignments().getFirst());
    }
    cluster.advanceMillis(100);

    assertThat(coldWorker.warmUpCount).isEqualTo(30);
    assertThat(coldWorker.assignments).hasSize(1);
  }

  @Test
  void shortTasksAvoidANewWorkerWhileOthersHaveSlots() {
    cluster.addWorkers(2, 4);
    cluster.workers.forEach(worker -> worker.warmUpCount = 30);
    cluster.advanceMillis(100);
    cluster.addWorkers(1, 4);
    SchedulerFixture.Worker newcomer = cluster.workers.getLast();

    cluster.submitBatch("alice", 320);
    assertThat(cluster.listAssignments()).hasSize(8);
    assertThat(newcomer.assignments).isEmpty();

    cluster.listAssignments().forEach(cluster::finishTask);
    cluster.advanceMillis(31_000);
    cluster.submitBatch("alice", 320);
    assertThat(newcomer.assignments).isNotEmpty();
  }

  @Test
  void earlierRunsCorrectEstimateOfNewRun() {
    cluster.addWorkers(4, 3);
    cluster.measureTask =
        task ->
            SchedulerFixture.createWork(task.windows().getWindowCount() * 10 * Times.MILLISECOND);
    for (int index = 0; index < 30; index++) {
      cluster.submitBatch("alice", 10);
      cluster.listAssignments().forEach(cluster::finishTask);
    }

    cluster.submitBatch("alice", 10);

    assertThat(cluster.listAssignments()).hasSize(5);
  }

  @ParameterizedTest
  @EnumSource(names = {"INPUTS", "CORES", "THROTTLE", "PAUSE"})
  void sweepRunsStayWholeAlthoughTheirTasksWait(Phase phase) {
    cluster.addWorkers(2, 2);
    cluster.measureTask =
        task ->
            SchedulerFixture.createWork(task.windows().getWindowCount() * Times.MILLISECOND)
                .addNanos(phase, 3 * Times.SECOND);
    for (int index = 0; index < 50; index++) {
      cluster.submitBatch("alice", 100);
    }

    for (int round = 0; round < 8; round++) {
      cluster.listAssignments().forEach(cluster::finishTask);
    }

    assertThat(cluster.listAssignments())
        .extracting(Assignment::windows)
        .containsOnly(new WindowRange(0, 100));
  }

  @Test
  void slowGrantsMakeTasksFewerAndLonger() {
    cluster.addWorkers(4, 3);
    cluster.grantLatency = Duration.ofMillis(100);
    for (int index = 0; index < 40; index++) {
      cluster.submitBatch("alice", 1);
      cluster.listAssignments().forEach(cluster::finishTask);
    }

    cluster.submitBatch("alice", 1_200);

    assertThat(cluster.listAssignments()).hasSize(3);
  }

  @Test
  void oneFastGrantEndsTheEffectOfSlowOnes() {
    cluster.addWorkers(4, 3);
    for (int index = 0; index <= 40; index++) {
      cluster.grantLatency = Duration.ofMillis(index < 40 ? 100 : 0);
      cluster.submitBatch("alice", 1);
      cluster.listAssignments().forEach(cluster::finishTask);
    }

    cluster.submitBatch("alice", 1_200);

    assertThat(cluster.listAssignments()).hasSize(12);
  }

  @Test
  void shardsTogetherNeverExceedSlots() {
    cluster.addWorkers(3, 2);

    for (int index = 0; index < 6; index++) {
      cluster.submitBatch("user-" + index, 100_000);
    }

    assertThat(cluster.workers).allMatch(worker -> worker.assignments.size() == 2);
  }

  @Test
  void ownersGetEqualSharesWhateverTheirRunCounts() {
    cluster.addWorkers(4, 3);
    for (int index = 0; index < 50; index++) {
      cluster.submitBatch("sweeper", 100_000);
    }
    cluster.submitBatch("bob", 1_000_000);
    cluster.advanceMillis(500);

    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(cluster.listAssignments())
        .filteredOn(task -> task.run().owner().equals("bob"))
        .hasSize(6);
    assertThat(cluster.listAssignments()).hasSize(12);
    assertThat(cluster.scheduler.getLoad().activeRunCountByOwner())
        .isEqualTo(Map.of("sweeper", 50, "bob", 1));
  }

  @Test
  void runDuringSweepStartsAtOnceOnEverySlot() {
    cluster.addWorkers(4, 3);
    cluster.submitBatch("carol", 5);
    Assignment earlier = cluster.listAssignments().getFirst();
    for (int index = 0; index < 50; index++) {
      cluster.submitBatch("sweeper", 100_000);
    }
    cluster.finishTask(earlier);

    cluster.submitBatch("bob", 600);

    assertThat(cluster.listAssignments())
        .filteredOn(task -> task.run().owner().equals("bob"))
        .hasSize(12)
        .allMatch(task -> task.windows().getWindowCount() == 50);
  }

  @Test
  void laterRunDoesNotQueueBehindItsOwnersSweep() {
    cluster.addWorkers(2, 2);
    for (int index = 0; index < 50; index++) {
      cluster.submitBatch("alice", 1_000);
    }
    cluster.advanceMillis(1_000);
    RunId laterRun = cluster.submitBatch("alice", 100_000);

    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(cluster.listAssignments())
        .filteredOn(task -> task.run().runId().equals(laterRun))
        .hasSize(2);
  }

  @Test
  void shortRunStartsAtOnceBesideOwnersLongRun() {
    cluster.addWorkers(1, 1);
    cluster.submitBatch("alice", 100_000);

    RunId shortRun = cluster.submitBatch("alice", 5);

    assertThat(cluster.listAssignments()).extracting(task -> task.run().runId()).contains(shortRun);
  }

  @Test
  void shorterRunOvertakesOwnersLongRun() {
    cluster.addWorkers(1, 1);
    cluster.submitBatch("alice", 100_000);
    RunId shortRun = cluster.submitBatch("alice", 30_000);
    cluster.advanceMillis(500);

    cluster.finishTask(cluster.listAssignments().getFirst());

    assertThat(cluster.listAssignments())
        .extracting(task -> task.run().runId())
        .containsExactly(shortRun);
  }

  @Test
  void tasksOfOneTimeRangeShareTwoWorkers() {
    cluster.addWorkers(8, 8);

    for (int index = 0; index < 4; index++) {
      cluster.submitRun(
          "user-" + index,
          RunMode.BATCH,
          new WindowRange(index, index + 5),
          "input",
          MILLISECOND_WINDOWS);
    }

    assertThat(
            cluster.workers.stream()
                .map(worker -> worker.assignments.size())
                .filter(count -> count > 0))
        .containsExactly(2, 2);
  }

  @Test
  void timeRangesSpreadOverAllWorkers() {
    cluster.addWorkers(8, 8);
    Set<NodeId> holders = new HashSet<>();

    for (int start = 0; start < 100_000; start += 1_000) {
      cluster.submitRun(
          "alice", RunMode.BATCH, new WindowRange(start, start + 5), "input", MILLISECOND_WINDOWS);
      cluster.listAssignments().forEach(task -> holders.add(task.lease().holder()));
      cluster.listAssignments().forEach(cluster::finishTask);
    }

    assertThat(holders).hasSize(8);
  }

  @Test
  void waitsForWorkerWithMemoryAndKernelVersion() {
    cluster.addWorkers(1, 3);
    cluster.addWorker(new WorkerCapacity(3, 10_000, Set.of(2)));
    submitWithMemory("alice", 100_000, 4_000);
    assertThat(cluster.listAssignments()).isEmpty();

    SchedulerFixture.Worker suitable =
        cluster.addWorker(new WorkerCapacity(3, 10_000, Set.of(1, 2)));

    assertThat(suitable.assignments).hasSize(2);
  }

  @Test
  void smallTasksDoNotStarveRunThatNeedsMostMemory() {
    cluster.addWorkers(2, 3);
    submitWithMemory("alice", 1_000_000, 300);
    RunId largeRun = submitWithMemory("bob", 5, 900);
    cluster.advanceMillis(11_000);

    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(cluster.listAssignments())
        .extracting(task -> task.run().runId())
        .hasSize(1 + 2)
        .contains(largeRun);
  }

  @Test
  void tasksAndStreamsEachHaveTheExclusivePartOfThePool() {
    cluster.addWorker(new WorkerCapacity(8, 1_000, Set.of(1), null, false, 200));
    var streamCost = new CostEstimate(0, Times.MILLISECOND, 500);
    cluster.submitRun("bob", RunMode.LIVE, new WindowRange(0, 1_000), "input", streamCost);

    submitWithMemory("alice", 5, 700);

    assertThat(cluster.listAssignments()).hasSize(2);
  }

  @Test
  void holdsAWorkerOnlyForAStreamThatFitsOnceItsTasksEnd() {
    cluster.addWorker(new WorkerCapacity(8, 1_000, Set.of(1), null, false, 200));
    var cost = new CostEstimate(0, Times.MILLISECOND, 450);
    List<RunId> streams = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      streams.add(cluster.submitRun("bob", RunMode.LIVE, new WindowRange(0, 1_000), "input", cost));
    }
    var smallCost = new CostEstimate(0, Times.MILLISECOND, 200);
    streams.add(
        cluster.submitRun("bob", RunMode.LIVE, new WindowRange(0, 1_000), "input", smallCost));

    RunId batch = submitWithMemory("alice", 1, 10);

    assertThat(cluster.listAssignments())
        .extracting(task -> task.run().runId())
        .containsExactlyInAnyOrder(streams.get(0), streams.get(1), batch);
    assertThat(cluster.scheduler.listWaitReasons(streams).values())
        .hasSize(2)
        .allMatch(reason -> reason.contains("live streams leave"));
  }

  @Test
  void placesStreamsByTheirReportedSizes() {
    cluster.addWorkers(2, 1);
    var cost = new CostEstimate(0, Times.MILLISECOND, 10);
    RunId early = cluster.submitRun("bob", RunMode.LIVE, new WindowRange(0, 1_000), "input", cost);
    SchedulerFixture.Worker holder = cluster.workers.getFirst();
    assertThat(holder.assignments).hasSize(1);
    holder.liveMemory = new LiveMemory(1_000, 0, 0, Map.of(early, 700L));
    cluster.advanceMillis(100);

    cluster.submitRun(
        "bob", RunMode.LIVE, new WindowRange(0, 1_000), "input", cost.withMemoryBytes(700));
    cluster.killWorker(holder);
    cluster.advanceMillis(3_000);

    assertThat(holder.assignments).hasSize(1);
    assertThat(cluster.listAssignments()).hasSize(1);
    assertThat(cluster.scheduler.listWaitReasons(List.of(early)).get(early))
        .contains("live streams leave");
  }

  @Test
  void theLiveFeedGivesItsCacheToStreamsAndLeavesTasksTheirPart() {
    SchedulerFixture.Worker worker =
        cluster.addWorker(new WorkerCapacity(8, 0, Set.of(1), null, false, 200));
    worker.liveMemory = new LiveMemory(1_000, 1_000, 500, Map.of());
    var cost = new CostEstimate(0, Times.MILLISECOND, 501);
    cluster.submitRun("bob", RunMode.LIVE, new WindowRange(0, 1_000), "input", cost);

    RunId batch = submitWithMemory("alice", 1, 200);
    RunId stream =
        cluster.submitRun(
            "bob", RunMode.LIVE, new WindowRange(0, 1_000), "input", cost.withMemoryBytes(500));

    assertThat(cluster.listAssignments())
        .extracting(task -> task.run().runId())
        .containsExactlyInAnyOrder(batch, stream);
    assertThat(cluster.scheduler.getLoad().maxWorkerMemoryBytes()).isEqualTo(1_000);
  }

  @Test
  void avoidsWorkerWhoseTaskWaitsForMemory() {
    cluster.addWorkers(2, 8);
    cluster.submitBatch("alice", 1);
    SchedulerFixture.Worker full =
        cluster.workers.stream()
            .filter(worker -> !worker.assignments.isEmpty())
            .findAny()
            .orElseThrow();
    full.isWaitingForMemory = true;
    cluster.advanceMillis(100);

    for (int index = 0; index < 4; index++) {
      cluster.submitBatch("user-" + index, 1);
    }

    assertThat(full.assignments).hasSize(1);
    assertThat(cluster.listAssignments()).hasSize(5);
  }

  private RunId submitWithMemory(String owner, long windowCount, long memoryBytes) {
    var cost = new CostEstimate(0, Times.MILLISECOND, memoryBytes);
    return cluster.submitRun(owner, RunMode.BATCH, new WindowRange(0, windowCount), "input", cost);
  }

  @Test
  void tasksThatStartedUnderAnotherSchedulerDoNotChangeTaskSize() {
    cluster.addWorkers(2, 1);
    cluster.submitBatch("alice", 1_000_000);
    cluster.advanceMillis(400);
    cluster.replaceScheduler();
    cluster.advanceMillis(100);

    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(cluster.listAssignments())
        .extracting(task -> task.windows().getWindowCount())
        .containsExactly(500L, 500L);
  }

  @Test
  void streamsTakeNoSlotAndArePackedByInput() {
    cluster.addWorkers(10, 1);
    cluster.submitBatch("alice", 1_000_000);

    for (int index = 0; index < 40; index++) {
      cluster.submitRun(
          "bob",
          RunMode.LIVE,
          WindowRange.startingAt(0),
          index < 30 ? "ticks" : "quotes",
          new CostEstimate(0, 3 * Times.MILLISECOND, 0));
    }

    List<Assignment> streams =
        cluster.listAssignments().stream().filter(task -> task.kind() == TaskKind.STREAM).toList();
    assertThat(streams).hasSize(40);
    assertThat(streams.stream().map(task -> task.lease().holder()).distinct()).hasSize(6);
  }
}
