package io.fenceline.flow.check;

import io.fenceline.flow.plan.RecordExpression;
import java.util.List;
import java.util.Set;

/**
 * How a value changes if every {@code adjustment_factor} is multiplied by f: it is multiplied by f
 * to the {@code power}, or grows by {@code logPower} times log(f). A return has neither. Where the
 * dependence is unknown, both are 0.
 */
record FactorPower(double power, double logPower) {
  static final FactorPower NONE = new FactorPower(0, 0);

  /** The operators whose result is in the unit of their first operand. */
  private static final Set<String> LEVELS =
      Set.of(
          "abs",
          "floor",
          "lag",
          "ffill",
          "first_release",
          "at_key",
          "ts_mean",
          "ts_min",
          "ts_max",
          "ts_median",
          "ts_quantile",
          "ts_ewma",
          "ts_decay_linear",
          "ts_forecast",
          "panel_forecast");

  FactorPower {
    power += 0.0;
    logPower += 0.0;
  }

  /** {@code operands} has the powers of the call's operands. */
  static FactorPower deriveFromCall(BoundCall call, List<FactorPower> operands) {
    String name = call.getOperator().getName();
    FactorPower x = operands.isEmpty() ? NONE : operands.getFirst();
    FactorPower y = operands.isEmpty() ? NONE : operands.getLast();
    return switch (name) {
      case "adjustment_factor" -> new FactorPower(1, 0);
      case "*" -> new FactorPower(x.power + y.power, 0);
      case "/" -> new FactorPower(x.power - y.power, 0);
      case "+" -> new FactorPower(x.power == 0 ? y.power : x.power, x.logPower + y.logPower);
      case "-" -> new FactorPower(x.power == 0 ? y.power : x.power, x.logPower - y.logPower);
      case "negate" -> new FactorPower(x.power, -x.logPower);
      case "log" -> new FactorPower(0, x.power);
      case "exp" -> new FactorPower(x.logPower, 0);
      case "sqrt" -> new FactorPower(x.power / 2, 0);
      case "ts_var" -> new FactorPower(2 * x.power, 0);
      case "ts_cov" -> new FactorPower(x.power + y.power, 0);
      case "pow" ->
          call.getOperands().getLast().findConstant()
                      instanceof RecordExpression.Constant(double exponent)
                  && x.power != 0
              ? new FactorPower(x.power * exponent, 0)
              : NONE;
      case "diff", "ts_sum", "ts_std" -> new FactorPower(x.power, 0);
      case "if", "coalesce", "least", "greatest", "clip" ->
          operands.stream()
              .skip(name.equals("if") ? 1 : 0)
              .filter(operand -> !operand.equals(NONE))
              .findFirst()
              .orElse(NONE);
      default -> LEVELS.contains(name) ? x : NONE;
    };
  }
}
