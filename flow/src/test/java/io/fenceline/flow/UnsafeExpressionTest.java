package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions that would give a wrong value silently, and similar ones that are right. */
class UnsafeExpressionTest {
  private static final String DEFINITIONS =
      "input ranker; let price = last(trades.price); let size = sum(trades.size); output x = ";

  @ParameterizedTest
  @ValueSource(
      strings = {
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
        "let a = count(trades.size); let b = max(quotes.ask); output price = a; output size = b; output x = predict(ranker, [%s])",
        "let a = count(trades.size); let b = max(quotes.ask); output x = predict(ranker, [%s]); output price = a; output size = b",
        "let _e1 = last(trades.price); let _e2 = sum(trades.size); let f(a, b) = predict(ranker, [%s]); output x = f(_e1, _e2)"
      })
  void namesAFeatureByItsOutputOrByTheExpressionOfAGeneratedLet(String body) {
    assertThat(TestFlows.compileBody("input ranker;" + body.formatted("a, b")).getOutputNames())
        .contains("x");
    assertThatThrownBy(() -> TestFlows.compileBody("input ranker;" + body.formatted("b, a")))
        .hasMessageContaining("The features [size, price] are in another order");
  }

  @Test
  void remedyForAnUnboundArgumentCompiles() {
    String remedy = "if(close == close, x, null)";
    String definitions = "let close = last(trades.price); let x = coalesce(close, 0); output y = ";

    assertThatThrownBy(() -> TestFlows.compileBody(definitions + "cs_rank(x)"))
        .hasMessageContaining(remedy);
    assertThat(TestFlows.compileBody(definitions + "cs_rank(" + remedy + ")").getOutputNames())
        .containsExactly("y");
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
