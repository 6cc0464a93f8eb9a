package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.fixture.LocalBlocks;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.Precision;
import io.fenceline.reference.generator.TestSegments;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Checks one flow against the reference evaluator, in every mode, and with random cuts. */
final class FlowAgreement {
  private FlowAgreement() {}

  /** Returns the windows over the range of {@link DataGenerator}. */
  static List<WindowRows> assertAgreement(
      String text, TestCatalog catalog, SplittableRandom random) {
    Plan plan = catalog.compileFlow(text);
    WindowRange windows =
        Conformance.findWindows(plan, DataGenerator.START_TIME, DataGenerator.END_TIME);
    List<WindowRows> expected =
        new ReferenceEvaluator(plan, catalog.datasets()).evaluateWindows(windows);
    Conformance.assertWindowsAgree(
        expected, Driver.BATCH.computeRows(plan, catalog, windows, random));
    List<ContentHash> hashes = Driver.BATCH.computeHashes(plan, catalog, windows, random);
    for (Driver driver : Driver.values()) {
      int skippedCount =
          plan.hasStates() || random.nextBoolean() ? 0 : random.nextInt(hashes.size());
      assertThat(
              driver.computeHashes(
                  plan,
                  catalog,
                  new WindowRange(windows.start() + skippedCount, windows.end()),
                  random))
          .as("driver=%s", driver)
          .isEqualTo(hashes.subList(skippedCount, hashes.size()));
    }
    new ColumnSharingTest()
        .assertRunIsUnchanged(
            text,
            plan,
            TestSegments.partitionRandomly(catalog, random).selectViews(plan),
            new LocalBlocks(random::nextBoolean),
            random,
            random.nextInt(3) == 0);
    return expected;
  }

  /** Checks the flow over random data of {@code keys}, in which some window must have a value. */
  static void assertAgreementOnRandomData(String text, List<String> keys) {
    assertAgreementOnRandomData(text, keys, Map.of());
  }

  static void assertAgreementOnRandomData(
      String text, List<String> keys, Map<String, byte[]> plugins) {
    long valueCount = 0;
    for (long seed = 0; seed < Long.getLong("fenceline.seedCount", 3); seed++) {
      var random = new SplittableRandom(seed + text.hashCode());
      TestCatalog data = new DataGenerator(random, Precision.QUANTIZED).generateCatalog(keys);
      var catalog = new TestCatalog(data.datasets(), data.calendars(), plugins);
      String header =
          "input trades\ninput quotes\ninput listing\ninput splits\nbar 1m\nwindow %dm\n"
              .formatted(1 + 2 * seed % 3);
      valueCount +=
          assertAgreement(header + text.replace(';', '\n'), catalog, random).stream()
              .flatMap(window -> window.rows().values().stream())
              .filter(row -> !Double.isNaN(row[0]))
              .count();
    }
    assertThat(valueCount).isPositive();
  }
}
