package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.syntax.CompileException;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Over data with splits, an accepted flow gives the returns that it gives over adjusted data. */
class SplitPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.splitSeedCount", 500);
  private static final int BAR_COUNT = 16;
  private static final WindowRange WINDOWS = new WindowRange(2, BAR_COUNT + 1);

  @Test
  void acceptedUsesOfTheFactorGiveTheReturnsOfAdjustedData() {
    assertThat(countRightFlows(SplitSpellings::generateExplicitFlow))
        .isGreaterThan(SEED_COUNT / 10);
  }

  @Test
  void adjustedColumnsGiveTheReturnsOfAdjustedData() {
    assertThat(countRightFlows(SplitSpellings::generateDeclaredFlow)).isGreaterThan(SEED_COUNT / 3);
  }

  /** Returns the number of accepted flows, and fails if one of them is wrong. */
  private static int countRightFlows(Function<SplitSpellings, String> generator) {
    int acceptedCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      String text = generator.apply(new SplitSpellings(seed));
      TestCatalog recorded = generateCatalog(seed, false);
      Plan plan;
      try {
        plan = recorded.compileFlow(text);
      } catch (CompileException e) {
        assertThat(e.getMessage()).as(text).containsAnyOf("split", "key-bound");
        continue;
      }
      acceptedCount++;
      String description = "seed=%s\n%s\n".formatted(seed, text);
      List<WindowRows> expected = evaluateByReference(plan, generateCatalog(seed, true));
      assertRowsAgree(description, expected, evaluateByReference(plan, recorded));
      for (Driver driver : Driver.values()) {
        assertRowsAgree(
            description + driver,
            expected,
            driver.computeRows(plan, recorded, WINDOWS, new SplittableRandom(seed)));
      }
    }
    return acceptedCount;
  }

  private static List<WindowRows> evaluateByReference(Plan plan, TestCatalog catalog) {
    return new ReferenceEvaluator(plan, catalog.datasets()).evaluateWindows(WINDOWS);
  }

  private static void assertRowsAgree(
      String description, List<WindowRows> expected, List<WindowRows> actual) {
    assertThat(actual).as(description).hasSameSizeAs(expected);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(expected.get(index).findDifference(actual.get(index))).as(description).isEmpty();
    }
  }

  /** Both catalogs of a seed have the same prices, gaps and corrections in different shares. */
  private static TestCatalog generateCatalog(long seed, boolean isAdjusted) {
    var random = new SplittableRandom(seed);
    List<RecordVersion> prices = new ArrayList<>();
    List<RecordVersion> splits = new ArrayList<>();
    for (String key : List.of("A", "B")) {
      double factor = 1;
      for (int bar = BAR_COUNT; bar > 0; bar--) {
        long time = bar * Times.MINUTE;
        for (int version = random.nextInt(5) == 0 ? 1 : 0; version >= 0; version--) {
          Map<String, Object> values = new HashMap<>(Map.of("fx", random.nextDouble(0.9, 1.5)));
          if (random.nextInt(5) > 0) {
            values.put("close", random.nextDouble(90, 110) * factor);
            values.put("volume", random.nextDouble(1, 2) / factor);
          }
          prices.add(RecordVersion.of(key, time, time + version * 2L * Times.MINUTE, values));
        }
        double ratio = List.of(2.0, 3.0, 0.2).get(random.nextInt(3));
        if (random.nextInt(4) == 0 && !isAdjusted) {
          splits.add(RecordVersion.of(key, time - 30 * Times.SECOND, 0, Map.of("ratio", ratio)));
          factor *= ratio;
        }
      }
    }
    return TestCatalog.of(
        new TestDataset("p", createSchema("close", "volume", "fx"), prices),
        new TestDataset("splits", createSchema("ratio"), splits));
  }

  private static Schema createSchema(String... names) {
    return new Schema(
        Stream.of(names).map(name -> new Schema.Column(name, ColumnType.FLOAT64)).toList());
  }
}
