package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.gate.WindowSet;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairnessTest {
  private final SchedulerFixture cluster = new SchedulerFixture();

  @Test
  void userWithLeastRecentUseGetsNextSlot() {
    cluster.addWorkers(1, 1);
    for (int index = 0; index < 5; index++) {
      cluster.submitBatch("busy-" + index, 100_000);
    }
    for (int index = 0; index < 10; index++) {
      cluster.advanceMillis(200);
      cluster.listAssignments().forEach(cluster::finishTask);
    }
    cluster.submitBatch("idle", 1_000_000);

    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(listTasks("idle")).hasSize(1);
  }

  @Test
  void lightUserGoesBeforeManyWhoHaveWaitedLongerButNotBeyondAnEqualShare() {
    cluster.addWorkers(1, 1);
    cluster.submitBatch("light", 10);
    cluster.advanceMillis(100);
    cluster.listAssignments().forEach(cluster::finishTask);
    for (int index = 0; index < 50; index++) {
      cluster.submitBatch("heavy-" + index, 35);
    }

    List<Boolean> wasNext = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      cluster.advanceMillis(600);
      cluster.submitBatch("light", 10);
      cluster.finishTask(cluster.listAssignments().getFirst());
      wasNext.add(!listTasks("light").isEmpty());
      listTasks("light").forEach(cluster::finishTask);
    }

    assertThat(wasNext).containsExactly(true, true, true, false);
  }

  @Test
  void duringABacklogOnlyLightUsersKeepTheirPriorityAndGetReservedSlots() {
    cluster.addWorkers(1, 4);
    for (int index = 0; index < 60; index++) {
      cluster.submitBatch("early-" + index, 200);
    }
    cluster.listAssignments().forEach(cluster::finishTask);
    cluster.advanceMillis(300);

    cluster.submitBatch("heavy", 210);
    cluster.submitBatch("light", 10);

    assertThat(listTasks("light")).singleElement().matches(task -> !task.isLong());
    while (listTasks("heavy").isEmpty()) {
      cluster.finishTask(cluster.listAssignments().getFirst());
    }
    assertThat(listTasks("heavy")).allMatch(Assignment::isMedium);
  }

  @Test
  void lightUserGoesFirstAlthoughManyHeavyOnesHaveHadNoTaskYet() {
    cluster.addWorkers(1, 4);
    for (int index = 0; index < 100; index++) {
      cluster.submitBatch("heavy-" + index, 100);
    }
    cluster.listAssignments().forEach(cluster::finishTask);

    for (int runIndex = 0; runIndex < 8; runIndex++) {
      cluster.advanceMillis(11_000);
      cluster.submitBatch("light", 30);

      assertThat(listTasks("light")).as("run %d", runIndex).hasSize(1);
      listTasks("light").forEach(cluster::finishTask);
    }
  }

  /** A worker of 4 slots has 32 shares of 5 ms. Each window takes a millisecond. */
  @ParameterizedTest
  @CsvSource({"2, 36", "12, 14"})
  void tasksGetSharesByTheirWorkOnceTheyAreMeasuredToBeTiny(int windowCount, int taskCount) {
    cluster.addWorkers(1, 4);

    for (int index = 0; index < 60; index++) {
      cluster.submitBatch("script", windowCount);
    }
    assertThat(listTasks("script")).hasSize(4);

    cluster.finishTask(listTasks("script").getFirst());
    cluster.advanceMillis(1_500);

    assertThat(listTasks("script")).hasSize(taskCount);
  }

  @Test
  void taskIsMeasuredIfItsGrantArrivesOnlyWithTheReplyToItsDispatch() {
    cluster.isWatchWaiting = false;

    tasksGetSharesByTheirWorkOnceTheyAreMeasuredToBeTiny(2, 36);
  }

  @Test
  void shortRunGetsEverySlotWhileLongRunsHoldTheirs() {
    cluster.addWorkers(2, 4);
    for (int index = 0; index < 20; index++) {
      cluster.submitBatch("user-" + index, 100_000);
    }

    cluster.submitBatch("light", 800);

    assertThat(listTasks("light")).hasSize(8).noneMatch(Assignment::isLong);
    assertThat(cluster.listAssignments()).filteredOn(Assignment::isLong).hasSize(8);
  }

  @Test
  void shortRunGetsItsShareWhileAnotherHoldsEverySlot() {
    cluster.addWorkers(2, 6);
    cluster.submitBatch("first", 2_400);

    cluster.submitBatch("second", 1_200);
    cluster.submitBatch("third", 1_200);

    assertThat(Stream.of("first", "second", "third").map(owner -> listTasks(owner).size()))
        .containsExactly(12, 6, 4);
  }

  @Test
  void queueOfShortRunsTakesOneReservedSlotOfEachWorker() {
    cluster.addWorkers(2, 6);
    for (int index = 0; index < 40; index++) {
      cluster.submitBatch("user-" + index, 5);
    }

    assertThat(cluster.listAssignments()).hasSize(2 * 7);
  }

  @Test
  void queuedWorkExcludesTheWindowsThatHaveTasks() {
    cluster.submitBatch("alice", 100_000);
    cluster.submitBatch("bob", 5);
    assertThat(cluster.scheduler.estimateQueuedMillis()).isEqualTo(100_005);

    cluster.addWorkers(1, 2);

    assertThat(cluster.scheduler.estimateQueuedMillis()).isEqualTo(99_000);
  }

  @Test
  void mediumRunGetsEverySlotWhileLongRunsHoldTheirs() {
    cluster.addWorkers(2, 4);
    cluster.submitBatch("heavy", 1_000_000);

    cluster.submitBatch("light", 5_000);

    assertThat(listTasks("heavy")).hasSize(8);
    assertThat(listTasks("light")).hasSize(8).allMatch(task -> task.workNanos() == 5e9);
  }

  @ParameterizedTest
  @CsvSource({"EVALUATION, true", "PLUGIN, true", "CORES, false", "PAUSE, false", "INPUTS, false"})
  void onlyCpuTimeMakesARunLong(Phase phase, boolean expectedIsLong) {
    cluster.addWorkers(1, 1);
    cluster.measureTask = _ -> new PhaseTimes(Map.of(phase, 4 * Times.SECOND));
    cluster.submitBatch("alice", 2_000);

    cluster.listAssignments().forEach(cluster::finishTask);

    assertThat(listTasks("alice")).extracting(Assignment::isLong).containsExactly(expectedIsLong);
  }

  @Test
  void smallRunStaysShortBesideItsOwnersLargeOnes() {
    cluster.addWorkers(1, 1);
    cluster.submitBatch("alice", 100_000);
    RunId smallRun = cluster.submitBatch("alice", 5);
    cluster.submitBatch("alice", 100_000);

    assertThat(listTasks("alice"))
        .filteredOn(task -> !task.isLong())
        .extracting(task -> task.run().runId())
        .containsExactly(smallRun);
  }

  @Test
  void runGetsASlotAlthoughASweepHasQueuedItsFlow() {
    cluster.addWorkers(1, 2);
    List<RunId> sweep =
        Stream.generate(() -> cluster.submitBatch("sweeper", 900)).limit(50).toList();

    cluster.submitEqualRun("single", sweep.getLast());
    cluster.advanceMillis(100);
    cluster.finishTask(
        listTasks("sweeper").stream().filter(task -> !task.isLong()).findFirst().orElseThrow());

    assertThat(listTasks("single")).isNotEmpty();
  }

  @Test
  void grantsOfEqualRunsDoNotOverlap() {
    cluster.addWorkers(1, 8);
    cluster.workers.getFirst().isDraining = true;
    RunId first = cluster.submitBatch("first", 800);
    cluster.workers.getFirst().isDraining = false;
    RunId second = cluster.submitEqualRun("second", first);
    cluster.pollWorkers();

    List<Grant> grants = cluster.scheduler.dispatchWork().getFirst().grants();

    assertThat(grants).extracting(Grant::runId).contains(first, second);
    assertThat(grants.stream().mapToLong(grant -> grant.windows().getWindowCount()).sum())
        .isEqualTo(
            WindowSet.of(grants.stream().map(Grant::windows).toList())
                .countWindows(WindowRange.ALL));
  }

  @Test
  void longRunGetsSlotsWhileShortRunsQueue() {
    cluster.addWorkers(2, 4);
    for (int index = 0; index < 20; index++) {
      cluster.submitBatch("user-" + index, 2_000);
    }

    cluster.submitBatch("heavy", 100_000);

    assertThat(listTasks("heavy")).hasSize(8);
  }

  @Test
  void longTasksLeaveMemoryToShortOnes() {
    cluster.addWorkers(1, 8);
    cluster.submitBatch("alice", 1);
    submitRun(RunMode.BATCH, new WindowRange(0, 100_000), 200);

    assertThat(listTasks("carol")).hasSize(3);
  }

  @Test
  void shortRunKeepsItsMemoryWhenStreamsTakeWhatLongTasksLeft() {
    cluster.addWorkers(1, 8);
    submitRun(RunMode.BATCH, new WindowRange(0, 100_000), 600);
    submitRun(RunMode.LIVE, WindowRange.startingAt(0), 350);

    RunId shortRun = submitRun(RunMode.BATCH, new WindowRange(0, 800), 100);

    assertThat(listTasks("carol"))
        .filteredOn(task -> task.run().runId().equals(shortRun))
        .hasSize(2);
  }

  @Test
  void longRetryThatWaitsForMemoryDoesNotHoldAWorkerAgainstShortRuns() {
    cluster.addWorkers(2, 8);
    submitRun(RunMode.BATCH, new WindowRange(0, 100_000), 600);
    cluster.killWorker(cluster.workers.getFirst());
    cluster.advanceMillis(500);

    cluster.submitBatch("alice", 5);

    assertThat(listTasks("alice")).hasSize(1);
  }

  @Test
  void surplusTasksReleaseTheirSlotsAtNextCommit() {
    cluster.addWorkers(2, 4);
    cluster.submitBatch("first", 1_000_000);
    List<Assignment> firstTasks = cluster.listAssignments();
    cluster.submitBatch("second", 1_000_000);
    cluster.advanceMillis(2_000);
    assertThat(listTasks("second")).isEmpty();

    for (Assignment task : firstTasks) {
      long start = task.windows().start();
      cluster.getShard(task.lease().groupId()).commitWindows(task.lease(), start, start + 1);
    }
    cluster.advanceMillis(100);

    assertThat(cluster.countEvents(AttemptEvent.Type.RELEASED)).isEqualTo(4);
    assertThat(listTasks("first")).hasSize(4);
    assertThat(listTasks("second")).hasSize(4);
  }

  @Test
  void waitingRunSaysWhatItWaitsFor() {
    RunId running = cluster.submitBatch("alice", 100_000);
    assertThat(findWaitReason(running)).contains("No worker");

    cluster.addWorkers(1, 1);
    RunId queued = cluster.submitBatch("bob", 100_000);
    submitRun(RunMode.LIVE, WindowRange.startingAt(0), 600);
    RunId large = submitRun(RunMode.BATCH, new WindowRange(0, 10), 600);

    assertThat(findWaitReason(running)).isNull();
    assertThat(findWaitReason(queued)).isEqualTo("It needs a slot, and other runs use 1 of 1");
    assertThat(findWaitReason(large)).contains("memory", "live streams");
  }

  private RunId submitRun(RunMode mode, WindowRange windows, long memoryBytes) {
    var cost = new CostEstimate(0, Times.MILLISECOND, memoryBytes);
    return cluster.submitRun("carol", mode, windows, "input", cost);
  }

  private String findWaitReason(RunId runId) {
    return cluster.scheduler.listWaitReasons(List.of(runId)).get(runId);
  }

  private List<Assignment> listTasks(String owner) {
    return cluster.listAssignments().stream()
        .filter(task -> task.run().owner().equals(owner))
        .toList();
  }

  @Test
  void shortRunsRegainTheirPriorityAlthoughTheirOwnerNeverPauses() {
    cluster.addWorkers(1, 2);
    cluster.submitBatch("alice", 10_000_000);
    for (int index = 0; index < 30; index++) {
      cluster.advanceMillis(200);
      cluster.submitBatch("alice", 5);
      cluster.listAssignments().forEach(cluster::finishTask);
    }

    RunId runId = cluster.submitBatch("alice", 5);

    assertThat(cluster.listAssignments())
        .filteredOn(task -> task.run().runId().equals(runId))
        .isNotEmpty()
        .noneMatch(Assignment::isLong);
  }

  @Test
  void shortRunKeepsItsPriorityAfterItLosesAWorker() {
    cluster.addWorkers(1, 4);
    cluster.submitBatch("alice", 800);
    assertThat(cluster.listAssignments()).hasSize(4).noneMatch(Assignment::isLong);

    cluster.advanceMillis(1_000);
    cluster.killWorker(cluster.workers.getFirst());
    cluster.addWorkers(1, 4);
    cluster.advanceMillis(500);

    assertThat(cluster.listAssignments()).hasSize(4).noneMatch(Assignment::isLong);
  }
}
