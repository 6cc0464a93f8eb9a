package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.CrossSectionKernels;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.LogicKernels;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.StringKernels;
import io.fenceline.flow.kernel.WeightedRegressions;
import io.fenceline.flow.kernel.panel.PanelKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.MomentKernel;
import io.fenceline.flow.kernel.series.TwoPassShapeKernel;
import io.fenceline.flow.portfolio.PortfolioKernel;
import java.util.List;

/** Defines the earlier versions of operators, which only stored flows use. */
final class SupersededOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          ElementwiseOperators.defineBinary("and", "Null if either argument is null.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testBothOrNull),
          ElementwiseOperators.defineBinary("or", "Null if either argument is null.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testEitherOrNull),
          TimeSeriesOperators.defineRolling("ts_corr", "Can exceed 1 by rounding.", "x", "y")
              .kernel(_ -> MomentKernel.forStatistic(MomentStatistic.UNCLAMPED_CORRELATION)),
          TimeSeriesOperators.defineRolling("ts_skew", "Reads every bar twice.", "x")
              .since(LanguageVersion.V2)
              .kernel(options -> new TwoPassShapeKernel(Lookback.of(options), false)),
          TimeSeriesOperators.defineRolling("ts_kurtosis", "Reads every bar twice.", "x")
              .since(LanguageVersion.V2)
              .kernel(options -> new TwoPassShapeKernel(Lookback.of(options), true)),
          TimeSeriesOperators.defineForecast(Family.PANEL, "panel_forecast", "Sums in key order.")
              .kernel(_ -> PanelKernel.ORDERED_SUMS)
              .typing(TypingRule.ANY_REGRESSOR),
          SpecialOperators.defineTimeParser()
              .since(LanguageVersion.V5)
              .kernel(_ -> StringKernels.EXTENDED_TIME_PARSER),
          CrossSectionOperators.defineOptimizer()
              .since(LanguageVersion.V5)
              .kernel(options -> PortfolioKernel.of(options, true)),
          CrossSectionOperators.defineStatistic("cs_sum", "Sums in key order.", "x")
              .kernel(_ -> CrossSectionKernels.createSum()),
          CrossSectionOperators.defineStatistic("cs_mean", "Sums in key order.", "x")
              .kernel(options ->
                  options.contains("weight")
                      ? WeightedRegressions.createMean()
                      : CrossSectionKernels.createMean())
              .parameters(Parameter.WEIGHT),
          CrossSectionOperators.defineStatistic("cs_corr", "Can exceed 1 by rounding.", "x", "y")
              .kernel(_ ->
                  CrossSectionKernels.createMomentStatistic(
                      MomentStatistic.UNCLAMPED_CORRELATION)));

  private SupersededOperators() {}
}
