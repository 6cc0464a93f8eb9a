package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.conformance.Conformance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases with known answers that are easy to get wrong, each run with every driver. */
@ParameterizedClass
@EnumSource(Driver.class)
class EdgeCaseTest {
  private static final long MINUTE = Times.MINUTE;
  private static final long DAY = Times.DAY;
  private static final Schema SCHEMA = Schema.of(new Schema.Column("x", ColumnType.FLOAT64));

  private final Driver driver;
  private final List<RecordVersion> ticks = new ArrayList<>();
  private final List<RecordVersion> splits = new ArrayList<>();

  EdgeCaseTest(Driver driver) {
    this.driver = driver;
  }

  @Test
  void matchesTheConformanceCases() {
    TestCatalog catalog = Conformance.loadCatalog();
    for (String caseName : Conformance.CASES) {
      Plan plan = Conformance.compileCase(caseName, catalog);

      Conformance.assertMatchesCase(
          caseName,
          driver.computeRows(
              plan, catalog, Conformance.findWindows(plan), new SplittableRandom(1)));
    }
  }

  @Test
  void outlierLeavesNoErrorInLaterDeviationsWhereverTheRunStarts() {
    // The period of 4 bars puts the outlier at every offset of the engine's aligned blocks.
    for (int bar = 1; bar <= 24; bar++) {
      addTick("A", bar * MINUTE, new double[] {4, 1e12, 2, 3}[bar % 4]);
    }
    for (int from = 0; from < 24; from++) {
      List<Double> deviations =
          computeValues("bar 1m", "cs_max(ts_std(x, 3))", from * MINUTE, 24 * MINUTE);
      for (int bar = 24; bar > from; bar -= 4) {
        assertThat(deviations.get(bar - from - 1)).as("from=%s, bar=%s", from, bar).isEqualTo(1.0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ts_std(x, 7)", "ts_var(x, 30)", "ts_cov(x, bar_index(), 7)", "cs_std(x, by = x)"})
  void constantValuesHaveExactlyZeroDeviation(String expression) {
    for (int bar = 1; bar <= 90; bar++) {
      for (String key : List.of("A", "B", "C")) {
        addTick(key, bar * MINUTE, bar < 10 ? 1e9 * bar : 0.1);
      }
    }

    assertThat(computeValues("bar 1m", expression, 38 * MINUTE, 90 * MINUTE))
        .hasSize(3 * 52)
        .containsOnly(0.0);
  }

  @Test
  void splitAnnouncedTomorrowChangesNothingToday() {
    IntStream.rangeClosed(1, 4).forEach(day -> addTick("A", day * DAY, day < 3 ? 100 : 50));
    splits.add(RecordVersion.of("A", 3 * DAY - MINUTE, 3 * DAY + 1, Map.of("x", 2.0)));

    assertThat(
            computeValues(
                "bar 1d", "ts_max(x / adjustment_factor(splits.x), 4, min_count = 1)", 0, 4 * DAY))
        .containsExactly(100.0, 100.0, 100.0, 50.0);
  }

  @Test
  void delistedStockIsInTheRanksOfItsOwnTime() {
    IntStream.rangeClosed(1, 3).forEach(day -> addTick("A", day * DAY, 10));
    addTick("DELISTED", DAY, 20);
    addTick("LISTED_LATER", 3 * DAY, 30);

    assertThat(computeValues("bar 1d", "at_key(cs_rank(x), \"A\")", 0, 3 * DAY))
        .containsExactly(0.5, 1.0, 0.5);
  }

  @Test
  void ticksAroundABarEndEachFallInOneBar() {
    addTick("A", 59 * Times.SECOND, 1);
    addTick("A", MINUTE, 10);
    addTick("A", MINUTE + 1, 100);

    assertThat(computeValues("bar 1m", "sum(ticks.x)", -MINUTE, 3 * MINUTE))
        .containsExactly(11.0, 100.0);
  }

  /** With a tick every 30 minutes whose value is its UTC hour, each bar's close is its end. */
  @ParameterizedTest
  @CsvSource({
    "2024-03-08, 17.5 20.5 21.0 16.5 19.5 20.0",
    "2024-11-01, 16.5 19.5 20.0 17.5 20.5 21.0",
    "2024-11-27, 17.5 20.5 21.0 17.5 18.0"
  })
  void barsFollowDaylightSavingHolidaysAndEarlyCloses(String date, String expectedHours) {
    long from = Times.parse(date);
    for (int index = 0; index < 4 * 48; index++) {
      addTick("A", from + index * 30L * MINUTE, (index % 48) / 2.0);
    }

    List<Double> hours = computeValues("calendar XNYS\nbar 3h", "x", from, from + 4 * DAY);

    assertThat(hours).map(String::valueOf).containsExactly(expectedHours.split(" "));
  }

  private void addTick(String key, long time, double value) {
    ticks.add(RecordVersion.of(key, time, time, Map.of("x", value)));
  }

  /** Returns {@code expression}, in which x is the last tick, from every row of every window. */
  private List<Double> computeValues(String schedule, String expression, long from, long to) {
    var catalog =
        TestCatalog.of(
            new TestDataset("ticks", SCHEMA, ticks), new TestDataset("splits", SCHEMA, splits));
    Plan plan =
        catalog.compileFlow(
            "input ticks\ninput splits\n%s\nlet x = last(ticks.x)\noutput y = %s"
                .formatted(schedule, expression));
    return driver
        .computeRows(
            plan, catalog, Conformance.findWindows(plan, from, to), new SplittableRandom(from))
        .stream()
        .flatMap(window -> window.rows().values().stream())
        .map(row -> row[0])
        .toList();
  }
}
