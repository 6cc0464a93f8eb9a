package io.fenceline.flow.check;

import static io.fenceline.flow.check.SplitDegree.UNKNOWN;
import static io.fenceline.flow.check.SplitDegree.ZERO;

import io.fenceline.flow.check.SplitDegree.Form;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.RecordExpression;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The {@link SplitDegree} of each operator's result. That of an unlisted operator is unknown. */
final class SplitDegrees {
  /** Conditions, counts, ranks and normalized statistics. */
  private static final Set<String> UNITLESS_OPERATORS =
      Set.of(
          "<",
          "<=",
          ">",
          ">=",
          "==",
          "!=",
          "and",
          "or",
          "not",
          "is_null",
          "sign",
          "count",
          "latest_age",
          "parse_time",
          "ts_count",
          "ts_rank",
          "ts_argmin",
          "ts_argmax",
          "ts_corr",
          "ts_skew",
          "ts_kurtosis",
          "cs_count",
          "cs_rank",
          "cs_top",
          "cs_optimize",
          "cs_zscore",
          "cs_corr");

  private SplitDegrees() {}

  /** Returns the operator's name, or an empty one for a plug-in, which can hide a built-in. */
  static String getBuiltInName(BoundCall call) {
    return OperatorCatalog.isAnalyzed(call.getOperator()) ? call.getOperator().getName() : "";
  }

  static boolean isUnitless(BoundCall call) {
    return UNITLESS_OPERATORS.contains(getBuiltInName(call));
  }

  /** {@code operands} has the degree of each operand of {@code call}. */
  static SplitDegree deriveDegree(BoundCall call, List<SplitDegree> operands) {
    if (operands.stream().allMatch(SplitDegree::isZero)) {
      return ZERO;
    }
    SplitDegree x = operands.getFirst();
    SplitDegree y = operands.getLast();
    Options options = call.getOptions();
    return switch (getBuiltInName(call)) {
      case "*" -> deriveProduct(call, x, y, 1);
      case "/" -> deriveProduct(call, x, y, -1);
      case "+" -> x.addMultiple(y, 1);
      case "-" -> x.addMultiple(y, -1);
      case "float64" -> x;
      case "negate" -> x.scaleByConstant(-1);
      case "log" -> x.takeLogarithm();
      case "exp" -> x.takeExponential();
      case "sqrt" -> x.raiseToPower(0.5);
      case "pow" -> x.raiseToPower(getConstant(call, 1));
      case "abs", "sum" -> x.raiseToPower(1);
      // With fewer than n observations, the number of terms varies.
      case "ts_sum" ->
          x.scaleByConstant(
              options.getInt("min_count") == options.getInt("n")
                  ? options.getInt("n")
                  : Double.NaN);
      case "diff", "std", "ts_std" -> x.takeDifference();
      case "ts_var" -> x.takeDifference().raiseToPower(2);
      case "ts_cov" -> x.takeDifference().multiplyBy(y.takeDifference());
      case "ts_beta" -> x.takeDifference().multiplyBy(y.takeDifference().raiseToPower(-1));
      case "ts_forecast" -> isForecastEquivariant(options, operands) ? x : UNKNOWN;
      // Another string can name another key at each bar.
      case "at_key" ->
          call.getOperands().getLast().findConstant() instanceof RecordExpression.Text(String key)
              ? x.selectKey(key)
              : UNKNOWN;
      case "first",
          "last",
          "latest",
          "min",
          "max",
          "mean",
          "median",
          "lag",
          "ffill",
          "ts_mean",
          "ts_min",
          "ts_max",
          "ts_median",
          "ts_quantile",
          "ts_ewma",
          "ts_decay_linear" ->
          x;
      case "if" -> mergeBranches(call, operands, 1);
      case "coalesce", "least", "greatest", "clip" -> mergeBranches(call, operands, 0);
      default -> UNKNOWN;
    };
  }

  /** Derives x times y to the power {@code exponent}, which is 1 or -1. */
  private static SplitDegree deriveProduct(
      BoundCall call, SplitDegree x, SplitDegree y, int exponent) {
    double left = getConstant(call, 0);
    double right = getConstant(call, 1);
    if (!Double.isNaN(right)) {
      return x.scaleByConstant(exponent == 1 ? right : 1 / right);
    }
    return !Double.isNaN(left) && exponent == 1
        ? y.scaleByConstant(left)
        : x.multiplyBy(y.raiseToPower(exponent));
  }

  /** A ridge depends on the regressors' scale, and only an intercept absorbs their offset. */
  private static boolean isForecastEquivariant(Options options, List<SplitDegree> operands) {
    boolean hasRidge = options.getDouble("ridge") != 0;
    boolean hasIntercept = options.getDouble("intercept") != 0;
    return (!options.contains("weight") || operands.getLast().isZero())
        && operands.stream()
            .allMatch(degree ->
                switch (degree.form()) {
                  case POWER -> degree.isZero() || !hasRidge;
                  case LOGARITHM -> hasIntercept;
                  case UNKNOWN -> false;
                });
  }

  /** The constant null has every degree, and the constant 0 is every power. */
  private static SplitDegree mergeBranches(
      BoundCall call, List<SplitDegree> operands, int firstIndex) {
    boolean hasLogarithm = operands.stream().anyMatch(degree -> degree.form() == Form.LOGARITHM);
    return IntStream.range(firstIndex, operands.size())
        .filter(index ->
            !(call.getOperands().get(index).findConstant()
                    instanceof RecordExpression.Constant(double value)
                && (Double.isNaN(value) || (value == 0 && !hasLogarithm))))
        .mapToObj(operands::get)
        .reduce(SplitDegree::mergeBranches)
        .orElse(ZERO);
  }

  /** Returns NaN if the operand is not a numeric constant. */
  private static double getConstant(BoundCall call, int operandIndex) {
    return call.getOperands().get(operandIndex).findConstant()
            instanceof RecordExpression.Constant(double value)
        ? value
        : Double.NaN;
  }
}
