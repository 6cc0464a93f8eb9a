package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.flow.syntax.CompileException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestatedLagsTest {
  private static final String HEADER =
      TestFlows.HEADER
          + """
          input ranker
          let open = first(trades.price)
          let size = last(trades.size)
          let close = last(trades.price)
          let ret = close / lag(first_release(close), 1) - 1
          let ask = latest(quotes.ask, 9d)
          let w = cs_demean(ask) / cs_sum(abs(cs_demean(ask)))
          let top = cs_top(ask, 5)
          let score = predict(ranker, [first_release(ask)])
          let masked = if(top, close, null)
          """;

  private static CompiledFlow compileBody(String body) {
    String text = HEADER + (body.contains("scope") ? "calendar TEST;" : "") + body;
    return TestFlows.compileSource(FlowSource.of(text.replace(';', '\n')), Map.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output x = cs_sum(lag(w, 1) * ret)",
        "output x = ret * lag(w, 2)",
        "output x = cs_sum(ret / lag(cs_rank(ask), 1))",
        "output x = cs_sum(ret / (1 / lag(w, 1)))",
        "output x = lag(w, 1) * diff(close, 1)",
        "output x = lag(w, 5) * ts_sum(ret, 5)",
        "output x = lag(w, 2) * lag(ret, 1)",
        "output x = lag(w, 1) * first_release(ret)",
        "output x = first_release(lag(w, 1)) * ret",
        "output x = first_release(lag(w, 1) * ret)",
        "output x = restated(lag(w, 1)) * ret",
        "output x = lag(ts_mean(w, 5), 1) * ret",
        "output x = ts_mean(lag(w, 1), 5) * ret",
        "output x = coalesce(-lag(w, 1), 0) / 2 * ret",
        "output x = lag(w, 1) / lag(close, 1) * close",
        "output x = lag(w, 1) / cs_sum(abs(w)) * ret",
        "output x = if(is_null(w), null, lag(w, 1)) * ret",
        "output x = lag(if(top, first_release(w), null), 1) * ret",
        "output x = lag(first_release(w) + w, 1) * ret",
        "output x = lag(cs_rank(diff(restated(ask), 4)), 1) * ret",
        "output x = lag(panel_forecast(ret, [close], 9), 1) * ret",
        "output x = cs_corr(cs_rank(lag(w, 1)), cs_rank(ret))",
        "output x = ts_corr(ret, lag(w, 1), 9)",
        "output x = ts_cov(lag(w, 1), ret, 9)",
        "output x = ts_beta(ret, lag(cs_mean(ret), 1), 9)",
        "output x = cs_slope(ret, [close, lag(w, 1)], 2)",
        "output x = cs_residual(ret, [close], weight = lag(w, 1))",
        "output x = panel_coefficient(ret, [lag(w, 1)], 9, 1, horizon = 0)",
        "output x = ts_forecast(ret, [lag(w, 1)], 9)",
        "output x = cs_mean(if(lag(top, 1), ret, null))",
        "output x = cs_mean(ret, by = lag(floor(5 * cs_rank(ask)), 1))",
        "output x = cs_median(ret, by = lag(top, 1))",
        "output x = cs_quantile(ret, 0.5, by = lag(top, 1))",
        "output x = cs_min(ret, by = lag(top, 1))",
        "output x = cs_max(ret, by = lag(top, 1))",
        "output x = cs_std(ret, by = lag(top, 1))",
        "output x = cs_count(if(ret > 0, 1, null), by = lag(top, 1))",
        "output x = cs_corr(close, ret, by = lag(top, 1))",
        "output x = cs_slope(ret, [close], 1, by = lag(top, 1))",
        "output x = cs_residual(close, cs_slopes(ret, [close], by = lag(top, 1)))",
        "output x = cs_intercept(ret, [close], fixed_effects = lag(top, 1))",
        "let hold(a) = lag(a, 1); output x = hold(w) * ret",
        "for n in [0, 1]; output x{n} = lag(w, n) * ret; end",
        "output x = close; filter lag(w, 1) * ret > 0",
        "start 2024-01-01; state s = cs_sum(lag(w, 1) * ret); output x = prior(s)",
        "start 2024-01-01; state s = lag(w, 1); output x = s * ret",
        "output x = size; filter lag(top, 1)",
        "output x = pow(size, lag(top, 1))",
        "output x = if(size, lag(top, 1) and size > 0, null)",
        "output x = least(size, lag(w, 1))",
        "start 2024-01-01; state s = size while lag(top, 1); output x = s",
        "output x = lag(score, 1) * size",
        "output x = ts_mean(cs_corr(lag(score, 1), ret), 9)",
        "output x = lag(w, 1, scope = \"time_of_day\") * lag(ret, 1)",
        "output x = lag(w, 14) * lag(ret, 1, scope = \"time_of_day\")",
        "output x = (lag(w, 1) + lag(top, 5)) * lag(ret, 1)",
        "output x = lag(w, 1) / close",
        "output x = lag(w, 1) / (1 + ret)",
        "output x = lag(w, 5) / abs(1 + ts_sum(ret, 5))",
        "output x = cs_sum(lag(w, 1) / cs_mean(1 + ret))",
        "output x = cs_sum(if(close > open, lag(w, 1), 0))",
        "output x = cs_sum(if(close == max(trades.price), lag(w, 1), 0))",
        "output x = cs_sum(if(ts_rank(close, 2) > 0.5, lag(w, 1), 0))",
        "output x = cs_mean(lag(w, 1), by = cs_top(close / open, 9))",
        "start 2024-01-01; state s = close; output x = cs_sum(if(close > prior(s), lag(w, 1), 0))",
        // The lags of values per key.
        "output x = cs_sum(lag(ask, 1) / close)",
        "output x = cs_sum(lag(first_release(lag(ask, 1) * ret), 1))",
        "output x = cs_sum(lag(first_release(lag(ask, 1) * ret), 1) * close)",
        "output x = cs_sum(lag(first_release(lag(ask, 1) * ret), 1) * (1 + ret))",
        "output x = cs_sum(lag(first_release(lag(ask, 1) * (close / open - 1)), 1) * (1 + ret))",
        "output x = cs_sum(lag(first_release(if(ret > 0, lag(ask, 1), 0)), 1) * (1 + ret))",
        "output x = cs_sum(lag(first_release(lag(ask, 1) / close), 1) * open)",
        "output x = cs_sum(lag(sign(ret), 1) / close)",
        "output x = cs_sum(close / lag(size, 1))",
        "output x = cs_sum(close / lag(if(last(trades.venue) == \"A\", close, null), 1))",
        "output x = first_release(if(top, lag(ask, 1), null)) * ret",
        "output x = cs_sum(first_release(cs_rank(if(top, lag(ask, 1), null))) * close)",
        "start 2024-01-01; state s = if(close > 1, lag(ask, 1), 0); output x = cs_sum(s * ret)",
        "output x = lag(ask, 1) * ret",
        "output x = lag(at_key(close, \"SPY\"), 1) * ret",
        "output x = cs_sum(cs_rank(lag(close, 1)) * ret)",
        "output x = lag(sign(close - ts_mean(close, 5)), 1) * ret",
        "output x = ret; filter lag(ask, 1) > 0",
        "output x = cs_mean(lag(ask, 1) * size)",
        "output x = cs_mean(lag(size, 1) * close)",
        "output x = cs_mean(ret / lag(size, 1))",
        "output x = cs_mean(ret, weight = lag(size, 1))",
        "output x = cs_mean(ret, by = lag(ask, 1) > 0)",
        "output x = cs_mean(lag(ask, 1), by = ret > 0)",
        "output x = cs_mean(if(ret > 0, lag(ask, 1), null))",
        "output x = cs_mean(if(size > 0, lag(ask, 1), -lag(ask, 1)))",
        "output x = cs_mean(sign(lag(size, 1)) == sign(ret))",
        "output x = cs_mean(pow(lag(ask, 1) - ret, 2))",
        "output x = cs_std(lag(ask, 1) - ret)",
        "output x = cs_sum(cs_rank(if(top, lag(ask, 1), null)) * ret)",
        "output x = cs_sum(lag(ask, 1) / cs_sum(abs(ask)) * size)",
        "output x = cs_sum(if(lag(ask, 1) > cs_median(ask), size, null))",
        "output x = cs_sum(first_release(lag(ask, 1) * size))",
        "output x = cs_sum((lag(ask, 1) - lag(ask, 2)) * size)",
        "output x = cs_corr(lag(ret, 1), ret)",
        "output x = cs_sum(lag(ret, 1) * ret)",
        "output x = ts_sum(lag(ts_sum(ret, 5), 1) * ret, 9)",
        "output x = ts_corr(lag(ask, 1), size, 9)",
        "output x = ts_var(cs_residual(ret, [lag(ask, 1)]), 9)",
        "start 2024-01-01; state s = coalesce(prior(s), 0) + lag(ask, 1) * size; output x = s"
      })
  void findsALagThatIsAppliedToALaterValue(String body) {
    assertThatThrownBy(compileBody(body).restatedLags()::checkBacktestLag)
        .isInstanceOf(CompileException.class)
        .hasMessageContainingAll("lag(first_release(x), n)", "lag(restated(x), n)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output x = cs_sum(lag(first_release(w), 1) * ret)",
        "output x = cs_sum(lag(restated(w), 1) * ret)",
        "output x = lag(cs_rank(first_release(ask)), 1) * ret",
        "output x = lag(cs_rank(restated(ask)), 1) * ret",
        "output x = lag(first_release(lag(w, 1)), 1) * ret",
        "output x = lag(close, 1) * ret",
        "output x = lag(at_key(close, \"SPY\"), 1) * size",
        "output x = cs_sum(lag(first_release(score), 1) * ret)",
        "output x = lag(w, 1, scope = \"time_of_day\") * lag(ret, 1, scope = \"time_of_day\")",
        "output x = lag(w, 1) * lag(ret, 1, scope = \"time_of_day\")",
        "output x = cs_sum(ts_sum(log(open / lag(close, 1)) * size, 9))",
        "output x = ts_mean(greatest(open, lag(close, 1)) - least(open, lag(close, 1)), 9)",
        "output x = cs_mean(close > lag(ts_max(open, 9), 1))",
        "output x = cs_mean(ret / lag(ts_std(ret, 9), 1))",
        "output x = cs_mean(ts_corr(ret, lag(ret, 1), 9) * size)",
        "output x = ts_sum(1.57 * abs(ret) * abs(lag(ret, 1)), 9)",
        "output x = ts_sum(ret - lag(ask, 1) / 252, 9)",
        "output x = ts_mean(cs_zscore(lag(ask, 1) * cs_rank(ret)), 9)",
        "output x = ts_mean(cs_residual(lag(ask, 1), [size]), 9)",
        "output x = cs_sum(first_release(cs_rank(if(top, lag(ask, 1), null))) * size)",
        "output x = cs_sum(predict(ranker, [ret, lag(ret, 1), lag(ask, 2)]))",
        "output x = cs_sum(ts_forecast(ret, [ret, lag(ask, 1)], 9))",
        "output x = if(lag(size, 1) > 0, size / lag(size, 1), null)",
        "output x = cs_mean(lag(ask, 5) / ts_std(ret, 9) + lag(ask, 5) / size)",
        "output x = cs_mean(lag(ask, 5) / sqrt(ts_mean(ret * ret, 9) + ts_mean(pow(ret, 2), 9)))",
        "output x = cs_mean(lag(max(trades.price), 1) / close)",
        "output x = cs_mean((lag(close, 1) - lag(close, 5)) / close)",
        "output x = cs_mean(close / lag(sum(trades.price * trades.size) / sum(trades.size), 1))",
        "output x = cs_mean(if(close > 5 and count(trades.price) > 9, lag(w, 1), null))",
        "output x = cs_mean(if(cs_top(ts_median(close * size, 9), 5), lag(w, 1), null))",
        "let p = first_release(cs_rank(if(top, lag(ret, 5), null))); output x = cs_sum(abs(p - lag(p, 1)) + p / cs_sum(abs(p)) * ts_std(ret, 9) + lag(p, 1) * ret)",
        "start 2024-01-01; state s = if(close > 1, lag(ask, 1), 0); output x = cs_sum(lag(s, 1) * ret)",
        "output x = cs_sum(lag(first_release(if(close > open, lag(ask, 5), 0)), 1) * ret)",
        "output x = cs_corr(lag(first_release(lag(ask, 5) / close), 1), ret)",
        "output x = lag(w, 0) * ret",
        "output x = lag(w, 1) * 2 * bar_index()",
        "output x = lag(w, 1) * lag(ret, 1)",
        "output x = lag(w, 1) + ret",
        "output x = lag(w, 1) / cs_sum(abs(w))",
        "output x = ret / lag(first_release(w), 1)",
        "output x = ts_mean(w, 5) * ret",
        "output x = diff(w, 1) * close",
        "output x = abs(w - lag(w, 1)) * close",
        "output x = (masked / lag(masked, 1) - 1) * ret",
        "output x = diff(masked, 1) / lag(masked, 1) * ret",
        "output x = (log(masked) - lag(log(masked), 1)) * ret",
        "output x = cs_mean(lag(w, 1), by = last(trades.venue))",
        "output x = cs_quantile(ret, 0.5, by = lag(first_release(top), 1))",
        "output x = cs_rank(ret, by = lag(top, 1))",
        "output x = panel_forecast(ret, [w], 9)",
        "let unused = lag(w, 1) * ret; output x = ret",
        "start 2024-01-01; state s = w; output x = (prior(s) + lag(s, 2)) * ret"
      })
  void findsNoBacktestLag(String body) {
    assertThat(compileBody(body).restatedLags().backtestLag()).isNull();
  }

  @Test
  void findsAPredictionFromEarlierFeatures() {
    String body = "output x = cs_corr(predict(ranker, [lag(first_release(ask), 1)]), ret)";

    assertThatThrownBy(compileBody(body).restatedLags()::checkBacktestLag)
        .hasMessageContainingAll("'predict' can look ahead", "lag(first_release(score), n)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output x = lag(%s(ask), 1) * size",
        "output x = size; filter lag(%s(ask), 1) > 0",
        "output x = lag(%s(ret), 1) * ret",
        "output x = cs_rank(lag(%s(close), 1)) * ret",
        "output x = lag(%s(w), 1); filter close > open",
        "output x = panel_coefficient(ret, [%s(ask)], 9, 1)"
      })
  void notesAnOutputThatItsReadersCanTurnIntoABacktest(String body) {
    RestatedLags lags = compileBody(body.formatted("")).restatedLags();

    assertThat(lags.backtestLag()).isNull();
    assertThat(lags.describeNotedLag().orElseThrow()).contains("first_release(", "restated(");
    for (String remedy : List.of("first_release", "restated")) {
      assertThat(compileBody(body.formatted(remedy)).restatedLags().describeNotedLag()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lag(ask, 1)                                           | quotes
          diff(ask, 4)                                          | quotes
          lag(ts_mean(w, 3) * close, 1)                         | quotes trades
          first_release(lag(ask, 1))                            | quotes
          lag(first_release(ask) + ask, 1)                      | quotes
          lag(sign(diff(restated(ask), 4)), 1)                  | quotes
          lag(last(trades.price - asof(quotes.ask, 1d)), 1)     | quotes trades
          lag(count(1, where = quotes.ask > 0), 1)              | quotes
          lag(cs_rank(first_release(close), by = ask), 1)       | quotes
          ts_forecast(close, [ask], 9)                          | quotes
          panel_coefficient(close, [ask], 9, 1)                 | quotes
          ts_forecast(close, [ret], 9, weight = ask)            | quotes trades
          ts_forecast(ask, [first_release(ask)], 9)             | ''
          ts_forecast(close, [ask], 9, horizon = 0)             | ''
          lag(first_release(ask), 1) + diff(restated(ask), 4)   | ''
          lag(ask, 0) + ts_mean(ask, 5) + ffill(ask, 5)         | ''
          lag(close / adjustment_factor(quotes.ask), 1)         | trades
          """)
  void listsTheInputsThatALagReadsAsRestated(String expression, String expectedInputs) {
    RestatedLags lags = compileBody("output x = " + expression).restatedLags();

    assertThat(String.join(" ", lags.callsByInput().keySet().stream().sorted().toList()))
        .isEqualTo(expectedInputs);
  }

  @Test
  void reportsThePositionOfTheLagInAnIncludedFile() {
    var source =
        new FlowSource(
            "main.flow",
            HEADER + "include \"book.flow\" as book\noutput x = book.hold(w) * ret",
            Map.of("book.flow", "param n = 0\nlet hold(a) = lag(a, n)"));

    assertThat(TestFlows.compileSource(source, Map.of()).restatedLags().backtestLag()).isNull();
    assertThatThrownBy(
            TestFlows.compileSource(source, Map.of("book.n", 1.0)).restatedLags()::checkBacktestLag)
        .hasMessageStartingWith("book.flow:2:15: 'lag' can look ahead");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output x = lag(restated(w), restated(1)) * restated(restated(ret))",
        "start 2024-01-01; state s = coalesce(restated(prior(s)), 0) + restated(ret); output x = s"
      })
  void restatedChangesNoFlowId(String body) {
    assertThat(compileBody(body).plan().getFlowId())
        .isEqualTo(compileBody(body.replace("restated", "")).plan().getFlowId());
  }

  @Test
  void restatedNeedsAValuePerBar() {
    assertThatThrownBy(() -> compileBody("output x = last(restated(trades.price))"))
        .hasMessageContaining("Expected a value per bar");
  }

  @Test
  void aFunctionCanBeNamedRestated() {
    assertThat(
            compileBody("let restated(a) = 2 * a; output x = restated(close)").plan().getFlowId())
        .isEqualTo(compileBody("output x = 2 * close").plan().getFlowId());
  }
}
