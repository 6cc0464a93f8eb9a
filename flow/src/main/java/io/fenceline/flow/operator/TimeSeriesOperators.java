package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.NoiseFloor;
import io.fenceline.flow.kernel.Quantile;
import io.fenceline.flow.kernel.panel.PanelKernel;
import io.fenceline.flow.kernel.series.ExponentialDecayKernel;
import io.fenceline.flow.kernel.series.ExtremeAgeKernel;
import io.fenceline.flow.kernel.series.ForwardFillKernel;
import io.fenceline.flow.kernel.series.LinearDecayKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.MomentKernel;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.ShapeKernel;
import io.fenceline.flow.kernel.series.SimpleReduction;
import io.fenceline.flow.kernel.series.WeightedForecastKernel;
import io.fenceline.flow.kernel.series.WindowKernels;
import java.util.List;

/** Defines the operators that read the last bars. */
final class TimeSeriesOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          defineShift("lag", "x at age n.")
              .kernel(options -> new WindowKernels.Lag(options.getInt("n"))),
          defineShift("diff", "`x - lag(x, n)`.")
              .kernel(options -> new WindowKernels.Difference(options.getInt("n"))),
          defineShift("ffill", "The newest x of age 0 to n that is not null.")
              .kernel(_ -> new ForwardFillKernel()),
          defineRolling("ts_sum", "The sum.", "x").kernel(_ -> SimpleReduction.SUM),
          defineRolling("ts_product", "The product.", "x").kernel(_ -> SimpleReduction.PRODUCT),
          defineRolling("ts_mean", "The mean.", "x").kernel(_ -> SimpleReduction.MEAN),
          defineRolling("ts_min", "The minimum.", "x").kernel(_ -> SimpleReduction.MIN),
          defineRolling("ts_max", "The maximum.", "x").kernel(_ -> SimpleReduction.MAX),
          defineRolling("ts_count", "The number of observations.", "x")
              .kernel(_ -> SimpleReduction.COUNT),
          defineRolling(
                  "ts_var",
                  "The sample variance; null below 2 observations, exactly 0 if x is constant.",
                  "x")
              .kernel(_ -> MomentKernel.forStatistic(MomentStatistic.VARIANCE)),
          defineRolling("ts_std", "The square root of `ts_var`.", "x")
              .kernel(_ -> MomentKernel.forStatistic(MomentStatistic.DEVIATION)),
          defineRolling(
                  "ts_skew",
                  "The sample skewness, corrected for bias; null below 3 observations, or if x is constant.",
                  "x")
              .since(LanguageVersion.V3)
              .kernel(options -> new ShapeKernel(false, NoiseFloor.isApplied(options))),
          defineRolling(
                  "ts_kurtosis",
                  "The sample excess kurtosis, corrected for bias; null below 4 observations, or if x is constant.",
                  "x")
              .since(LanguageVersion.V3)
              .kernel(options -> new ShapeKernel(true, NoiseFloor.isApplied(options))),
          defineRolling(
                  "ts_cov",
                  "The sample covariance; null below 2 observations, exactly 0 if x or y is constant.",
                  "x",
                  "y")
              .kernel(_ -> MomentKernel.forStatistic(MomentStatistic.COVARIANCE)),
          defineRolling(
                  "ts_corr",
                  "Pearson's correlation, within [-1, 1]; null if x or y is constant.",
                  "x",
                  "y")
              .since(LanguageVersion.V2)
              .kernel(options -> MomentKernel.forStatistic(MomentStatistic.CORRELATION, options)),
          defineRolling("ts_beta", "cov(y, x) / var(x); null if x is constant.", "y", "x")
              .kernel(options -> MomentKernel.forStatistic(MomentStatistic.BETA, options)),
          defineRolling(
                  "ts_quantile", "The quantile q, from 0 to 1, with linear interpolation.", "x")
              .kernel(options -> new QuantileKernel(new Quantile(options.getDouble("q"))))
              .parameters(Parameter.QUANTILE),
          defineRolling("ts_median", "The quantile 0.5.", "x")
              .kernel(_ -> new QuantileKernel(new Quantile(0.5))),
          defineRolling(
                  "ts_rank",
                  "The average rank (from 1) of the current x, divided by the number of observations.",
                  "x")
              .kernel(options -> new WindowKernels.Rank(Lookback.of(options))),
          defineRolling("ts_argmin", "The age of the minimum; the newest on a tie.", "x")
              .kernel(_ -> new ExtremeAgeKernel(-1)),
          defineRolling("ts_argmax", "The age of the maximum; the newest on a tie.", "x")
              .kernel(_ -> new ExtremeAgeKernel(1)),
          defineRolling("ts_ewma", "The mean weighted by 0.5^(age / half_life).", "x")
              .kernel(options -> new ExponentialDecayKernel(options.getDouble("half_life")))
              .parameters(Parameter.number("half_life", Double.MIN_VALUE, Double.MAX_VALUE)),
          defineRolling("ts_decay_linear", "The mean weighted by n - age.", "x")
              .kernel(options -> new LinearDecayKernel(options.getInt("n"))),
          defineForecast(
                  Family.TIME_SERIES,
                  "ts_forecast",
                  "Fits y on `lag(x, horizon)` over the key's complete rows in the last n bars, and applies the fit to the current x.")
              .kernel(TimeSeriesOperators::createForecast),
          defineForecast(
                  Family.PANEL,
                  "panel_forecast",
                  "Like `ts_forecast`, with one fit over the rows of all keys. min_count counts rows, and y must be key-bound.")
              .since(LanguageVersion.V2)
              .kernel(TimeSeriesOperators::choosePanelKernel)
              .typing(TypingRule.ANY_REGRESSOR),
          defineForecast(
                  Family.TIME_SERIES,
                  "ts_coefficient",
                  "Slope i, from 1, of the fit that `ts_forecast` applies, or its intercept for i = 0.")
              .since(LanguageVersion.V2)
              .parameters(Parameter.listPosition("i", 0))
              .kernel(TimeSeriesOperators::createForecast),
          defineForecast(
                  Family.PANEL, "panel_coefficient", "The same for `panel_forecast`. It is global.")
              .since(LanguageVersion.V2)
              .parameters(Parameter.listPosition("i", 0))
              .kernel(TimeSeriesOperators::choosePanelKernel)
              .typing(TypingRule.GLOBAL));

  private TimeSeriesOperators() {}

  private static OperatorDefinition.Builder defineShift(String name, String description) {
    return OperatorDefinition.define(Family.TIME_SERIES, name, description)
        .values("x")
        .parameters(Parameter.barCount("n", 0), Parameter.SCOPE)
        .reach(options -> options.getInt("n"));
  }

  static OperatorDefinition.Builder defineRolling(
      String name, String description, String... valueNames) {
    return OperatorDefinition.define(Family.TIME_SERIES, name, description)
        .values(valueNames)
        .parameters(Parameter.N, Parameter.MIN_COUNT, Parameter.SCOPE)
        .reach(options -> options.getInt("n") - 1);
  }

  static OperatorDefinition.Builder defineForecast(Family family, String name, String description) {
    return OperatorDefinition.define(family, name, description)
        .values("y")
        .parameters(Parameter.REGRESSORS, Parameter.N, Parameter.HORIZON, Parameter.MIN_COUNT)
        .parameters(Parameter.INTERCEPT, Parameter.RIDGE, Parameter.REFIT, Parameter.WEIGHT)
        .reach(options -> options.getInt("n") - 1 + options.getInt("horizon"));
  }

  private static Kernel createForecast(Options options) {
    return options.contains("weight")
        ? new WeightedForecastKernel(options)
        : MomentKernel.forForecast(options);
  }

  private static PanelKernel choosePanelKernel(Options options) {
    return options.contains("weight") ? PanelKernel.WEIGHTED_SUMS : PanelKernel.INTEGER_SUMS;
  }
}
