package io.fenceline.flow;

import static io.fenceline.flow.TestFlows.HEADER;
import static io.fenceline.flow.TestFlows.compileBody;
import static io.fenceline.flow.TestFlows.compileSource;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.flow.syntax.CompileException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompileErrorTest {
  private static final String CLOSE = "let c = last(trades.price)\n";

  @Test
  void reportsPositionSourceLineAndSuggestion() {
    assertThatThrownBy(() -> compileBody("output x = last(trades.prise)"))
        .hasMessage(
            """
            flow:5:24: Dataset 'trades' has no column 'prise'
              output x = last(trades.prise)
                                     ^
            Did you mean 'price'?\
            """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          output x = ts_meen(c, 3)                        | Did you mean 'ts_mean'?
          output x = last(price)                          | Did you mean 'trades.price'?
          output x = last(trade.price)                    | Did you mean 'trades'?
          input trads                                     | Did you mean 'trades'?
          ouput x = c                                     | Did you mean 'output'?
          x = c                                           | Write 'let' or 'output'
          output x = ts_mean(c, 3, mincount = 1)          | Did you mean 'min_count'?
          output x = lag(c, -1)                           | n = -1 is invalid for 'lag'
          output x = lag(c, 1.5)                          | Write an integer
          output x = lag(c, 5m)                           | Lookbacks count bars
          output x = lag(c, c)                            | n must be a constant
          output x = lag(c)                               | lacks the argument n
          output x = lag(c, 1, 2)                         | Too many positional arguments
          output x = lag(c, 1, n = 2)                     | given twice
          output x = lag(c, 1, scope = "session")         | scope needs a calendar
          output x = ts_sum(c, 3, min_count = 0)          | min_count = 0 is invalid
          output x = ts_ewma(c, 3, 0)                     | Write a number above 0
          output x = ts_quantile(c, 3, 50)                | from 0 to 1
          output x = ts_forecast(c, [c], 9, horizon = -1) | horizon = -1 is invalid
          output x = ts_forecast(c, c, 9)                 | Expected a list
          output x = cs_slope(c, [c], 2)                  | from 1 to 1
          output x = lag(lag(c, 600000), 600000)          | The lookback is 1200000 bars
          output x = trades.price                         | Wrap it in an aggregate
          output x = sum(trades.price - c)                | per record with a value per bar
          output x = sum(c)                               | cannot be used inside an aggregate
          output x = sum(trades.price - quotes.ask)       | Join one of them with asof
          output x = sum(asof(quotes.ask, 1m))            | reads no dataset
          output x = latest(trades.price, 5)              | Expected a duration
          output x = last(trades.venue)                   | found a string
          output x = last(trades.venue) == null           | is_null(x)
          output x = cs_rank(coalesce(c, 0))              | needs a key-bound argument
          output x = cs_rank(c, by = is_null(c))          | by must be key-bound
          output x = at_key(is_null(c), "SPY")            | must be key-bound
          output x = at_key(c, 700)                       | Expected a string
          output x = at_key(c, key_part(2))               | needs a key-bound output
          output x = c * first_release(key() == "A")      | depends on key() or key_part()
          output x = c * (key_part(1, separator = "") == "A") | separator is empty
          output x = c - parse_time("2024-02-30")         | is not a date or time
          output x = cs_sum(c, by = key() == "A")         | must be key-bound
          key = c                                         | takes no '='
          key c;key c                                     | already has a key
          output x = cs_slope(c, [c], 1, fixed_effects = c, intercept = 0) | gives each group an intercept
          output x = cs_optimize(c, [c, c], [1, 0], 1)    | must be 3 global values
          output x = cs_optimize(c, [c], [c], 1)          | must be 1 global values
          output x = cs_optimize(1, [c], [1], 1)          | alpha must be key-bound
          output x = cs_optimize(c, [c], [1], 1, previous = c) | no effect without a cost
          output x = cs_optimize(c, [c], [1], 1, budget = 1, neutral_groups = c) | constraints are infeasible
          output x = cs_slopes(c, [c])                    | found a list
          key "A";output x = c                            | must be key-bound
          key sign(c);output x = c                        | can differ between the keys
          key sign(c);output x = cs_rank(c, by = sign(c)) | can differ between the keys
          key sign(c);output x = lag(cs_sum(c, by = sign(c)), 1) | can differ between the keys
          key sign(c);output x = cs_sum(c, by = sign(c));filter c | The filter can differ
          key sign(c);output x = cs_sum(c)                | needs a statistic of its groups
          key key_part(1);output x = at_key(c, key_part(1)) | needs a statistic of its groups
          output x = panel_forecast(1, [c], 5)            | y of 'panel_forecast' must be key-bound
          output x = is_null(c)                           | needs a key-bound output
          output x = cs_mean(c); filter c > 1             | takes no filter
          output x = predict(trades, [c])                 | is not a model
          output x = 0 < c < 1                            | cannot be chained
          output x = if(c = 1, 2, 3)                      | positional argument follows a named one
          output x = c ^ 2                                | Write pow(x, y)
          output x = c +                                  | only while a bracket is open
          output x = abs(c                                | '(' is never closed
          output x = latest(trades.price, 99999999999d)   | The limit is 36600d
          output key = c                                  | already has a column 'key'
          let c = 1                                       | 'c' is already defined
          let f(x) = f(x); output x = f(c)                | Unknown operator 'f'
          let f(x) = x + later; let later = 1; output x = f(c) | Unknown name 'later'
          window 90s                                      | not a positive multiple
          window 1.5m                                     | Invalid number or duration
          calendar XNYS; window 2d                        | at most 1d
          calendar XLON                                   | calendar add
          plugin missing                                  | plugin add
          include "missing.flow"                          | is missing
          include "notes.txt"                             | ends in .flow
          let x = 1                                       | has no output
          """)
  void refusesInvalidFlow(String statements, String expected) {
    assertRefused(CLOSE + statements, expected);
  }

  @Test
  void refusesFlowsBeyondTheSizeLimits() {
    assertRefused("output x = " + "(".repeat(5_000) + "1" + ")".repeat(5_000), "levels deep");
    assertRefused("output x = 1" + " + 1".repeat(50_000), "levels deep");
    assertRefused(
        CLOSE
            + "let list = ["
            + "c,".repeat(64)
            + "];"
            + repeatLine(2_000, "let a%s = cs_slope(c, list, 1);"),
        "more than 100000 expressions");
    assertRefused("#".repeat(300_000), "exceed 262144 characters");
    assertRefused(
        "let a0 = trades.price;" + repeatLine(40, "let a%2$s = a%1$s + a%1$s;"),
        "record expression expands");
    assertRefused(
        "let f0(x) = x;" + repeatLine(40, "let f%2$s(x) = f%1$s(f%1$s(x));") + "output x = f40(1)",
        "more than 100000 expressions");
    assertRefused(
        "let a0 = last(trades.price);"
            + repeatLine(6_000, "let a%2$s = a%1$s + %1$s;")
            + "output x = a6000",
        "12001 distinct expressions");
  }

  @Test
  void errorInAFunctionNamesTheCallAndTheDefinition() {
    assertThatThrownBy(() -> compileBody(CLOSE + "let f(n) = lag(c, n);output x = f(1) + f(-1)"))
        .hasMessageStartingWith("flow:7:19: Error in the function 'f'")
        .hasMessageContaining("flow:6:19: n = -1");
  }

  @Test
  void checksOptionsAfterOverrides() {
    FlowSource source = FlowSource.of(HEADER + CLOSE + "param count = 1\noutput x = lag(c, count)");

    assertThatThrownBy(() -> compileSource(source, Map.of("count", -1.0)))
        .hasMessageContaining("n = -1");
    assertThatThrownBy(() -> compileSource(source, Map.of("count", Double.NaN)))
        .hasMessageContaining("finite");
    assertThatThrownBy(() -> compileSource(source, Map.of("cuont", 2.0)))
        .hasMessageContaining("Did you mean 'count'?");
  }

  @Test
  void namesTheIncludedFileThatClosesACycle() {
    var source =
        new FlowSource(
            "main.flow",
            "include \"a.flow\"",
            Map.of("a.flow", "include \"b.flow\"", "b.flow", "\ninclude \"a.flow\""));

    assertThatThrownBy(() -> compileSource(source, Map.of()))
        .hasMessageStartingWith("b.flow:2:9: 'a.flow' includes itself");
  }

  /** Formats {@code template} with each index and its successor. */
  private static String repeatLine(int count, String template) {
    return IntStream.range(0, count)
        .mapToObj(index -> template.formatted(index, index + 1))
        .collect(joining());
  }

  private static void assertRefused(String body, String expected) {
    assertThatThrownBy(() -> compileBody(body))
        .isInstanceOf(CompileException.class)
        .hasMessageContaining(expected);
  }
}
