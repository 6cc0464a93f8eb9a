package io.fenceline.flow.operator;

import java.util.List;

/** Defines the operators that have a plan node of their own. */
final class SpecialOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          define(
                  "at_key",
                  "The key-bound x of the named key, for every key: `at_key(ret, \"SPY\")`.")
              .values("x")
              .parameters(Parameter.of("key", Parameter.Kind.TEXT))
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
                  "The value of a [state](pipelines.md#state) at the previous bar, even if the state is declared later; null at the first bar.")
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
          define(
                  "predict",
                  "The prediction of the version of an XGBoost or LightGBM model that is known at the as-of time. A null feature is a missing value; the result is null if all key-bound features are, or if no version is known.")
              .parameters(Parameter.of("model", Parameter.Kind.INPUT), Parameter.REGRESSORS));

  private SpecialOperators() {}

  private static OperatorDefinition.Builder define(String name, String description) {
    return OperatorDefinition.define(Family.SPECIAL, name, description);
  }
}
