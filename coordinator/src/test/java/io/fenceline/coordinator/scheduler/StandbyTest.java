package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.GateCommand.StopStream;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.WorkerCapacity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyTest {
  private final SchedulerFixture cluster = new SchedulerFixture();
  private RunId runId;
  private SchedulerFixture.Worker holder;
  private SchedulerFixture.Worker standby;

  @BeforeEach
  void startStream() {
    cluster.addWorkers(3, 1);
    runId =
        cluster.submitRun(
            "alice",
            RunMode.LIVE,
            WindowRange.startingAt(0),
            "ticks",
            new CostEstimate(0, 1, 500, true, 0, 0, 0, 0, 0));
    cluster.advanceMillis(2_000);
    holder = cluster.workers.get(0);
    standby = cluster.workers.get(1);
    assertThat(holder.assignments).hasSize(1);
    assertThat(listStandbyWorkers()).containsExactly(standby);
  }

  @Test
  void standbyTakesOverAndGetsItsOwnStandby() {
    cluster.killWorker(holder);
    cluster.advanceMillis(1_000);

    assertThat(standby.assignments).hasSize(1);
    assertThat(listStandbyWorkers()).containsExactly(cluster.workers.get(2));
  }

  @Test
  void movesAfterShortPausesDoNotFailAStream() {
    for (int count = 0; count < 15; count++) {
      SchedulerFixture.Worker current = findHolder();
      current.isPaused = true;
      cluster.advanceMillis(2_000);
      current.isPaused = false;
      cluster.advanceMillis(4_000);
    }

    assertThat(cluster.countRevocations()).isGreaterThan(10);
    assertThat(cluster.listAssignments()).hasSize(1);
  }

  @Test
  void silentHolderIsRevokedEarlyOnlyForReadyStandby() {
    holder.isPaused = true;
    standby.isPaused = true;
    cluster.advanceMillis(1_500);
    assertThat(cluster.countRevocations()).isZero();

    standby.isPaused = false;
    cluster.advanceMillis(200);

    assertThat(standby.assignments).hasSize(1);
  }

  @Test
  void regularlyReportingHolderLosesStreamSoonAfterPause() {
    cluster.advanceMillis(40_000);

    pauseHolder(400);

    assertThat(standby.assignments).hasSize(1);
  }

  @Test
  void streamWithoutReadyStandbyMovesBeforeItsLeaseExpires() {
    standby.isPaused = true;
    cluster.advanceMillis(500);
    holder.isPaused = true;

    cluster.advanceMillis(1_000);
    assertThat(cluster.countRevocations()).isZero();
    cluster.advanceMillis(1_500);

    assertThat(cluster.countRevocations()).isOne();
  }

  @Test
  void smallStreamWithoutReadyStandbyMovesEarlyToAWorkerWithItsInputs() {
    for (int index = 0; index < 6; index++) {
      cluster.submitRun(
          "alice",
          RunMode.LIVE,
          WindowRange.startingAt(0),
          "quotes",
          new CostEstimate(0, Times.SECOND, 1));
    }
    cluster.advanceMillis(40_000);
    SchedulerFixture.Worker other = cluster.workers.get(2);
    int streamCount = other.assignments.size();
    assertThat(streamCount).isPositive();
    cluster.workers.forEach(worker -> worker.reportsReadyStandbys = false);
    cluster.advanceMillis(5_000);

    other.isPaused = true;
    cluster.advanceMillis(600);

    assertThat(cluster.countRevocations()).isEqualTo(streamCount);
  }

  @Test
  void smallStreamThatIsCatchingUpMovesOnlyAfterALongerSilence() {
    cluster.shards.getFirst().call(new StopStream(runId, "alice"));
    cluster.workers.forEach(worker -> worker.isCatchingUp = true);
    cluster.submitRun(
        "alice", RunMode.LIVE, WindowRange.startingAt(0), "quotes", new CostEstimate(0, 1, 1));
    cluster.advanceMillis(40_000);

    findHolder().isPaused = true;
    cluster.advanceMillis(1_200);
    assertThat(cluster.countRevocations()).isZero();
    cluster.advanceMillis(600);

    assertThat(cluster.countRevocations()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void retryWaitsLongerForASilentWorkerOnlyUntilItHasCaughtUp(
      boolean isCatchingUp, int expectedCount) {
    cluster.workers.forEach(worker -> worker.isCatchingUp = isCatchingUp);
    cluster.killWorker(holder);
    cluster.workers.forEach(worker -> worker.reportsReadyStandbys = false);
    cluster.advanceMillis(5_000);

    standby.isPaused = true;
    cluster.advanceMillis(2_500);

    assertThat(cluster.countRevocations()).isEqualTo(expectedCount);
  }

  private SchedulerFixture.Worker findHolder() {
    return cluster.workers.stream()
        .filter(each -> !each.assignments.isEmpty())
        .findAny()
        .orElseThrow();
  }

  @Test
  void holderWithRecentPausesKeepsStream() {
    for (int index = 0; index < 30; index++) {
      pauseHolder(600);
      cluster.advanceMillis(5_000);
    }

    assertThat(cluster.countRevocations()).isZero();
  }

  @Test
  void newSchedulerWaitsWhileWorkersKeepRegistering() {
    SchedulerFixture.Worker other = cluster.workers.get(2);
    holder.isPaused = true;
    other.isPaused = true;
    cluster.replaceScheduler();

    cluster.advanceMillis(500);
    other.isPaused = false;
    cluster.advanceMillis(500);
    assertThat(cluster.countRevocations()).isZero();
    cluster.advanceMillis(400);

    assertThat(standby.assignments).hasSize(1);
  }

  @Test
  void drainingHolderHandsStreamToStandby() {
    holder.isDraining = true;

    cluster.advanceMillis(300);

    assertThat(standby.assignments).hasSize(1);
    assertThat(holder.assignments).isEmpty();
  }

  @Test
  void drainingHolderKeepsStreamUntilAnotherWorkerCanRunIt() {
    cluster.workers.forEach(worker -> worker.isDraining = true);
    cluster.advanceMillis(20_000);
    assertThat(holder.assignments).hasSize(1);

    cluster.workers.get(2).isDraining = false;
    cluster.advanceMillis(300);

    assertThat(cluster.workers.get(2).assignments).hasSize(1);
  }

  @Test
  void newSchedulerAdoptsRunningStandby() {
    standby.standbyRunIds.clear();
    cluster.workers.get(2).standbyRunIds.add(runId);

    cluster.replaceScheduler();
    cluster.advanceMillis(5_000);

    assertThat(listStandbyWorkers()).containsExactly(cluster.workers.get(2));
  }

  @Test
  void standbyStopsWithItsRun() {
    cluster.shards.getFirst().call(new StopStream(runId, "alice"));
    cluster.advanceMillis(500);

    assertThat(listStandbyWorkers()).isEmpty();
  }

  @Test
  void taskThatNeedsMemoryEvictsStandby() {
    submitBatch(900);

    assertThat(standby.assignments).hasSize(1);
    assertThat(listStandbyWorkers()).isEmpty();
  }

  @Test
  void taskThatFitsBesideStandbyKeepsIt() {
    submitBatch(400);

    assertThat(standby.assignments).hasSize(1);
    assertThat(listStandbyWorkers()).containsExactly(standby);
  }

  @Test
  void tasksThatWouldFitInTurnWaitInsteadOfEvictingStandby() {
    cluster.workers.forEach(worker -> worker.isDraining = true);
    var capacity = new WorkerCapacity(4, SchedulerFixture.WORKER_MEMORY_BYTES, Set.of(1));
    List<SchedulerFixture.Worker> workers =
        List.of(cluster.addWorker(capacity), cluster.addWorker(capacity));
    cluster.advanceMillis(15_000);

    submitBatch(400);

    assertThat(workers)
        .filteredOn(worker -> worker.standbyRunIds.contains(runId))
        .singleElement()
        .satisfies(worker -> assertThat(worker.assignments).hasSize(1));
  }

  @Test
  void everySmallStreamGetsStandbyWhateverTheLoad() {
    for (int index = 0; index < 6; index++) {
      cluster.submitRun(
          "alice",
          RunMode.LIVE,
          WindowRange.startingAt(0),
          "ticks",
          new CostEstimate(0, Times.SECOND, 1));
    }
    cluster.advanceMillis(2_000);

    assertThat(cluster.workers.stream().flatMap(worker -> worker.standbyRunIds.stream()))
        .hasSize(7)
        .doesNotHaveDuplicates();
  }

  @Test
  void computingStandbyNeedsSpareTimeInProportionToSlots() {
    var large =
        cluster.addWorker(new WorkerCapacity(16, SchedulerFixture.WORKER_MEMORY_BYTES, Set.of(1)));
    List<RunId> runIds = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      runIds.add(
          cluster.submitRun(
              "alice",
              RunMode.LIVE,
              WindowRange.startingAt(0),
              "ticks",
              new CostEstimate(0, Times.SECOND / 2, 1, true, 0, 0, 0, 0, 0)));
    }
    cluster.advanceMillis(2_000);

    assertThat(large.standbyRunIds).filteredOn(runIds::contains).hasSize(3);
    assertThat(holder.standbyRunIds).isEmpty();
  }

  @Test
  void workerWhoseMemoryShrinksLosesItsStandby() {
    standby.capacity = new WorkerCapacity(1, 550, Set.of(1));
    cluster.advanceMillis(1_000);

    assertThat(listStandbyWorkers()).containsExactly(cluster.workers.get(2));
  }

  private void pauseHolder(long millis) {
    holder.isPaused = true;
    cluster.advanceMillis(millis);
    holder.isPaused = false;
  }

  private void submitBatch(long memoryBytes) {
    var cost = new CostEstimate(0, Times.MILLISECOND, memoryBytes);
    cluster.submitRun("bob", RunMode.BATCH, new WindowRange(0, 10_000), "input", cost);
    cluster.advanceMillis(500);
  }

  private List<SchedulerFixture.Worker> listStandbyWorkers() {
    return cluster.workers.stream().filter(worker -> worker.standbyRunIds.contains(runId)).toList();
  }
}
