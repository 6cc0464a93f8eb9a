package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Compares stage 1 with the reference evaluator in sampled windows, and with a replay, which folds
 * each cell by itself, bit for bit in all windows. {@code -Dfenceline.firstSeed} and {@code
 * -Dfenceline.seedCount} select a longer campaign.
 */
class RandomTicksTest {
  private static final int FIRST_SEED = Integer.getInteger("fenceline.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 150);
  private static final int SAMPLED_WINDOW_COUNT = 6;

  @Test
  void batchAgreesWithTheReferenceAndWithReplay() {
    int rowCount = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      var ticks = new RandomTicks(seed);
      String flow = ticks.generateFlow();
      try {
        rowCount += checkFlow(ticks, ticks.catalog.compileFlow(flow));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed=%d%n%s".formatted(seed, flow), e);
      }
    }
    assertThat(rowCount).isGreaterThan(SEED_COUNT);
  }

  /** Returns the number of rows that were compared with the reference. */
  private static int checkFlow(RandomTicks ticks, Plan plan) {
    SplittableRandom random = ticks.random;
    long fromTime = ticks.startTime + random.nextLong(ticks.duration / 2);
    WindowRange windows = Conformance.findWindows(plan, fromTime, fromTime + ticks.duration);
    List<WindowRows> actual = Driver.BATCH.computeRows(plan, ticks.catalog, windows, random);
    var reference = new ReferenceEvaluator(plan, ticks.catalog.datasets());
    int rowCount = 0;
    for (int index : random.ints(SAMPLED_WINDOW_COUNT, 0, actual.size()).distinct().toArray()) {
      WindowRows expected = reference.evaluateWindow(windows.start() + index);
      assertThat(expected.findDifference(actual.get(index))).isEmpty();
      rowCount += expected.rows().size();
    }
    assertThat(Driver.BATCH.computeHashes(plan, ticks.catalog, windows, random))
        .isEqualTo(Driver.REPLAY.computeHashes(plan, ticks.catalog, windows, random));
    return rowCount;
  }
}
