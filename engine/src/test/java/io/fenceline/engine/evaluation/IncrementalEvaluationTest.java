package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.fixture.SyntheticBars;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.OperatorCases;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the evaluator's caches with more keys and longer lookbacks than the oracle can handle. */
class IncrementalEvaluationTest {
  private static final int KEY_COUNT = 170;
  private static final int FIRST_BAR = 600;
  private static final int WINDOW_COUNT = 40;

  static Stream<String> listExpressions() {
    return OperatorCases.listCases()
        .filter(name -> !name.endsWith(".flow"))
        .flatMap(expression ->
            Stream.of(expression, "ts_sum(%s, 9, min_count = 1)".formatted(expression)));
  }

  @ParameterizedTest
  @MethodSource("listExpressions")
  void equalsEvaluationFromScratchWhileKeysAppear(String expression) {
    var random = new SplittableRandom(expression.hashCode());
    for (int windowBarCount : List.of(1, 5)) {
      Plan plan = OperatorCases.compileCase(expression, windowBarCount);
      var source = new SyntheticBars(plan, KEY_COUNT, random.nextDouble(0.02, 0.5), 0.002);
      source.setVisibleKeyCount(KEY_COUNT - 2 * WINDOW_COUNT, 0);
      var evaluator = new Evaluator(plan, source);
      for (int index = 0; index < WINDOW_COUNT; index++) {
        long window = (long) FIRST_BAR / windowBarCount + index;
        source.setVisibleKeyCount(
            source.getKeyCount() + random.nextInt(3),
            plan.getSchedule().getLastBarOfWindow(window));

        WindowResult actual = evaluator.evaluateWindow(window);

        if (index % 3 == 0) {
          assertThat(new Evaluator(plan, source).evaluateWindow(window).findDifference(actual))
              .isEmpty();
        }
      }
    }
  }
}
