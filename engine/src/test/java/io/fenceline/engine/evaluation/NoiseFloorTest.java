package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator that is null for a constant is also null for one that varies only by rounding. */
class NoiseFloorTest {
  private static final TestCatalog CATALOG =
      new DataGenerator(new SplittableRandom(1), Precision.QUANTIZED)
          .generateCatalog(IntStream.range(0, 14).mapToObj(index -> "K" + index).toList());
  private static final String DEFINITIONS =
      """
      input trades
      input quotes
      bar 1m
      let x = latest(trades.price, 20m)
      let a = latest(quotes.bid, 20m)
      let b = 0.3 + abs(latest(quotes.ask, 20m))
      let one = sqrt(b) * sqrt(b) / b
      """;

  /** A ratio, and the return of cash for a day, in basis points and for a minute. */
  private static final List<String> NOISY_CONSTANTS =
      List.of(
          "(23.7 * one)",
          "(1.0001 * one - 1)",
          "(1e4 * (1.0001 * one - 1))",
          "(1.0000001 * one - 1)");

  /** An offset, the scale of an illiquidity measure, and both. */
  private static final List<String> VARIABLES =
      List.of("(1.7e12 + b)", "(1e-15 * b)", "(1e-4 + 1e-8 * b)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts_beta(x, %s, 30, min_count = 20)",
        "ts_corr(x, %s, 30, min_count = 20)",
        "ts_corr(%s, x, 30, min_count = 20)",
        "ts_skew(%s, 30, min_count = 20)",
        "ts_kurtosis(%s, 30, min_count = 20)",
        "ts_coefficient(x, [a, %s], 30, 2, min_count = 20)",
        "ts_forecast(x, [%s], 30, min_count = 20, weight = b)",
        "panel_coefficient(x, [%s], 5, 1)",
        "panel_forecast(x, [%s, a], 5, weight = b)",
        "cs_slope(x, [%s], 1, by = a > 0)",
        "cs_residual(x, [a, %s], weight = b)",
        "cs_intercept(x, [%s])",
        "cs_corr(x, %s)",
        "cs_zscore(%s)"
      })
  void isNullOnlyForNoise(String call) {
    for (String constant : NOISY_CONSTANTS) {
      String text = createText(call.formatted(constant));
      assertThat(countValues(computeWindows(text, LanguageVersion.V6))).as(text).isZero();
      assertThat(countValues(computeWindows(text, LanguageVersion.V5))).as(text).isPositive();
    }
    for (String variable : VARIABLES) {
      String text = createText(call.formatted(variable));
      assertThat(countValues(computeWindows(text, LanguageVersion.V6))).as(text).isPositive();
    }
    String text = createText(call.formatted(NOISY_CONSTANTS.get(1)));
    FlowAgreement.assertAgreement(text, CATALOG, new SplittableRandom(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", weight = b"})
  void fixedEffectsHaveTheSameFloor(String options) {
    for (String constant : NOISY_CONSTANTS) {
      String text =
          createText("cs_slope(x, [%s], 1, fixed_effects = a > 0%s)".formatted(constant, options));
      assertThat(countValues(computeWindows(text, LanguageVersion.V6))).as(text).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts_beta(x, %s, 30, min_count = 20)",
        "ts_coefficient(x, [a, %s], 30, 2, min_count = 20)",
        "panel_forecast(x, [%s, a], 5, weight = b)",
        "cs_slope(x, [%s], 1)",
        "cs_slope(x, [%s], 1, fixed_effects = a > 0)"
      })
  void regressionFitsNoRoundingOfAReturnOf0(String call) {
    for (String form : List.of("%s - 1", "1e4 * lag(log(%s), 1)", "if(b > 0, 1 - %s, null) / 9")) {
      String noise = createText(call.formatted(form.formatted("(one / lag(one, 1))")));
      String small = createText(call.formatted(form.formatted("((1e9 + b) / 1e9)")));

      assertThat(countValues(computeWindows(noise, LanguageVersion.V6))).as(noise).isZero();
      assertThat(countValues(computeWindows(noise, LanguageVersion.V5))).as(noise).isPositive();
      assertThat(countValues(computeWindows(small, LanguageVersion.V6))).as(small).isPositive();
      FlowAgreement.assertAgreement(small, CATALOG, new SplittableRandom(1));
    }
  }

  private static String createText(String call) {
    return DEFINITIONS + "output y = %s\noutput price = x".formatted(call);
  }

  private static long countValues(List<WindowRows> windows) {
    return windows.stream()
        .flatMap(window -> window.rows().values().stream())
        .filter(row -> !Double.isNaN(row[0]))
        .count();
  }

  private static List<WindowRows> computeWindows(String text, LanguageVersion version) {
    Plan plan = FlowCompiler.compile(FlowSource.of(text), Map.of(), CATALOG, version).plan();
    WindowRange windows =
        Conformance.findWindows(plan, DataGenerator.START_TIME, DataGenerator.END_TIME);
    return Driver.BATCH.computeRows(plan, CATALOG, windows, new SplittableRandom(1));
  }
}
