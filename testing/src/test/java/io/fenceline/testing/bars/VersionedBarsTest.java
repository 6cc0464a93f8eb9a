package io.fenceline.testing.bars;

import static io.fenceline.testing.bars.AggregateScenario.findWindowAfter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.core.Times;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.bars.BarFollower.Cell;
import io.fenceline.testing.generator.DataGenerator;
import io.fenceline.testing.generator.Precision;
import io.fenceline.testing.generator.TestSegments;
import io.fenceline.testing.reference.ReferenceEvaluator;
import io.fenceline.testing.reference.WindowRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionedBarsTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 200);

  @Test
  void blocksAgreeWithTheReferenceAndDoNotDependOnSegmentBoundaries() {
    int cellCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var scenario = new AggregateScenario(seed, Precision.QUANTIZED);
      String flow = scenario.generateFlow();
      Plan plan = scenario.catalog.compileFlow(flow);
      long first = findWindowAfter(plan, scenario.random.nextInt(40));
      long last = findWindowAfter(plan, 70);
      var reference = new ReferenceEvaluator(plan, scenario.catalog.datasets());
      var bars = new BarFollower(plan, scenario.computeBlocks(plan, first, last));
      var repartitioned = new BarFollower(plan, scenario.computeBlocks(plan, first, last));

      for (long step = first; step <= last; step++) {
        String description = "seed %d, step %d%n%s".formatted(seed, step, flow);
        Map<Cell, Double> actual = bars.readStep(step);
        assertCloseTo(actual, listCells(reference.evaluateWindow(step), step), description);
        assertThat(repartitioned.readStep(step)).as(description).isEqualTo(actual);
        cellCount += actual.size();
      }
    }
    assertThat(cellCount).isGreaterThan(100 * SEED_COUNT);
  }

  @Test
  void replayEqualsBlocksFromAnyStart() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var scenario =
          seed % 5 == 0
              ? AggregateScenario.createDense(seed)
              : new AggregateScenario(seed, Precision.FULL);
      String flow = scenario.generateFlow();
      Plan plan = scenario.catalog.compileFlow(flow);
      long first = findWindowAfter(plan, scenario.random.nextInt(40));
      long last = findWindowAfter(plan, 70);
      TestSegments segments = scenario.partitionRandomly();
      LiveAggregator aggregator =
          scenario.createAggregator(
              segments, LiveAggregator.findStartTime(plan.getSchedule(), first));
      LiveBarSource source = aggregator.subscribe(plan, first, segments.getManifests());
      var actual = new BarFollower(plan, source);
      var expected = new BarFollower(plan, scenario.computeBlocks(plan, first, last));

      for (long step = first; step <= last; step++) {
        long asOfTime = plan.getSchedule().getAsOfTime(step);
        aggregator.advanceTo(
            asOfTime - scenario.random.nextLong(plan.getSchedule().getBarDuration() / 8));
        aggregator.advanceTo(asOfTime);
        source.acceptSteps();
        assertThat(actual.readStep(step))
            .as("seed %d, step %d%n%s", seed, step, flow)
            .isEqualTo(expected.readStep(step));
        source.releaseSteps(step);
      }
    }
  }

  @Test
  void streamsThatJoinAndLeaveASharedAggregatorEqualBlocks() {
    for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
      var scenario = new AggregateScenario(seed, Precision.FULL);
      TestSegments segments = scenario.partitionRandomly();
      LiveAggregator aggregator = scenario.createAggregator(segments, DataGenerator.START_TIME);
      List<CheckedStream> streams = new ArrayList<>();
      String flow = scenario.generateFlow();

      while (aggregator.getTime() < DataGenerator.START_TIME + Times.HOUR) {
        switch (scenario.random.nextInt(5)) {
          case 0 -> flow = scenario.generateFlow();
          case 1 -> flow += "output t%d = lag(x, 20)\n".formatted(aggregator.getTime());
          case 2 -> {
            if (!streams.isEmpty()) {
              aggregator.unsubscribe(
                  streams.remove(scenario.random.nextInt(streams.size())).source);
            }
          }
          default -> streams.add(new CheckedStream(scenario, flow, aggregator, segments));
        }
        aggregator.advanceTo(aggregator.getTime() + scenario.random.nextLong(1, 4 * Times.MINUTE));
        for (CheckedStream stream : streams) {
          stream.checkSteps(aggregator.getTime(), seed);
        }
      }
    }
  }

  private static Map<Cell, Double> listCells(WindowRows window, long step) {
    Map<Cell, Double> cells = new HashMap<>();
    for (Map.Entry<String, double[]> row : window.rows().entrySet()) {
      for (int age = 0; age < row.getValue().length; age++) {
        cells.put(new Cell(row.getKey(), step - age), row.getValue()[age]);
      }
    }
    cells.values().removeIf(value -> value.isNaN());
    return cells;
  }

  private static void assertCloseTo(
      Map<Cell, Double> actual, Map<Cell, Double> expected, String description) {
    assertThat(actual.keySet()).as(description).isEqualTo(expected.keySet());
    expected.forEach((cell, value) ->
        assertThat(actual.get(cell))
            .as(description)
            .isCloseTo(value, within(1e-9 * (1 + Math.abs(value)))));
  }

  /**
   * A subscription that starts up to 5 steps from the aggregator's time, and is compared with
   * blocks.
   */
  private static final class CheckedStream {
    private final String flow;
    private final Plan plan;
    private final LiveBarSource source;
    private final BarFollower actual;
    private final BarFollower expected;
    private long nextStep;

    CheckedStream(
        AggregateScenario scenario, String flow, LiveAggregator aggregator, TestSegments segments) {
      this.flow = flow;
      plan = scenario.catalog.compileFlow(flow);
      nextStep =
          Math.max(
              plan.getSchedule().getFirstBar(),
              LiveAggregator.findNextStep(plan.getSchedule(), aggregator.getTime())
                  + scenario.random.nextInt(-5, 2));
      source = aggregator.subscribe(plan, nextStep, segments.getManifests());
      actual = new BarFollower(plan, source);
      expected =
          new BarFollower(plan, scenario.computeBlocks(plan, nextStep, findWindowAfter(plan, 70)));
    }

    void checkSteps(long frontier, int seed) {
      source.acceptSteps();
      for (; nextStep <= plan.getSchedule().findLastSealedWindow(frontier); nextStep++) {
        assertThat(actual.readStep(nextStep))
            .as("seed %d, step %d%n%s", seed, nextStep, flow)
            .isEqualTo(expected.readStep(nextStep));
        source.releaseSteps(nextStep);
      }
    }
  }
}
