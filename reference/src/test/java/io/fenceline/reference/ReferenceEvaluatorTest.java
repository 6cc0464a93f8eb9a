package io.fenceline.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ReferenceEvaluatorTest {
  private static final TestCatalog CATALOG = Conformance.loadCatalog();

  @ParameterizedTest
  @FieldSource("io.fenceline.reference.conformance.Conformance#CASES")
  void matchesConformanceCase(String caseName) {
    Plan plan = Conformance.compileCase(caseName, CATALOG);

    Conformance.assertMatchesCase(
        caseName,
        new ReferenceEvaluator(plan, CATALOG.datasets())
            .evaluateWindows(Conformance.findWindows(plan)));
  }

  /** A property test over results that are mostly null would check little. */
  @Test
  void generatedFlowsProduceMostlyNonNullValues() {
    var isPresent = new DoubleSummaryStatistics();
    for (long seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      TestCatalog catalog =
          new DataGenerator(random, Precision.QUANTIZED).generateCatalog(DataGenerator.KEYS);
      Plan plan = catalog.compileFlow(FlowGenerator.generateFlow(random, Precision.QUANTIZED));
      long window = plan.getSchedule().findWindowAtOrBefore(DataGenerator.START_TIME + Times.HOUR);
      new ReferenceEvaluator(plan, catalog.datasets())
          .evaluateWindow(window).rows().values().stream()
              .flatMapToDouble(Arrays::stream)
              .forEach(value -> isPresent.accept(Double.isNaN(value) ? 0 : 1));
    }

    assertThat(isPresent.getCount()).isGreaterThan(4_000);
    assertThat(isPresent.getAverage()).isGreaterThan(0.5);
  }
}
