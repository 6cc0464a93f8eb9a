package io.fenceline.flow.check;

import io.fenceline.flow.kernel.NoiseFloor;
import io.fenceline.flow.kernel.SumKernel;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;

/**
 * Adds the options that select the numerical corrections of language version 6. Options are hashed,
 * so only the calls that a correction can change get a new id.
 */
final class CorrectionOptions {
  private CorrectionOptions() {}

  static Options addOptions(OperatorDefinition operator, Options options, LanguageVersion version) {
    if (!version.isAtLeast(LanguageVersion.V6) || !OperatorCatalog.isAnalyzed(operator)) {
      return options;
    }
    return switch (operator.getName()) {
      case "ts_beta", "ts_corr", "ts_skew", "ts_kurtosis", "cs_corr", "cs_zscore" ->
          options.with(NoiseFloor.OPTION, 1.0);
      case "cs_mean" ->
          options.contains("weight") ? options : options.with(SumKernel.SUBNORMAL_OPTION, 1.0);
      default -> isCenteredRegression(options) ? options.with(NoiseFloor.OPTION, 1.0) : options;
    };
  }

  /** Tells whether the operands after the first are regressors, whose noise gives huge slopes. */
  static boolean hasTestedRegressors(BoundCall call, LanguageVersion version) {
    return version.isAtLeast(LanguageVersion.V6)
        && OperatorCatalog.isAnalyzed(call.getOperator())
        && (call.getOperator().getName().equals("ts_beta")
            || isCenteredRegression(call.getOptions()));
  }

  /** With a ridge or without an intercept, a constant regressor is not singular. */
  private static boolean isCenteredRegression(Options options) {
    return options.contains("ridge")
        && options.getDouble("ridge") == 0
        && (!options.contains("intercept") || options.getInt("intercept") != 0);
  }
}
