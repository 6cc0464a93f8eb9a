package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.StringKernels;
import java.util.List;

/** Defines the operators that have a plan node of their own. */
final class SpecialOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          define(
                  "at_key",
                  "The key-bound number or string x of [another key](language.md#other-keys), which a string names: `at_key(ret, \"SPY\")` or `at_key(close, underlying)`.")
              .anyValues("x")
              .parameters(Parameter.of("key", Parameter.Kind.STRING)),
          define("key", "The key, as a string.").since(LanguageVersion.V5),
          define("key_part", "Part i, from 1, of a composite key; null if the key has fewer parts.")
              .since(LanguageVersion.V5)
              .parameters(
                  Parameter.integer("i", 1, 64),
                  Parameter.of("separator", Parameter.Kind.SEPARATOR).withDefault("\":\""))
              .kernel(StringKernels::createPartSelector),
          define("concat", "The string a followed by the string b.")
              .since(LanguageVersion.V5)
              .parameters(
                  Parameter.of("a", Parameter.Kind.STRING),
                  Parameter.of("b", Parameter.Kind.STRING))
              .kernel(_ -> StringKernels.CONCATENATION),
          defineTimeParser().since(LanguageVersion.V6).kernel(_ -> StringKernels.TIME_PARSER),
          define("bar_end", "The [time](language.md#times) at which the bar ends.")
              .since(LanguageVersion.V5)
              .typing(TypingRule.GLOBAL),
          define(
                  "first_release",
                  "At each bar, x as it was first seen: over the records known at the bar's end plus the delay. Later revisions do not change it.")
              .values("x"),
          define(
                  "restated",
                  "x itself. Inside `lag`, `diff` or a forecast's regressor, it says that earlier bars are [meant as restated](language.md#lags-that-can-look-ahead). It changes no flow id.")
              .since(LanguageVersion.V5)
              .values("x"),
          define(
                  "prior",
                  "The value of a [state](state.md) at the previous bar, even if the state is declared later; null at the first bar.")
              .since(LanguageVersion.V2)
              .values("state"),
          define(
                  "adjustment_factor",
                  "The product of a dataset's column over the event times from the bar's end to the window's end; 1 if there are none. `close / adjustment_factor(splits.ratio)` is the split-adjusted price, which the statement [`adjust`](language.md#adjusted-prices) gives by itself.")
              .values("column"),
          define(
                  "split_invariant",
                  "x itself, per bar or per record. It tells the compiler that no split changes x; see [adjusted prices](language.md#adjusted-prices).")
              .since(LanguageVersion.V5)
              .values("x"),
          define(
                  "bar_index",
                  "The bar's number in the calendar, from 0. Without a calendar, its end divided by the bar duration.")
              .typing(TypingRule.GLOBAL),
          define("bar_of_session", "The bar's number in its session, from 0. Needs a calendar.")
              .typing(TypingRule.GLOBAL),
          define("month", "The month of the bar's [date](language.md#dates), from 1 to 12.")
              .since(LanguageVersion.V2)
              .typing(TypingRule.GLOBAL),
          define("day_of_week", "The day of the bar's date, from 1 for Monday to 7.")
              .since(LanguageVersion.V2)
              .typing(TypingRule.GLOBAL),
          define(
                  "sessions_left_in_month",
                  "The number of later sessions in the month of the bar's date; null if the calendar ends before the month does. Needs a calendar.")
              .since(LanguageVersion.V2)
              .typing(TypingRule.GLOBAL),
          define("cs_slopes", "The list of `cs_slope` for each of the x.")
              .since(LanguageVersion.V5)
              .values("y")
              .parameters(
                  Parameter.REGRESSORS,
                  Parameter.BY,
                  Parameter.INTERCEPT,
                  Parameter.RIDGE,
                  Parameter.WEIGHT,
                  Parameter.FIXED_EFFECTS),
          define(
                  "ts_cov_matrix",
                  "The list of `ts_cov` for each pair of the x, as a lower triangle by rows: (x1, x1), (x2, x1), (x2, x2), (x3, x1) and so on.")
              .since(LanguageVersion.V5)
              .parameters(
                  Parameter.valueList("x", CrossSectionOperators.MAX_FACTOR_COUNT),
                  Parameter.N,
                  Parameter.MIN_COUNT,
                  Parameter.SCOPE),
          define(
                  "predict",
                  "The prediction of the version of an XGBoost, LightGBM or ONNX [model](models.md) that is known at the as-of time. A null feature is a missing value; the result is null if all key-bound features are, or if no version is known.")
              .parameters(Parameter.of("model", Parameter.Kind.INPUT), Parameter.REGRESSORS));

  private SpecialOperators() {}

  static OperatorDefinition.Builder defineTimeParser() {
    return define(
            "parse_time",
            "The [time](language.md#times) of an ISO 8601 date or timestamp, per bar or per record; null for any other string.")
        .parameters(Parameter.of("text", Parameter.Kind.STRING));
  }

  private static OperatorDefinition.Builder define(String name, String description) {
    return OperatorDefinition.define(Family.SPECIAL, name, description);
  }
}
