package io.fenceline.engine.bars;

import static io.fenceline.engine.bars.AggregateScenario.findWindowAfter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.engine.bars.BarFollower.Cell;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.engine.fixture.RandomRecordings;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.generator.Precision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
      var recordings = new RandomRecordings(scenario.partitionRandomly(), scenario.random);
      var privateAggregator =
          new PrivateAggregator(
              plan, first, recordings.drawContext(KeyPartition.ALL), recordings.drawRecordings());
      LiveAggregator aggregator = privateAggregator.getAggregator();
      LiveBarSource source = privateAggregator.getSource();
      var actual = new BarFollower(plan, source);
      var expected = new BarFollower(plan, scenario.computeBlocks(plan, first, last));

      for (long step = first; step <= last; step++) {
        long asOfTime = plan.getSchedule().getAsOfTime(step);
        aggregator.advanceTo(
            asOfTime - scenario.random.nextLong(plan.getSchedule().getBarDuration() / 8));
        aggregator.advanceTo(asOfTime);
        aggregator.trimMemory();
        assertThat(actual.readStep(step))
            .as("seed %d, step %d%n%s", seed, step, flow)
            .isEqualTo(expected.readStep(step));
        source.releaseSteps(step);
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

  @Test
  void aggregatesOfOneScanEqualEachAggregateAlone() {
    int mixedScanCount = 0;
    for (int seed = 0; seed < SEED_COUNT / 4; seed++) {
      var scenario =
          seed % 5 == 0
              ? AggregateScenario.createDense(seed)
              : new AggregateScenario(seed, Precision.FULL);
      String header = scenario.generateHeader();
      List<String> outputs = scenario.generateOutputs(5);
      String flow = header + String.join("", outputs);
      Plan plan = scenario.catalog.compileFlow(flow);
      long first = findWindowAfter(plan, scenario.random.nextInt(40));
      long last = findWindowAfter(plan, 70);
      var recordings = new RandomRecordings(scenario.partitionRandomly(), scenario.random);
      var live =
          new PrivateAggregator(
              plan, first, recordings.drawContext(KeyPartition.ALL), recordings.drawRecordings());
      BarSource blocks = scenario.computeBlocks(plan, first, last);
      List<List<BarFollower>> followers = new ArrayList<>();
      for (String output : outputs) {
        Plan alone = scenario.catalog.compileFlow(header + output);
        int index = plan.getAggregates().indexOf(alone.getAggregates().getFirst());
        followers.add(
            List.of(
                new BarFollower(alone, scenario.computeBlocks(alone, first, last)),
                new BarFollower(live.getSource(), index, alone.getLookbackBars()),
                new BarFollower(blocks, index, alone.getLookbackBars())));
      }
      for (long step = first; step <= last; step++) {
        long asOfTime = plan.getSchedule().getAsOfTime(step);
        live.getAggregator()
            .advanceTo(asOfTime - scenario.random.nextLong(plan.getSchedule().getBarDuration()));
        live.getAggregator().advanceTo(asOfTime);
        live.getAggregator().trimMemory();
        for (List<BarFollower> each : followers) {
          Map<Cell, Double> expected = each.getFirst().readStep(step);
          assertThat(List.of(each.get(1).readStep(step), each.get(2).readStep(step)))
              .as("seed %d, step %d%n%s", seed, step, flow)
              .containsOnly(expected);
        }
        live.getSource().releaseSteps(step);
      }
      mixedScanCount += hasScanOfSeveralInputs(plan) ? 1 : 0;
    }
    assertThat(mixedScanCount).isGreaterThan(SEED_COUNT / 16);
  }

  private static boolean hasScanOfSeveralInputs(Plan plan) {
    Map<Series, Demand> demands = new LinkedHashMap<>();
    List<Demand> planDemands = Demand.listDemands(plan);
    for (int index = 0; index < planDemands.size(); index++) {
      demands.put(Series.of(plan, index, false), planDemands.get(index));
    }
    return Series.groupByScan(demands).stream()
        .anyMatch(
            scan -> scan.stream().map(each -> each.aggregate().input()).distinct().count() > 1);
  }

  private static void assertCloseTo(
      Map<Cell, Double> actual, Map<Cell, Double> expected, String description) {
    assertThat(actual.keySet()).as(description).isEqualTo(expected.keySet());
    expected.forEach((cell, value) ->
        assertThat(actual.get(cell))
            .as(description)
            .isCloseTo(value, within(1e-9 * (1 + Math.abs(value)))));
  }
}
