package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.plan.ColumnAdjustment;
import io.fenceline.flow.plan.Plan;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which uses of a split's factor compile. The column quotes.ask holds the splits' ratios. */
class SplitAdjustmentTest {
  private static final String DEFINITIONS =
      """
      let price = last(trades.price)
      let size = sum(trades.size)
      let fx = last(quotes."Bid Price")
      let f = adjustment_factor(quotes.ask)
      let close = price / f
      let ret = close / lag(close, 1) - 1
      """;
  private static final String DECLARATIONS =
      "adjust price [trades.price] by quotes.ask; adjust quantity [trades.size] by quotes.ask;";
  private static final String START = "start 2024-01-01T00:00:00Z;";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "latest(trades.price, 5d) / f",
        "ffill(price, 5) * (1 / f)",
        "log(ffill(price, 5)) - log(f)",
        "coalesce(price, latest(trades.price, 2m)) / f",
        "lag(ffill(price, 5), 1) / lag(f, 1)",
        "if(size > 0, ffill(price, 5), null) * size / f",
        "latest(trades.price, 5d) / (f * fx)",
        "latest(trades.price, 5d) * (fx / f)",
        "close * latest(trades.size, 5d)",
        "lag(price, 1) / f",
        "price / lag(f, 1)",
        "ts_mean(price, 5) / f",
        "last(previous(trades.price, 5d)) / f",
        "at_key(price, \"SPY\") / f",
        "close / lag(price, 1)",
        "close > lag(price, 1)",
        "ffill(close, 5) / adjustment_factor(quotes.ask * 2) * lag(f, 1)",
        "ret * lag(f, 1) / f",
        "price / first_release(f)",
        "price / lag(price, 1) * lag(f, 1)",
        "ts_mean(close * size, 5)",
        "ts_mean(close / f, 5)",
        "ts_sum(price > lag(close, 1), 5)",
        "lag(cs_rank(ret, by = close > fx), 1)"
      })
  void refusesValuesInDifferentShares(String expression) {
    assertThatThrownBy(() -> compileOutput(expression))
        .hasMessageContaining("ffill(last(p.close) / adjustment_factor(s.ratio), 5)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lag(first_release(close), 1)",
        "diff(log(close * f), 1)",
        "ts_sum(first_release(close / at_key(close, \"SPY\")), 5)",
        "lag(first_release(cs_demean(close)), 1)"
      })
  void refusesEarlierBarsOfAReleasedPrice(String expression) {
    assertThatThrownBy(() -> compileOutput(expression))
        .hasMessageContaining("lag(first_release(close) / adjustment_factor(s.ratio), 1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ffill(price / f, 5)",
        "ffill(price / f, 5) * f",
        "close * split_invariant(latest(quotes.ask, 5d))",
        "lag(price / (f * split_invariant(fx)), 1)",
        "lag(price * fx / f, 1)",
        "if(latest(trades.size, 5d), price, null) / f",
        "lag((latest(trades.size, 5d) > 0) * price / f, 1)",
        "lag(latest(trades.price, 1m) / f, 1)",
        "lag(ffill(price, 0) / coalesce(f, 1), 1)",
        "ts_mean(lag(price, 2) / lag(f, 2), 5)",
        "diff(log(price) - log(f), 1)",
        "lag(close / adjustment_factor(quotes.ask * 2), 1)",
        "close * size",
        "price / lag(close, 1)",
        "ts_mean(close * (size * f), 5)",
        "ts_corr(close, size, 5)",
        "lag(first_release(close) / f, 1)",
        "lag(first_release(cs_rank(close)), 1)",
        "lag(first_release(price > ts_mean(close, 5)), 1)",
        "lag(first_release(ts_mean(greatest(diff(close, 1), 0), 5) / ts_std(close, 5)), 1)",
        "lag(first_release(at_key(close, \"SPY\") / lag(at_key(close, \"SPY\"), 1)), 1)",
        "lag(first_release(split_invariant(cs_demean(close))), 1)",
        "ts_sum(if(f == lag(f, 1), price / lag(price, 1), null), 5)"
      })
  void acceptsValuesInTheSameShares(String expression) {
    assertThat(compileOutput(expression).getOutputNames()).containsExactly("x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "price * f",
        "price / pow(f, 2)",
        "log(max(trades.price)) + log(f)",
        "last(trades.price, where = trades.size > 0) / f + first(trades.price, where = trades.size > 0) * f",
        "size * f * (sum(trades.price * trades.size) / f)",
        "sum(trades.price * trades.size) / f * (size * f)",
        "size * f * ((price + last(quotes.ask)) / 2 * size / f)",
        "(last(quotes.ask) - price) * f",
        "greatest(last(quotes.ask), price) * f",
        "(last(quotes.ask) + price) / f * (last(quotes.ask) * f)",
        "last(trades.size + trades.price, where = trades.size > 0) / f * (last(trades.size, where = trades.size > 0) * f)",
        "sum(trades.price * trades.size) / size * f"
      })
  void refusesContradictoryAdjustments(String expression) {
    assertThatThrownBy(() -> compileOutput(expression)).hasMessageContaining("contradicts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(trades.price * trades.size) / size / f * (size * f)",
        "sum(trades.price * trades.price) / pow(f, 2)",
        "(price + last(quotes.ask)) / 2 * size / size / f * (size * f)",
        "(last(quotes.ask) - price) / f * (last(quotes.ask) / f)",
        "(price * size + last(quotes.ask)) / size / f * (size * f)",
        "last(trades.size + trades.price, where = trades.size > 0) * f",
        "size * f * (sum(trades.price * trades.size) / adjustment_factor(quotes.ask * 2))",
        "last(trades.price, where = trades.size > 0) * f",
        "last(if(trades.size > 0, trades.price, null)) * f"
      })
  void acceptsConsistentAdjustments(String expression) {
    assertThat(compileOutput(expression).getOutputNames()).containsExactly("x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          output x = sum(trades.size) / adjustment_factor(quotes.ask)                  | 1
          output x = last((trades.price + trades.price) / 2) * adjustment_factor(quotes.ask) | 1
          output x = 2 * sum(trades.size) / adjustment_factor(quotes.ask)              | 1
          output x = 2 / sum(trades.size) / adjustment_factor(quotes.ask)              | 0
          output x = adjustment_factor(quotes.ask) * last(quotes."Bid Price")          | 1
          output x = sum(trades.size); adjust price [trades.size] by quotes.ask        | 1
          output x = sum(trades.size); adjust quantity [trades.size] by 1 / quotes.ask | 0
          output x = last(trades.price); adjust price [trades.price] by quotes.ask     | 0
          """)
  void findsAnAdjustmentThatContradictsItsColumnName(String body, int expectedCount) {
    assertThat(ColumnAdjustment.listAdjustments(TestFlows.compileBody(body)))
        .filteredOn(adjustment -> adjustment.getNamedExponent() == -adjustment.exponent())
        .hasSize(expectedCount);
  }

  @Test
  void refusesTheFactorOfARecordedState() {
    String body = "output x = close / prior(a); state a = prior(b); state b = price";

    assertThatThrownBy(() -> TestFlows.compileBody(DEFINITIONS + START + body))
        .hasMessageContaining("shares of different bars");
  }

  @Test
  void splitInvariantChangesNoId() {
    assertThat(getFlowId("output x = split_invariant(last(split_invariant(trades.price)))"))
        .isEqualTo(getFlowId("output x = last(trades.price)"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ffill(last(trades.price), 5) | ffill(close, 5)
          sum(trades.size) | size * f
          sum(trades.price * trades.size) | sum(trades.price * trades.size)
          mean(2 * log(trades.price)) | mean(2 * log(trades.price)) - log(f) * 2
          sum(trades.size * trades.size) | sum(trades.size * trades.size) * pow(f, 2)
          count(trades.price, where = trades.price > 2) | count(trades.price, where = trades.price > 2)
          lag(first_release(last(trades.price)), 1) | lag(first_release(close) / f, 1)
          latest(split_invariant(trades.price), 5d) | latest(trades.price, 5d)
          """)
  void adjustedColumnHasTheIdOfItsExplicitSpelling(String declared, String explicit) {
    assertThat(getFlowId("output x = %s;%s".formatted(declared, DECLARATIONS)))
        .isEqualTo(compileOutput(explicit).getFlowId());
  }

  @Test
  void appliesEachFactorOfAColumnOnce() {
    String dividends = "adjust price [trades.price] by quotes.ask * 2;";

    assertThat(getFlowId(DECLARATIONS + DECLARATIONS + dividends + "output x = last(trades.price)"))
        .isEqualTo(compileOutput("close / adjustment_factor(quotes.ask * 2)").getFlowId());
  }

  @Test
  void appliesTheAdjustmentOfANamespaceToTheWholeFlow() {
    var source =
        new FlowSource(
            "main.flow",
            TestFlows.HEADER + "include \"a.flow\" as a\noutput x = last(trades.price)",
            Map.of("a.flow", DECLARATIONS.replace(';', '\n')));

    assertThat(TestFlows.compileSource(source, Map.of()).plan().getFlowId())
        .isEqualTo(compileOutput("close").getFlowId());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          output x = latest(trades.price, 5d) | ffill(last(p.close), 5)
          output x = last(trades.price / previous(trades.price, 5d)) | ffill(last(p.close), 5)
          output x = last(trades.price + 1) | cannot be derived
          output x = last(trades.price * asof(quotes.ask, 1s)) | split_invariant(...)
          output x = lag(last(trades.price) / adjustment_factor(quotes.ask), 1) | split as a price move
          adjust quantity [trades.price] by quotes.ask | both as a price and as a quantity
          adjust price [2 * trades.price] by quotes.ask | takes columns
          adjust price [trades.venue] by quotes.ask | found a string
          adjust [trades.price] by quotes.ask | Expected 'price'
          """)
  void refusesWhatTheDeclarationsDoNotAdjust(String body, String message) {
    assertThatThrownBy(() -> TestFlows.compileBody(DECLARATIONS + body))
        .hasMessageContaining(message);
  }

  private static Plan compileOutput(String expression) {
    return TestFlows.compileBody(DEFINITIONS + "output x = " + expression);
  }

  private static ContentHash getFlowId(String body) {
    return TestFlows.compileBody(body).getFlowId();
  }
}
