package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.CrossSectionKernels;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.kernel.SlopeKernel;
import io.fenceline.flow.kernel.TopKernel;
import io.fenceline.flow.kernel.WeightedRegressions;
import java.util.List;
import java.util.Map;

/** Defines the operators that read all keys of one bar. */
final class CrossSectionOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          defineStatistic("cs_sum", "The sum.", "x").kernel(_ -> CrossSectionKernels.createSum()),
          defineStatistic(
                  "cs_mean",
                  "The mean. With a weight, that of the members whose weight is positive.",
                  "x")
              .kernel(options ->
                  options.contains("weight")
                      ? WeightedRegressions.createMean()
                      : CrossSectionKernels.createMean())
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
              .kernel(_ -> CrossSectionKernels.createMomentStatistic(MomentStatistic.CORRELATION)),
          defineStatistic("cs_slope", "Slope i, from 1, of the regression of y on the x.", "y")
              .kernel(SlopeKernel::of)
              .parameters(Parameter.REGRESSORS, Parameter.listPosition("i", 1))
              .parameters(Parameter.INTERCEPT, Parameter.RIDGE, Parameter.WEIGHT),
          defineTransform("cs_demean", "x - mean.", "x")
              .kernel(_ -> CrossSectionKernels.createCentering(false)),
          defineTransform("cs_zscore", "(x - mean) / standard deviation.", "x")
              .kernel(_ -> CrossSectionKernels.createCentering(true)),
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
                  Parameter.REGRESSORS, Parameter.INTERCEPT, Parameter.RIDGE, Parameter.WEIGHT));

  private CrossSectionOperators() {}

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
