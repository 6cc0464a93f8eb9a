package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.conformance.Conformance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs one flow with every driver on times, sizes and values that generated datasets lack. */
class DataShapeTest {
  private static final Schema SCHEMA = Schema.of(new Schema.Column("x", ColumnType.FLOAT64));

  private final SplittableRandom random = new SplittableRandom(1);
  private List<String> keys = List.of("A", "B", "C");
  private long startTime;
  private int barCount = 20;
  private int recordCount = 1_200;
  private DoubleSupplier values = () -> random.nextInt(100_000) / 100.0;
  private LongSupplier knownDelays = () -> 0;

  @Test
  void timesBeforeAndAcrossTheEpoch() {
    for (long time : List.of(Times.parse("1700-01-01"), -10 * Times.SECOND)) {
      startTime = time;
      assertAgreementWithReference();
    }
  }

  @Test
  void recordsKnownBeforeTheirEventTime() {
    knownDelays = () -> -random.nextLong(30 * Times.SECOND);
    assertAgreementWithReference();
  }

  @Test
  void overAThousandRecordsInEachBar() {
    keys = List.of("A");
    recordCount = 30_000;
    // The reference's record joins are quadratic.
    assertEqualHashes(generateCatalog());
  }

  @Test
  void revisionsOlderThanTheShortestBlockHorizon() {
    barCount = 1_400;
    assertAgreementWithReference();
  }

  @Test
  void hundredsOfLongAndNonAsciiKeys() {
    List<String> prefixes = List.of("", "\0", "é", "Ａ", "𠮷", "x".repeat(300));
    keys =
        IntStream.range(0, 400)
            .mapToObj(index -> prefixes.get(index % prefixes.size()) + index)
            .toList();
    assertAgreementWithReference();
  }

  @Test
  void integersWithALargeCommonDivisor() {
    values = () -> 1 + random.nextInt(300) * 9_999_999_967.0;
    assertAgreementWithReference();
  }

  @Test
  void sumsThatCancelOrOverflow() {
    double[] extremes = {1e40, -1e40, Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE};
    keys = List.of("A");
    recordCount = 8_000;
    values =
        () ->
            random.nextInt(200) == 0
                ? extremes[random.nextInt(extremes.length)]
                : random.nextGaussian();
    // The reference's sums are not exact, so it is no oracle here.
    assertEqualHashes(generateCatalog());
  }

  private void assertAgreementWithReference() {
    TestCatalog catalog = generateCatalog();
    Plan plan = compileFlow(catalog);
    Conformance.assertWindowsAgree(
        new ReferenceEvaluator(plan, catalog.datasets()).evaluateWindows(findWindows(plan)),
        Driver.BATCH.computeRows(plan, catalog, findWindows(plan), random));
    assertEqualHashes(catalog);
  }

  private void assertEqualHashes(TestCatalog catalog) {
    Plan plan = compileFlow(catalog);
    List<ContentHash> expected =
        Driver.BATCH.computeHashes(plan, catalog, findWindows(plan), random);
    for (Driver driver : Driver.values()) {
      assertThat(driver.computeHashes(plan, catalog, findWindows(plan), random))
          .as("driver=%s", driver)
          .isEqualTo(expected);
    }
  }

  private Plan compileFlow(TestCatalog catalog) {
    return catalog.compileFlow(
        """
        input ticks
        bar 1s
        window %ds
        param n = %d
        output total = ts_sum(sum(ticks.x), n, min_count = 1)
        output oldest = lag(mean(ticks.x), n)
        output range = ts_median(max(ticks.x) - min(ticks.x), n, min_count = 1)
        output change = lag(last(ticks.x) - first(ticks.x), 2)
        output rank = lag(cs_rank(latest(ticks.x, 1m)), n)
        # These two share a scan, and the second needs more earlier records than the first.
        output joined = lag(max(previous(2 * ticks.x, 1m)), n)
        output sparse = lag(latest(ticks.x, 1m, where = ticks.x > 990), n)
        output released = lag(first_release(count(ticks.x)), 3)
        """
            .formatted(barCount / 20, barCount / 2));
  }

  private WindowRange findWindows(Plan plan) {
    return Conformance.findWindows(plan, startTime, startTime + barCount * Times.SECOND);
  }

  /** A third of the versions has a later one, and a quarter of those are deletions. */
  private TestCatalog generateCatalog() {
    long duration = barCount * Times.SECOND;
    List<RecordVersion> versions = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      String key = keys.get(random.nextInt(keys.size()));
      long eventTime = startTime + random.nextLong(duration);
      long knownTime = eventTime + knownDelays.getAsLong();
      boolean isDeleted = false;
      do {
        versions.add(
            new RecordVersion(
                key, eventTime, 0, knownTime, isDeleted, Map.of("x", values.getAsDouble())));
        knownTime += random.nextLong(duration / 2);
        isDeleted = random.nextInt(4) == 0;
      } while (random.nextInt(3) == 0);
    }
    return TestCatalog.of(new TestDataset("ticks", SCHEMA, versions));
  }
}
