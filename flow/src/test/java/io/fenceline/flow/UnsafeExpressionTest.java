package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions that would give a wrong value silently, and similar ones that are right. */
class UnsafeExpressionTest {
  private static final String DEFINITIONS =
      "input ranker; let price = last(trades.price); let size = sum(trades.size); let f = adjustment_factor(quotes.ask); output x = ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "latest(trades.price, 5d) / f",
        "ffill(price, 5) * (1 / f)",
        "log(ffill(price, 5)) - log(f)",
        "coalesce(price, latest(trades.price, 2m)) / f",
        "lag(ffill(price, 5), 1) / lag(f, 1)",
        "if(size > 0, ffill(price, 5), null) * size / f"
      })
  void refusesCarriedValueWithCurrentFactor(String expression) {
    assertThatThrownBy(() -> TestFlows.compileBody(DEFINITIONS + expression))
        .hasMessageContaining("ffill(last(p.close) / adjustment_factor(s.ratio), 5)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ffill(price / f, 5)",
        "ffill(price / f, 5) * f",
        "price / f * latest(quotes.ask, 5d)",
        "if(latest(trades.size, 5d), price, null) / f",
        "(latest(trades.size, 5d) > 0) * price / f",
        "latest(trades.price, 1m) / f",
        "ffill(price, 0) / f",
        "predict(ranker, [price, size, last(quotes.ask)])",
        "predict(ranker, [price / size, ts_std(price, 5), 1])"
      })
  void acceptsSafeExpression(String expression) {
    assertThat(TestFlows.compileBody(DEFINITIONS + expression).getOutputNames())
        .containsExactly("x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[size, price, last(quotes.ask)]",
        "[last(quotes.ask), 1, ffill(last(trades.price), 2)]"
      })
  void refusesReorderedFeatures(String features) {
    assertThatThrownBy(
            () -> TestFlows.compileBody(DEFINITIONS + "predict(ranker, " + features + ")"))
        .hasMessageContaining("the model's order: [Price, size, ask]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "price > 1 and bar_index() > 3",
        "cs_rank(2 * (price or 0))",
        "cs_mean(price, by = price and 1)"
      })
  void suggestsConditionalWhereLogicIsNotKeyBound(String expression) {
    assertThatThrownBy(() -> TestFlows.compileBody(DEFINITIONS + expression))
        .hasMessageContaining("if(a, b, 0)");
  }
}
