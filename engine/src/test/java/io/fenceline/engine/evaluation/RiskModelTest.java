package io.fenceline.engine.evaluation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed effects and the optimizer, through the compiler and all modes. */
class RiskModelTest {
  private static final List<String> KEYS =
      IntStream.range(0, 14).mapToObj(index -> "K" + index).toList();
  private static final String DEFINITIONS =
      "let x = latest(trades.price, 20m);let a = latest(quotes.bid, 20m);let b = latest(quotes.ask, 20m);let sector = latest(listing.sector, 1d);";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output y = ts_sum(cs_residual(x, [a, b], fixed_effects = sector), 3, min_count = 1)",
        "key sector;output y = cs_intercept(x, [a], fixed_effects = sector, weight = b)",
        "output y = cs_optimize(x, [a, b], [1, 0.5, 2], 1 + abs(b), risk_aversion = 0.5)",
        "output y = ts_sum(cs_optimize(x, [a], [1], b, lower = -0.25, upper = a + 1, neutral = [b], neutral_groups = sector), 2)",
        "output y = cs_optimize(x, [a, a], [1, 1, 1], 2, lower = 0, upper = 0.15, budget = 1, strict = 0)",
        "output y = if(cs_top(a, 6), cs_optimize(if(cs_top(b, 9), x, null), [1], [1], 1, budget = 0), null)",
        "start 2026-03-05T14:00:00Z;let returns = cs_slopes(x, [a, b], ridge = 1);"
            + "let held = if(is_null(x + a + b + ts_cov(cs_slope(x, [a, b], 1, ridge = 1), 1, 5)), 0, prior(w));"
            + "state w = cs_optimize(x, [a, b], ts_cov_matrix(returns, 5), 1, lower = -0.5, upper = 0.5, budget = 0, previous = held, cost = 0.25);output y = w"
      })
  void agreesWithTheReferenceInAllModes(String body) {
    FlowAgreement.assertAgreementOnRandomData(DEFINITIONS + body, KEYS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", ", weight = b - 0.5", ", by = x > 1", ", ridge = 0, weight = 1 + abs(a)"})
  void fixedEffectsEqualIndicatorsOfTheGroups(String options) {
    String indicators =
        "x, [a, sector == \"a\", sector == \"b\", sector == \"c\"], intercept = 0" + options;
    String effects = "x, [a], fixed_effects = sector" + options;
    List<WindowRows> windows =
        computeWindows(
            60,
            "output residual = cs_residual(%s) - cs_residual(%s);".formatted(indicators, effects)
                + "output slope = cs_slope(%s, i = 1) - cs_slope(%s, i = 1);"
                    .formatted(indicators, effects)
                + "output effect = if(sector == \"b\", cs_slope(%s, i = 3) - cs_intercept(%s), null);"
                    .formatted(indicators, effects)
                + "output intercept = cs_slope(x, [1, a], 1, intercept = 0%s) - cs_intercept(x, [a]%s)"
                    .formatted(options, options));

    for (int column = 0; column < 4; column++) {
      assertThat(listValues(windows, column))
          .hasSizeGreaterThan(100)
          .allMatch(difference -> Math.abs(difference) < 1e-9);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a - cs_demean(a, by = sector)                  | ''
          a - cs_demean(a, by = sector)                  | , weight = 1 + abs(b)
          a - cs_demean(a, by = sector)                  | , by = cs_rank(b) > 0.5
          cs_mean(a, by = sector) * (b + 0.3) / (b + 0.3) | ''
          (sector == "a") + 1e-7 * b                     | ''
          0.7 * (b + 0.3) / (b + 0.3)                    | ''
          """)
  void regressorThatTheFixedEffectsExplainIsSingular(String regressor, String options) {
    String arguments = "x, [b, %s], fixed_effects = sector%s".formatted(regressor, options);

    List<WindowRows> windows =
        computeWindows(
            60,
            "output y = x;output slope = cs_slope(%1$s, i = 2);output residual = cs_residual(%1$s);output intercept = cs_intercept(%1$s)"
                .formatted(arguments));

    assertThat(listValues(windows, 0)).hasSizeGreaterThan(100);
    for (int column = 1; column < 4; column++) {
      assertThat(listValues(windows, column)).isEmpty();
    }
  }

  /** Key K3 has no alpha at every seventh bar, and the cost forbids any trade after the first. */
  @Test
  void heldKeyWithoutAnArgumentFailsInEveryModeUnlessTheFlowHoldsOrSellsIt() {
    String body =
        """
        start 2026-03-05T14:40:00Z
        let listed = ffill(0 * x, 999)
        let is_halted = key() == "K3" and bar_index() / 7 == floor(bar_index() / 7)
        let alpha = if(is_halted, null, 1) * listed
        state w = cs_optimize(%s, [1], [1], 1, budget = 1, cost = 100, %s)
        output y = if(key() == "K3", 1, null) * w
        """;
    TestCatalog catalog = createCatalog(14);

    for (String options : List.of("prior(w)", "coalesce(prior(w), 0)", "prior(w), strict = 0")) {
      Plan plan = compileBody(catalog, body.formatted("alpha", "previous = " + options));
      for (Driver driver : Driver.values()) {
        assertThatThrownBy(
                () -> driver.computeRows(plan, catalog, findWindows(plan), new SplittableRandom(1)))
            .hasMessageContainingAll("key 'K3'", "To hold the position", "If it is sold");
      }
    }
    String holding =
        "previous = prior(w), lower = if(is_halted, coalesce(prior(w), 0), 0), upper = if(is_halted, coalesce(prior(w), 0), 1)";
    assertThat(listValues(computeWindows(14, body.formatted("ffill(alpha, 5)", holding)), 0))
        .hasSizeGreaterThan(10)
        .allMatch(weight -> weight > 0.05);
    String selling = "previous = if(is_null(alpha), 0, prior(w))";
    assertThat(listValues(computeWindows(14, body.formatted("alpha", selling)), 0)).endsWith(0.0);
  }

  @Test
  void barWithoutMembersKeepsThePositions() {
    String body =
        """
        start 2026-03-05T14:40:00Z
        let is_closed = bar_index() / 7 == floor(bar_index() / 7)
        let alpha = if(is_closed, null, 1) * ffill(x, 999)
        state w = cs_optimize(alpha, [1], [1], 1, budget = 1, cost = 100, previous = prior(w))
        output change = if(is_closed, w - prior(w), null)
        output total = if(is_closed, cs_sum(w) + 0 * w, null)
        """;

    List<WindowRows> windows = computeWindows(14, body);

    assertThat(listValues(windows, 0)).hasSizeGreaterThan(10).containsOnly(0.0);
    assertThat(listValues(windows, 1)).allMatch(total -> Math.abs(total - 1) < 1e-9);
    FlowAgreement.assertAgreementOnRandomData(
        DEFINITIONS
            + body.replace("cost = 100", "cost = 0.25")
                .replace("999", "99")
                .replace("14:40", "14:00"),
        KEYS);
  }

  @Test
  void tenStylesFitBesideMoreGroupsThanARegressionHasRegressors() {
    String styles = IntStream.range(0, 10).mapToObj("lag(a, %d)"::formatted).collect(joining(", "));
    String body =
        "let g = floor(8 * b) * 3 + (sector == \"a\") + 2 * (sector == \"b\");let r = cs_residual(x, [%s], fixed_effects = g);output total = cs_sum(r, by = g);output spread = cs_std(r)"
            .formatted(styles);

    List<WindowRows> windows = computeWindows(400, body);

    assertThat(listValues(windows, 0))
        .hasSizeGreaterThan(1_000)
        .allMatch(sum -> Math.abs(sum) < 1e-9);
    assertThat(listValues(windows, 1)).isNotEmpty().allMatch(spread -> spread > 0.1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [a], [1], 1, lower = 0, upper = 0.01, budget = 1       | infeasible
          [a], [1], 1, lower = 1, upper = 0                      | infeasible
          [a], [1], 1, lower = 0.1, neutral_groups = sector      | infeasible
          [a], [1], 1, neutral = [2], budget = 1                 | infeasible
          [a, b], [1, 2, 1], 1                                   | not positive semidefinite
          """)
  void problemWithoutASolutionFailsInEveryModeUnlessItIsDiscarded(
      String arguments, String expected) {
    TestCatalog catalog = createCatalog(14);
    Plan plan = compileBody(catalog, "output y = cs_optimize(x, %s)".formatted(arguments));

    for (Driver driver : Driver.values()) {
      assertThatThrownBy(
              () -> driver.computeRows(plan, catalog, findWindows(plan), new SplittableRandom(1)))
          .hasMessageContainingAll(
              "The window that ends at", "cs_optimize has no solution", expected);
    }
    assertThat(
            computeWindows(
                14,
                "output y = cs_optimize(x, %1$s, strict = 0);output z = if(cs_count(x) > 99, cs_optimize(x, %1$s), null)"
                    .formatted(arguments)))
        .allMatch(window -> window.rows().isEmpty());
  }

  private static List<Double> listValues(List<WindowRows> windows, int column) {
    return windows.stream()
        .flatMap(window -> window.rows().values().stream())
        .map(row -> row[column])
        .filter(Double::isFinite)
        .toList();
  }

  private static List<WindowRows> computeWindows(int keyCount, String body) {
    TestCatalog catalog = createCatalog(keyCount);
    Plan plan = compileBody(catalog, body);
    return Driver.BATCH.computeRows(plan, catalog, findWindows(plan), new SplittableRandom(1));
  }

  private static TestCatalog createCatalog(int keyCount) {
    return new DataGenerator(new SplittableRandom(1), Precision.QUANTIZED)
        .generateCatalog(IntStream.range(0, keyCount).mapToObj(index -> "K" + index).toList());
  }

  private static Plan compileBody(TestCatalog catalog, String body) {
    return catalog.compileFlow(
        ("input trades;input quotes;input listing;bar 1m;" + DEFINITIONS + body)
            .replace(';', '\n'));
  }

  private static WindowRange findWindows(Plan plan) {
    return Conformance.findWindows(
        plan, DataGenerator.START_TIME + 40 * Times.MINUTE, DataGenerator.END_TIME);
  }
}
