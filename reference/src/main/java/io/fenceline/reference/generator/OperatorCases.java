package io.fenceline.reference.generator;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Flows over {@link SyntheticBars}. Each is an expression or the path of a flow. */
public final class OperatorCases {
  private static final String HEADER =
      """
      input daily
      input listing
      input splits
      bar 1d
      let x = last(daily.Close)
      let y = last(daily.Open)
      let sector = latest(listing.sector, 400d)
      """;
  private static final TestCatalog CATALOG =
      TestCatalog.of(
          createDataset("daily", "Open", "High", "Low", "Close", "Volume"),
          createDataset("trades", "price", "size"),
          createDataset("listing", "sector", "is_listed"),
          createDataset("splits", "ratio"));
  private static final List<String> COMPOUND_CASES =
      List.of(
          "x",
          "cs_residual(x, [y, y * y], fixed_effects = sector, weight = y - 60)",
          "ts_mean(x, 20, min_count = 10)",
          "ts_std(x, 20, min_count = 10)",
          "ts_corr(x, y, 250, min_count = 10)",
          "cs_rank(x, by = sector)",
          "cs_zscore(x, by = sector)",
          "x - at_key(x, \"S100000\")",
          "x - ts_std(cs_mean(x), 250)",
          "ts_sum(x, 40) + ts_median(x, 40) - lag(first_release(x), 2)",
          "lag(restated(cs_rank(x)), 2) * restated(y)",
          "ts_mean(ts_median(x, 20), 20)",
          "ts_median(x - cs_mean(x), 37, min_count = 5)",
          "ts_quantile(cs_demean(x), 90, 0.02, min_count = 5)",
          "ts_mean(first_release(cs_rank(x)), 20)",
          "ts_mean(x / adjustment_factor(splits.ratio), 20)",
          "cs_rank(ts_std(x, 20))",
          "ts_mean(ts_std(x, 20), 20)",
          "ts_mean(cs_zscore(x), 20)",
          "ts_mean(cs_rank(ts_sum(x, 20)), 20)",
          "ts_mean(cs_top(floor(x), 9, by = sector), 20)",
          "ts_mean(cs_top(if(x > 55, ts_mean(x, 9), null), 40), 20, min_count = 1)",
          "ts_mean(cs_demean(x, by = sector) + cs_std(y, by = sector), 20)",
          "ts_mean(ffill(if(x > 130, x, null), 6), 20, min_count = 1)",
          "panel_forecast(if(x > 60, exp(x / 4), null), [y, bar_index()], 30)",
          "ts_forecast(x, [y, y * y], 40, min_count = 8, weight = y - 60)",
          "panel_forecast(x, [y, y * y], 10, weight = y - 60)",
          "ts_mean(cs_rank(if(x > 60, floor(x), null), by = y > 99), 5, min_count = 1)",
          "cs_rank(ts_corr(cs_rank(x), cs_rank(y), 5))",
          "examples/alpha.flow",
          "examples/factors.flow");

  private OperatorCases() {}

  /**
   * Lists a call of every bar-level operator, with a short and a long lookback, and nested ones.
   */
  public static Stream<String> listCases() {
    return Stream.concat(
        OperatorCatalog.getDefinitions().stream().flatMap(OperatorCases::listCalls),
        COMPOUND_CASES.stream());
  }

  /** A path keeps its own window. */
  public static Plan compileCase(String name, int windowBarCount) {
    FlowSource source =
        name.endsWith(".flow")
            ? FlowSource.load(Path.of(System.getProperty("fenceline.root", "."), name))
            : FlowSource.of(HEADER + "window %sd\noutput z = %s".formatted(windowBarCount, name));
    return FlowCompiler.compile(source, Map.of(), CATALOG).plan();
  }

  public static TestDataset createDataset(String name, String... columnNames) {
    return new TestDataset(
        name,
        new Schema(
            Stream.of(columnNames)
                .map(column -> new Schema.Column(column, ColumnType.FLOAT64))
                .toList()),
        List.of());
  }

  private static Stream<String> listCalls(OperatorDefinition operator) {
    if (EnumSet.of(Family.AGGREGATE, Family.RECORD_JOIN, Family.SPECIAL)
        .contains(operator.getFamily())) {
      return Stream.empty();
    }
    // Subtracting from x gives every result a row for each key.
    String prefix =
        EnumSet.of(TypingRule.GLOBAL, TypingRule.NEVER_KEY_BOUND).contains(operator.getTypingRule())
            ? "x - "
            : "";
    return Stream.of(20, 250).map(n -> prefix + formatCall(operator, n)).distinct();
  }

  /** Formats a call of x and y with only the required arguments, whose integers are {@code n}. */
  public static String formatCall(OperatorDefinition operator, int n) {
    if (operator.getName().equals("cs_optimize")) {
      return "cs_optimize(x, [y / 100], [0.01], 1, lower = -1, upper = 1, budget = 0)";
    }
    List<String> arguments = new ArrayList<>();
    for (Parameter parameter :
        operator.getParameters().stream().filter(Parameter::required).toList()) {
      arguments.add(
          switch (parameter.kind()) {
            case INTEGER -> Integer.toString(n);
            case NUMBER -> "0.9";
            case LIST_POSITION -> "1";
            case VALUE_LIST -> "[y, y * y]";
            default -> arguments.isEmpty() ? "x" : "y";
          });
    }
    return operator.getName().matches("\\W+|and|or")
        ? String.join(" " + operator + " ", arguments)
        : operator + "(" + String.join(", ", arguments) + ")";
  }
}
