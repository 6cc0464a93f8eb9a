package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.RunMode;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

class StreamBalancerTest {
  private static final int STREAM_COUNT = 300;

  private final SchedulerFixture cluster = new SchedulerFixture();

  @Test
  void workerThatReturnsGetsStreamsBackOnce() {
    startStreams(3);
    SchedulerFixture.Worker worker = pauseAndResumeWorker();

    cluster.advanceMillis(9_000);
    assertThat(worker.assignments).isEmpty();
    cluster.advanceMillis(20_000);

    IntSummaryStatistics counts =
        cluster.workers.stream().mapToInt(each -> each.assignments.size()).summaryStatistics();
    assertThat(counts.getSum()).isEqualTo(STREAM_COUNT);
    assertThat(counts.getMax() - counts.getMin())
        .isLessThanOrEqualTo(StreamBalancer.MAX_COUNT_DIFFERENCE);
    assertThat(cluster.workers.stream().flatMap(each -> each.standbyRunIds.stream()))
        .hasSize(STREAM_COUNT)
        .doesNotHaveDuplicates();
    long revocationCount = cluster.countRevocations();
    cluster.advanceMillis(8_000);
    assertThat(cluster.countRevocations()).isEqualTo(revocationCount);
  }

  @Test
  void streamStaysUntilItsStandbyIsReady() {
    startStreams(3);
    SchedulerFixture.Worker worker = pauseAndResumeWorker();
    worker.reportsReadyStandbys = false;
    long revocationCount = cluster.countRevocations();

    cluster.advanceMillis(30_000);

    assertThat(cluster.countRevocations()).isEqualTo(revocationCount);
  }

  @Test
  void streamsThatArePackedOnFewOfManyWorkersStay() {
    startStreams(40);

    cluster.advanceMillis(30_000);

    assertThat(cluster.workers).anyMatch(worker -> worker.assignments.isEmpty());
    assertThat(cluster.countRevocations()).isZero();
  }

  private void startStreams(int workerCount) {
    cluster.addWorkers(workerCount, 1);
    for (int index = 0; index < STREAM_COUNT; index++) {
      cluster.submitRun(
          "alice", RunMode.LIVE, WindowRange.startingAt(0), "ticks", new CostEstimate(0, 1, 0));
    }
    cluster.advanceMillis(2_000);
  }

  private SchedulerFixture.Worker pauseAndResumeWorker() {
    SchedulerFixture.Worker worker = cluster.workers.getFirst();
    worker.isPaused = true;
    cluster.advanceMillis(15_000);
    worker.isPaused = false;
    return worker;
  }
}
