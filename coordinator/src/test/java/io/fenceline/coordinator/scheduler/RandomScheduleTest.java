package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.GateCommand.CancelRun;
import io.fenceline.protocol.gate.GateQuery.GetRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks that the incremental indexes lose no run and no slot in any order of events. */
class RandomScheduleTest {
  private static final int WORKER_COUNT = 6;
  private static final int SLOT_COUNT = 2;

  private final SchedulerFixture cluster = new SchedulerFixture();
  private final List<RunId> uncancelledRunIds = new ArrayList<>();
  private SplittableRandom random;
  private long windowByteCount;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tasksWithSeveralThreadsFreeEverySlot(long seed) {
    windowByteCount = 1;
    everyRunSucceedsAndEverySlotIsFreed(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyRunSucceedsAndEverySlotIsFreed(long seed) {
    random = new SplittableRandom(seed);
    cluster.addWorkers(WORKER_COUNT, SLOT_COUNT);
    for (int step = 0; step < 200; step++) {
      applyRandomEvent(step);
    }
    cluster.workers.forEach(worker -> worker.isPaused = false);
    for (int step = 0; step < 120; step++) {
      cluster.advanceMillis(100);
      finishTasks(1);
    }

    assertThat(uncancelledRunIds)
        .map(runId -> cluster.getShard(runId.getGroupId()).call(new GetRun(runId, 0)).state())
        .containsOnly(RunState.SUCCEEDED);
    assertThat(cluster.scheduler.getLoad().activeRunCountByOwner()).isEmpty();
    cluster.workers.forEach(worker -> worker.warmUpCount = 30);
    cluster.submitBatch("alice", 1_000_000);
    assertThat(cluster.listAssignments()).hasSize(WORKER_COUNT * SLOT_COUNT);
  }

  private void applyRandomEvent(int step) {
    SchedulerFixture.Worker worker = cluster.workers.get(random.nextInt(WORKER_COUNT));
    switch (random.nextInt(24)) {
      case 0, 1, 2 -> submitRuns(1);
      case 3, 4 -> submitRuns(3);
      case 5 -> cancelRun();
      case 6 -> worker.isPaused = true;
      case 7 -> {
        cluster.killWorker(worker);
        worker.assignments.clear();
        worker.incarnation++;
      }
      case 8, 9, 10, 11, 12 -> worker.isPaused = false;
      case 13 -> cluster.shards.get(random.nextInt(cluster.shards.size())).group.restartReplica();
      case 14 -> {
        // A late failover would discard the state under test.
        if (step < 50) {
          cluster.replaceScheduler();
        }
      }
      case 15, 16, 17, 18 -> finishTasks(0.5);
      default -> cluster.advanceMillis(200);
    }
  }

  private void submitRuns(int runCount) {
    String owner = "user-" + random.nextInt(3);
    var windows = new WindowRange(0, random.nextInt(1, 1_000));
    for (int index = 0; index < runCount; index++) {
      uncancelledRunIds.add(cluster.submitRun(owner, RunMode.BATCH, windows, "input", drawCost()));
    }
  }

  private CostEstimate drawCost() {
    return new CostEstimate(
        0,
        Times.MILLISECOND,
        random.nextLong(SchedulerFixture.WORKER_MEMORY_BYTES),
        false,
        0,
        0,
        windowByteCount,
        0,
        0);
  }

  private void cancelRun() {
    if (uncancelledRunIds.size() > 1) {
      RunId runId = uncancelledRunIds.removeLast();
      cluster.getShard(runId.getGroupId()).call(new CancelRun(runId));
    }
  }

  private void finishTasks(double probability) {
    for (Assignment task : cluster.listAssignments()) {
      if (random.nextDouble() < probability && cluster.renewLease(task.lease())) {
        cluster.finishTask(task);
      }
    }
  }
}
