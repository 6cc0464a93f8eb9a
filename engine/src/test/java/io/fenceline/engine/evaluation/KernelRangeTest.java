package io.fenceline.engine.evaluation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.generator.OperatorCases;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the engine with the reference at sizes and magnitudes that generated flows lack. */
class KernelRangeTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("x", ColumnType.FLOAT64), new Schema.Column("y", ColumnType.FLOAT64));
  private static final int SAMPLE_COUNT = 7;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {64, 255, 257, 1_100})
  void longLookbacks(int n) {
    List<String> expressions =
        new ArrayList<>(
            List.of(
                "lag(x, N)",
                "diff(x, N)",
                "ffill(if(x > 0.99, x, null), N)",
                "ts_product(0.5 + x, N, min_count = 2)"));
    for (String name :
        "sum mean min max count std skew kurtosis median rank argmin argmax decay_linear"
            .split(" ", -1)) {
      expressions.add("ts_" + name + "(x, N, min_count = 2)");
    }
    for (String call :
        List.of(
            "ts_corr(x, y, N",
            "ts_quantile(x, N, 0.93",
            "ts_ewma(x, N, 40",
            "ts_ewma(if(x > 0.99, y, null), N, 0.05",
            "ts_forecast(x, [x, y], N",
            "panel_forecast(x, [x, y], N")) {
      expressions.add(call + ", min_count = 2)");
    }
    expressions.replaceAll(expression -> expression.replace("N", Integer.toString(n)));

    assertAgreement(5, 3 * n, random::nextDouble, expressions);
  }

  @Test
  void wideCrossSectionsWithTiesAndNearlyEqualValues() {
    DoubleSupplier values =
        () -> random.nextBoolean() ? random.nextGaussian() : 1 + random.nextInt(50) * Math.ulp(1.0);

    assertAgreement(
        700,
        2,
        values,
        List.of(
            "cs_rank(x)",
            "cs_rank(x, by = y > 1)",
            "cs_top(x, 200)",
            "cs_quantile(x, 0.1)",
            "cs_zscore(x)",
            "cs_residual(x, [y])"));
  }

  /** Few distinct values make ties, constant samples and singular regressions frequent. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 1", "3, 4", "9, 1", "9, 2", "9, 9", "66, 2"})
  void allOperatorsWithTiesSignedZerosAndNonFiniteInputs(int n, int minCount) {
    double[] values = {0, -0.0, 0, -0.0, 1, 1, 1, -1, 2, 2, Double.POSITIVE_INFINITY, Double.NaN};
    List<String> expressions = new ArrayList<>();
    for (OperatorDefinition operator : OperatorCatalog.getDefinitions()) {
      String call = OperatorCases.formatCall(operator, n);
      switch (operator.getFamily()) {
        case ELEMENTWISE -> expressions.add(call);
        case TIME_SERIES, PANEL ->
            expressions.add(
                operator.getParameters().contains(Parameter.MIN_COUNT)
                    ? addOption(call, "min_count = " + minCount)
                    : call);
        case CROSS_SECTION -> {
          String groups = operator.getParameters().contains(Parameter.BY) ? "by" : "neutral_groups";
          expressions.addAll(List.of(call, addOption(call, groups + " = lag(x, 1)")));
        }
        default -> {}
      }
    }
    assertAgreement(130, n + 12, () -> values[random.nextInt(values.length)], expressions);
  }

  private static String addOption(String call, String option) {
    return call.replaceFirst("\\)$", ", " + option + ")");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 66})
  void orderingOperatorsWithValuesWhoseDifferencesOverflowOrUnderflow(int n) {
    double[] magnitudes = {0, Double.MIN_VALUE, 1e-300, 1e300, Double.MAX_VALUE};
    List<String> expressions =
        new ArrayList<>(
            List.of(
                "cs_rank(x)", "cs_top(x, 50)", "cs_min(x, by = y)", "cs_quantile(x, 1, by = y)"));
    for (String name : List.of("min", "max", "argmin", "argmax", "rank", "count")) {
      expressions.add("ts_%s(x, %s, min_count = 1)".formatted(name, n));
    }
    expressions.add("ts_quantile(x, %s, 0, min_count = 1)".formatted(n));
    expressions.add("ts_median(abs(x), %s, min_count = 1)".formatted(n));
    assertAgreement(
        130,
        n + 12,
        () -> Math.copySign(magnitudes[random.nextInt(magnitudes.length)], random.nextGaussian()),
        expressions);
  }

  @Test
  void momentsAreAccurateRelativeToTheSpread() {
    assertAgreement(
        9,
        100,
        () -> 1e12 + random.nextDouble(),
        List.of(
            "ts_var(x, 30, min_count = 5)",
            "ts_cov(x, y, 30, min_count = 5)",
            "ts_corr(x, y, 30, min_count = 5)",
            "ts_beta(x, y, 30, min_count = 5)",
            "ts_skew(x, 30, min_count = 5)",
            "ts_kurtosis(x, 30, min_count = 5)",
            "ts_kurtosis(if(y > 1e12 + 0.97, 0, x), 60, min_count = 5)",
            "cs_std(x)",
            "cs_corr(x, y)"));
  }

  /** A row with a tiny weight and a huge value must not become the pivot. */
  @ParameterizedTest
  @ValueSource(strings = {"y - 0.3", "if(y < 0.2, 1e-30, y)", "exp(8 * y)"})
  void weightedForecasts(String weight) {
    List<String> expressions = new ArrayList<>();
    for (String call :
        List.of(
            "ts_forecast(Y, [y, x * y], 70, min_count = 20",
            "ts_forecast(Y, [y], 9, horizon = 0, min_count = 5, intercept = 0, ridge = 0.1",
            "ts_coefficient(Y, [y], 70, 0, min_count = 20",
            "panel_forecast(Y, [y, x * y], 12, min_count = 50",
            "x + panel_coefficient(Y, [y], 12, 1, horizon = 2")) {
      expressions.add(
          call.replace("Y", weight.contains("1e-30") ? "if(lag(y, 1) < 0.2, 1e9, x)" : "x")
              + ", weight = %s)".formatted(weight));
    }
    assertAgreement(11, 200, random::nextDouble, expressions);
  }

  @Test
  void functionsCoverTheWholeRangeOfNumbers() {
    double[] specials = {
      0, -0.0, 1, -1, 2, -3, 0.5, 709.7, 709.8, -745, Double.MIN_VALUE, Double.MAX_VALUE
    };
    DoubleSupplier values =
        () ->
            switch (random.nextInt(3)) {
              case 0 -> specials[random.nextInt(specials.length)];
              case 1 -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-12, 12));
              default -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1_070, 1_024));
            };

    assertAgreement(
        500,
        SAMPLE_COUNT,
        values,
        List.of(
            "log(x)",
            "exp(x)",
            "tanh(x) / x",
            "pow(x, y)",
            "pow(x, 2)",
            "pow(x, 0.5)",
            "sqrt(x)",
            "x + y",
            "x * y",
            "x / y",
            "x < y",
            "x == y",
            "x and y",
            "sign(x)",
            "floor(x)"));
  }

  /** Evaluates every window incrementally, and compares evenly spaced ones with the reference. */
  private void assertAgreement(
      int keyCount, int barCount, DoubleSupplier values, List<String> expressions) {
    TestCatalog catalog = generateCatalog(keyCount, barCount, values);
    String outputs =
        IntStream.range(0, expressions.size())
            .mapToObj(index -> "output z" + index + " = " + expressions.get(index))
            .collect(joining("\n"));
    Plan plan =
        catalog.compileFlow(
            "input ticks\nbar 1s\nlet x = last(ticks.x)\nlet y = last(ticks.y)\n" + outputs);
    var reference = new ReferenceEvaluator(plan, catalog.datasets());

    List<WindowRows> actual =
        Driver.BATCH.computeRows(plan, catalog, new WindowRange(0, barCount), random);

    for (int window = barCount - 1; window >= 0; window -= Math.ceilDiv(barCount, SAMPLE_COUNT)) {
      assertThat(reference.evaluateWindow(window).findDifference(actual.get(window)))
          .as(outputs)
          .isEmpty();
    }
  }

  /** A tenth of the cells is empty, and a tenth is revised at any later time. */
  private TestCatalog generateCatalog(int keyCount, int barCount, DoubleSupplier values) {
    List<RecordVersion> versions = new ArrayList<>();
    for (int cell = 0; cell < keyCount * barCount; cell++) {
      long time = cell / keyCount * Times.SECOND;
      int versionCount = (random.nextInt(10) + 7) / 8;
      for (int version = 0; version < versionCount; version++) {
        versions.add(
            RecordVersion.of(
                "K" + (cell % keyCount),
                time,
                time + version * random.nextLong(barCount * Times.SECOND),
                Map.of("x", values.getAsDouble(), "y", values.getAsDouble())));
      }
    }
    return TestCatalog.of(new TestDataset("ticks", SCHEMA, versions));
  }
}
