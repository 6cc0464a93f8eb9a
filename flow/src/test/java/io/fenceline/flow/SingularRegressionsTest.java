package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.SingularRegressions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SingularRegressionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cs_residual(y, [a, b, a])                         | regressor 3 is a linear function
          cs_residual(y, [a, 2 * a - b / 4 + 1, -b])        | regressor 3 is a linear function
          cs_residual(y, [a, cs_mean(b)])                   | regressor 2 is a linear function
          cs_residual(y, [b], by = b)                       | regressor 1 is a linear function
          cs_residual(y, [1, cs_mean(b)], intercept = 0)    | regressor 2 is a linear function
          ts_forecast(y, [a, 1 - a], 20)                    | regressor 2 is a linear function
          cs_residual(y, [v == "a", v == "b", v == "c"])    | fixed_effects
          cs_residual(y, [a, a], ridge = 1)                 |
          cs_residual(y, [1, a, a + 1e-3 * b], intercept = 0) |
          cs_residual(y, [a + 1e15, a * b], weight = a)     |
          cs_residual(y, [a, b], fixed_effects = v)         |
          ts_forecast(y, [a, cs_mean(b), bar_index()], 20)  |
          """)
  void notesOnlyProvableDependence(String expression, String expected) {
    Plan plan =
        TestFlows.compileBody(
            "let y = last(trades.price);let a = sum(trades.size);let b = last(quotes.ask);let v = last(trades.venue);output z = "
                + expression);

    List<String> notes = SingularRegressions.describeRegressions(plan);

    assertThat(notes).hasSize(expected == null ? 0 : 1).allMatch(note -> note.contains(expected));
  }
}
