package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.syntax.CompileException;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * States with known values. Key B has records in the bars 3 and 4, and A's bar 2 is revised at bar
 * 4.
 */
class StateValueTest {
  private static final TestCatalog CATALOG =
      TestCatalog.of(
          new TestDataset(
              "t",
              Schema.of(new Schema.Column("x", ColumnType.FLOAT64)),
              List.of(
                  createRecord("A", 1, 1, 100),
                  createRecord("A", 2, 2, 1),
                  createRecord("A", 3, 3, 2),
                  createRecord("B", 3, 3, 10),
                  createRecord("A", 2, 4, 50),
                  createRecord("B", 4, 4, 20))));

  private static final String HEADER =
      "input t\nbar 1m\nstart 1970-01-01T00:01:00Z\nlet x = last(t.x)\n";

  private static RecordVersion createRecord(String key, int bar, int knownBar, double value) {
    return RecordVersion.of(key, bar * Times.MINUTE, knownBar * Times.MINUTE, Map.of("x", value));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          state s = coalesce(prior(s), 0) + coalesce(x, 0);output y = s | A=1, A=3 B=10, A=3 B=30, A=3 B=30
          state s = coalesce(prior(s), 0) + 1 while x > 1;output y = s | , A=1 B=1, B=2,
          state s = coalesce(prior(s), 0) + 1 + is_null(ts_sum(x, 9));output y = s | A=2, A=4 B=2, A=6 B=4, A=8 B=6
          state s = coalesce(prior(s), 0) + coalesce(cs_sum(x), 0);output y = s | =1, =13, =33, =33
          state a = coalesce(cs_sum(prior(b)), 0);state b = x;output y = a | =0, =1, =12, =20
          state a = coalesce(prior(b), 7);state b = x;output y = a | , A=1, A=2 B=10, A=7 B=20
          state s = x;output y = ts_sum(s, 4, min_count = 1) | A=1, A=3 B=10, A=3 B=30, A=3 B=30
          state s = x;let change(v) = v - prior(v);output y = change(s) | , A=1, B=10,
          """)
  void hasTheExpectedRows(String body, String expected) {
    Plan plan = compileBody(body);

    List<WindowRows> windows =
        Driver.BATCH.computeRows(plan, CATALOG, new WindowRange(2, 6), new SplittableRandom(1));

    assertThat(String.join(", ", windows.stream().map(StateValueTest::formatRows).toList()).strip())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          output y = x | has a start, but no state
          state s = prior(x) | 'x' is not a state
          state total = prior(totl) | Did you mean 'total'
          state s = prior(s + 1) | takes the name of one state
          state s = s + 1 | Unknown name 's'
          state s = 1;state s = 2 | 's' is already defined
          state s = coalesce(prior(s), 0) + 1;output y = cs_rank(s) | needs a key-bound argument
          state s = greatest(prior(s), x / adjustment_factor(t.x)) | keeps an adjusted price
          state s = ts_mean(log(x / adjustment_factor(t.x)), 3) | keeps an adjusted price
          calendar XNYS;state s = x;output y = s | is outside the flow's calendar
          """)
  void refusesWithTheCause(String body, String message) {
    assertThatThrownBy(() -> compileBody(body))
        .isInstanceOf(CompileException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l / log(10)",
        "100 * l",
        "ts_sum(l, 5) / 5",
        "2 * l - 3 * lag(l, 1)",
        "exp(0.5 * (l + lag(l, 1)))",
        "greatest(coalesce(prior(s), 100 * l), 100 * l - 2 * ts_std(l, 5))",
        "0.9 * coalesce(prior(s), l) + 0.1 * l",
        "prior(s) + 0.1 * (l - prior(s))",
        "if(c > lag(c, 1), l / log(10), prior(s))",
        "log((c + max(t.x) / adjustment_factor(t.x)) / 2) / log(2)"
      })
  void refusesAScaledLogarithmOfAnAdjustedPrice(String expression) {
    assertThatThrownBy(() -> compileLogarithmState(expression))
        .isInstanceOf(CompileException.class)
        .hasMessageContaining("keeps an adjusted price");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5 * l - ts_sum(l, 5)",
        "ts_sum(l, 5) - lag(ts_sum(l, 5), 1)",
        "0.1 * l + lag(l, 1) * 0.2 - 3 * lag(l, 2) / 10 + 100 * diff(l, 1)",
        "100 * (l - lag(l, 1))",
        "100 * log(c / lag(c, 1))",
        "100 * l - 100 * ts_forecast(l, [lag(l, 1)], 9)",
        "100 * l - coalesce(100 * lag(l, 1), 100 * l)",
        "if(2 * l > 2 * lag(l, 1), 1, prior(s))",
        "0 * l"
      })
  void acceptsScaledLogarithmsThatCancel(String expression) {
    assertThat(compileLogarithmState(expression).hasStates()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts_count(l, 5, min_count = 1) * l - ts_sum(l, 5, min_count = 1)",
        "100 * log(x / lag(c, 1))",
        "100 * log(c / first(t.x))",
        "100 * (log(x) - lag(l, 1))",
        "100 * log(c * adjustment_factor(t.x))",
        "100 * log(c * (sum(t.x) / adjustment_factor(t.inverse)))",
        "if(x > 1, 2 * l, 0) - if(x > 1, 2 * lag(l, 1), 0)",
        "if(0, 100 * l, 1)",
        "tanh(c)",
        "floor(c) + cs_mean(c)"
      })
  void acceptsAnUnprovedCancellationOnlyIfItIsDeclared(String expression) {
    assertThatThrownBy(() -> compileLogarithmState(expression))
        .hasMessageContainingAll("not proved to cancel", "split_invariant(...)");
    assertThat(compileLogarithmState("split_invariant(%s)".formatted(expression)).hasStates())
        .isTrue();
  }

  private static Plan compileLogarithmState(String expression) {
    Schema schema =
        Schema.of(
            new Schema.Column("x", ColumnType.FLOAT64),
            new Schema.Column("inverse", ColumnType.FLOAT64));
    return TestCatalog.of(new TestDataset("t", schema, List.of()))
        .compileFlow(
            HEADER
                + "let c = x / adjustment_factor(t.x)\nlet l = log(c)\nstate s = %s\noutput y = s"
                    .formatted(expression));
  }

  @Test
  void idCoversTheStartAndTheRecurrenceButNoName() {
    String body =
        "let c = x / adjustment_factor(t.x)\nstate a = prior(b) + diff(log(c), 1)\nstate b = c / lag(c, 1)\noutput y = a";
    ContentHash id = compileBody(body).getFlowId();

    assertThat(
            compileBody(body.replace("prior(b)", "prior(z)").replace("state b", "state z"))
                .getFlowId())
        .isEqualTo(id);
    assertThat(compileBody(body.replace("lag(c, 1)", "lag(c, 2)")).getFlowId()).isNotEqualTo(id);
    assertThat(CATALOG.compileFlow(HEADER.replace("00:01:00", "00:02:00") + body).getFlowId())
        .isNotEqualTo(id);
    assertThatThrownBy(() -> CATALOG.compileFlow(HEADER.replace("start", "#") + body))
        .hasMessageContaining("needs a 'start' statement");
  }

  private static Plan compileBody(String body) {
    return CATALOG.compileFlow(HEADER + body.replace(';', '\n'));
  }

  private static String formatRows(WindowRows window) {
    return String.join(
        " ",
        window.rows().entrySet().stream()
            .map(row -> row.getKey() + "=" + (int) row.getValue()[0])
            .toList());
  }
}
