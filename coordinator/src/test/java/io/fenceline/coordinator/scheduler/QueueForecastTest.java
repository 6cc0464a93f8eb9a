package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each window costs a millisecond, and the cluster has two cores. */
class QueueForecastTest {
  private final SchedulerFixture cluster = new SchedulerFixture();

  @BeforeEach
  void fillSlots() {
    cluster.addWorkers(1, 2);
    cluster.submitBatch("alice", 1_000_000);
  }

  @Test
  void queueTimeOmitsTheLargestBurstAndCountsTheSharesOfOtherUsers() {
    for (int index = 0; index < 3; index++) {
      cluster.advanceMillis(1_000);
      cluster.submitBatch("bob", 20_000);
    }
    cluster.submitBatch("carol", 10_000);
    cluster.advanceMillis(200);

    // While bob's two further runs get 40 s, alice gets as much and carol her 10 s.
    assertThat(cluster.scheduler.getLoad().queueSecondsByOwner()).isEqualTo(Map.of("bob", 45L));
  }

  @Test
  void queuedWorkIncludesTheColumnsThatTasksWaitFor() {
    cluster.advanceMillis(200);
    long earlierMillis = cluster.scheduler.estimateQueuedMillis();
    var cost = new CostEstimate(0, 1_000, 0, false, 0, Times.MILLISECOND, 0, 0, 0);

    cluster.submitRun("bob", RunMode.BATCH, new WindowRange(0, 20_000), "input", cost);
    cluster.advanceMillis(200);

    assertThat(cluster.scheduler.estimateQueuedMillis() - earlierMillis).isEqualTo(20_020);
  }

  @Test
  void waitingRunOfASweepStatesItsStart() {
    List<RunId> runIds =
        Stream.generate(() -> cluster.submitBatch("bob", 10_000)).limit(20).toList();
    cluster.advanceMillis(200);

    Map<RunId, String> reasons = cluster.scheduler.listWaitReasons(runIds);

    assertThat(reasons.get(runIds.get(3))).endsWith("It should start in about 30 s");
    assertThat(reasons.get(runIds.get(18))).endsWith("It should start in about 3 minutes");
  }
}
