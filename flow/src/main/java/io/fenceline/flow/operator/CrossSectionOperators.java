package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.CrossSectionKernels;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.kernel.SlopeKernel;
import io.fenceline.flow.kernel.SumKernel;
import io.fenceline.flow.kernel.TopKernel;
import io.fenceline.flow.kernel.WeightedRegressions;
import io.fenceline.flow.portfolio.PortfolioKernel;
import java.util.List;
import java.util.Map;

/** Defines the operators that read all keys of one bar. */
final class CrossSectionOperators {
  static final int MAX_FACTOR_COUNT = 64;
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          defineStatistic("cs_sum", "The sum.", "x")
              .since(LanguageVersion.V5)
              .kernel(options -> new SumKernel(false, options)),
          defineStatistic(
                  "cs_mean",
                  "The mean. With a weight, that of the members whose weight is positive.",
                  "x")
              .since(LanguageVersion.V5)
              .kernel(options ->
                  options.contains("weight")
                      ? WeightedRegressions.createMean()
                      : new SumKernel(true, options))
              .parameters(Parameter.WEIGHT),
          defineStatistic("cs_median", "The quantile 0.5.", "x")
              .since(LanguageVersion.V5)
              .kernel(_ -> CrossSectionKernels.createQuantile(new Options(Map.of("q", 0.5)))),
          defineStatistic("cs_min", "The minimum.", "x")
              .kernel(_ -> CrossSectionKernels.createExtreme(-1)),
          defineStatistic("cs_max", "The maximum.", "x")
              .kernel(_ -> CrossSectionKernels.createExtreme(1)),
          defineStatistic(
                  "cs_std",
                  "The sample standard deviation; null below 2 members, exactly 0 if x is constant.",
                  "x")
              .kernel(_ -> CrossSectionKernels.createMomentStatistic(MomentStatistic.DEVIATION)),
          defineStatistic("cs_count", "The number of members.", "x")
              .kernel(_ -> (CrossSectionKernel.Statistic) (_, count) -> count),
          defineStatistic(
                  "cs_quantile", "The quantile q, from 0 to 1, with linear interpolation.", "x")
              .kernel(CrossSectionKernels::createQuantile)
              .parameters(Parameter.QUANTILE),
          defineStatistic(
                  "cs_corr",
                  "Pearson's correlation, within [-1, 1]; null if x or y is constant.",
                  "x",
                  "y")
              .since(LanguageVersion.V2)
              .kernel(options ->
                  CrossSectionKernels.createMomentStatistic(MomentStatistic.CORRELATION, options)),
          defineStatistic("cs_slope", "Slope i, from 1, of the regression of y on the x.", "y")
              .kernel(SlopeKernel::of)
              .parameters(Parameter.REGRESSORS, Parameter.listPosition("i", 1))
              .parameters(
                  Parameter.INTERCEPT, Parameter.RIDGE, Parameter.WEIGHT, Parameter.FIXED_EFFECTS),
          defineStatistic(
                  "cs_intercept",
                  "The intercept of that regression. With `fixed_effects`, that of the key's own group.",
                  "y")
              .since(LanguageVersion.V5)
              .parameters(
                  Parameter.REGRESSORS, Parameter.RIDGE, Parameter.WEIGHT, Parameter.FIXED_EFFECTS),
          defineTransform("cs_demean", "x - mean.", "x")
              .kernel(options -> CrossSectionKernels.createCentering(false, options)),
          defineTransform("cs_zscore", "(x - mean) / standard deviation.", "x")
              .kernel(options -> CrossSectionKernels.createCentering(true, options)),
          defineTransform(
                  "cs_rank", "The average rank (from 1), divided by the number of members.", "x")
              .kernel(_ -> new RankKernel()),
          defineTransform(
                  "cs_top",
                  "1 for the n greatest, with ties resolved by ascending key; 0 for the other members.",
                  "x")
              .kernel(options -> new TopKernel(options.getInt("n")))
              .parameters(Parameter.integer("n", 0, Integer.MAX_VALUE)),
          defineTransform("cs_residual", "The residual of the regression of y on the x.", "y")
              .kernel(options ->
                  options.contains("weight")
                      ? WeightedRegressions.createResidual(options)
                      : CrossSectionKernels.createResidual(options))
              .parameters(
                  Parameter.REGRESSORS,
                  Parameter.INTERCEPT,
                  Parameter.RIDGE,
                  Parameter.WEIGHT,
                  Parameter.FIXED_EFFECTS),
          defineOptimizer()
              .since(LanguageVersion.V6)
              .kernel(options -> PortfolioKernel.of(options, false)));

  private CrossSectionOperators() {}

  static OperatorDefinition.Builder defineOptimizer() {
    return OperatorDefinition.define(
            Family.CROSS_SECTION,
            "cs_optimize",
            "The weight in the [optimal portfolio](portfolios.md) under a factor risk model with the exposures x.")
        .values("alpha")
        .parameters(
            Parameter.valueList("x", MAX_FACTOR_COUNT),
            Parameter.valueList("covariance", PortfolioKernel.countCovariances(MAX_FACTOR_COUNT)))
        .values("specific_variance")
        .parameters(
            Parameter.number("risk_aversion", Double.MIN_VALUE, Double.MAX_VALUE).withDefault("1"),
            Parameter.of("lower", Parameter.Kind.VALUE).withDefault(null),
            Parameter.of("upper", Parameter.Kind.VALUE).withDefault(null),
            Parameter.number("budget", -1e14, 1e14).withDefault(null),
            Parameter.valueList("neutral", MAX_FACTOR_COUNT).withDefault(null),
            Parameter.of("neutral_groups", Parameter.Kind.GROUP).withDefault(null),
            Parameter.of("previous", Parameter.Kind.VALUE).withDefault(null),
            Parameter.of("cost", Parameter.Kind.VALUE).withDefault(null),
            Parameter.integer("strict", 0, 1).withDefault("1"))
        .typing(TypingRule.KEY_BOUND)
        .fallible();
  }

  /** With {@code by}, the compiler makes the result key-bound. */
  static OperatorDefinition.Builder defineStatistic(
      String name, String description, String... valueNames) {
    return defineTransform(name, description, valueNames).typing(TypingRule.GLOBAL);
  }

  private static OperatorDefinition.Builder defineTransform(
      String name, String description, String... valueNames) {
    return OperatorDefinition.define(Family.CROSS_SECTION, name, description)
        .values(valueNames)
        .parameters(Parameter.BY)
        .typing(TypingRule.KEY_BOUND);
  }
}
