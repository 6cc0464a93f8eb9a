package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.fixture.SyntheticBars;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.OperatorCases;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedSlopesTest {
  /** Calls with equal argument lists must not share a fit unless their options are equal too. */
  private static final List<String> ARGUMENTS =
      List.of(
          "[y, y * y]",
          "[y, y * y], ridge = 1",
          "[y, y * y], intercept = 0",
          "[y, y * y], by = sector",
          "[y, y * y], weight = sector",
          "[y, y * y, sector]");

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void sharedFitsEqualSeparateOnesUnderRevisions(int windowBarCount) {
    List<WindowResult> shared =
        evaluateWindows(_ -> "if(bar_index() > 0, x, null)", windowBarCount);
    List<WindowResult> separate =
        evaluateWindows("if(bar_index() > %d, x, null)"::formatted, windowBarCount);

    assertThat(shared.getLast().getRowCount()).isPositive();
    for (int index = 0; index < shared.size(); index++) {
      assertThat(separate.get(index).findDifference(shared.get(index))).isEmpty();
    }
  }

  /** {@code regressands} gives the regressand of each output, by its index. */
  private static List<WindowResult> evaluateWindows(
      IntFunction<String> regressands, int windowBarCount) {
    var text = new StringBuilder("x + y + sector");
    for (int index = 0; index < 2 * ARGUMENTS.size(); index++) {
      text.append(
          "\noutput s%d = ts_sum(cs_slope(%s, %s, i = %d), %d, min_count = 1)"
              .formatted(
                  index,
                  regressands.apply(index),
                  ARGUMENTS.get(index / 2),
                  index % 2 + 1,
                  2 + index));
    }
    Plan plan = OperatorCases.compileCase(text.toString(), windowBarCount);
    var evaluator = new Evaluator(plan, new SyntheticBars(plan, 170, 0.1, 0.002));
    List<WindowResult> results = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      results.add(evaluator.evaluateWindow(600L / windowBarCount + index));
    }
    return results;
  }
}
