package io.fenceline.flow.check;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The proved change of a value if the {@code adjustment_factor} with the hash {@code factor} is
 * multiplied by f. Unlike {@link FactorPower}, whose results stored flows rely on, it follows
 * scaled logarithms, and distinguishes an unknown dependence from none.
 */
record FactorDependence(Kind kind, double coefficient, @Nullable ContentHash factor) {
  enum Kind {
    UNKNOWN,
    /** Reads no factor, but can cancel one: the current bar's raw and adjusted prices are equal. */
    UNADJUSTED,
    /** A constant, a return, or a state's prior value. */
    INVARIANT,
    FACTOR,
    /** Is multiplied by f to the power {@code coefficient}. */
    POWER,
    /** Grows by {@code coefficient} times log(f). */
    LOGARITHM,
    /** As {@link #LOGARITHM}, but only the sign of {@code coefficient} is known. */
    MONOTONIC
  }

  static final FactorDependence UNKNOWN = new FactorDependence(Kind.UNKNOWN, 0, null);
  static final FactorDependence UNADJUSTED = new FactorDependence(Kind.UNADJUSTED, 0, null);
  static final FactorDependence INVARIANT = new FactorDependence(Kind.INVARIANT, 0, null);

  /** Coefficients cancel up to the rounding of decimal weights, such as 0.333 for a third. */
  private static final double CANCELLATION_TOLERANCE = 0.01;

  boolean isProvedDependent() {
    return coefficient != 0;
  }

  /**
   * {@code operands} has the dependences of the operands of {@code call}, which gave {@code term}.
   */
  static FactorDependence deriveFromCall(
      BoundCall call, Term term, List<FactorDependence> operands) {
    String name = call.getOperator().getName();
    if (name.equals("adjustment_factor")) {
      return new FactorDependence(Kind.FACTOR, 1, term.getHash());
    }
    List<FactorDependence> values =
        IntStream.range(0, operands.size())
            .filter(index -> isValueOperand(call, index))
            .mapToObj(operands::get)
            .toList();
    long factorCount =
        values.stream().map(FactorDependence::factor).filter(Objects::nonNull).distinct().count();
    // Two factors can be each other's reciprocals.
    if (values.contains(UNKNOWN) || factorCount > 1) {
      return UNKNOWN;
    }
    if (factorCount == 0) {
      return values.contains(UNADJUSTED) ? UNADJUSTED : INVARIANT;
    }
    FactorDependence x = operands.getFirst();
    FactorDependence y = operands.getLast();
    return switch (name) {
      case "*" -> deriveProduct(call, x, y, 1);
      case "/" -> deriveProduct(call, x, y, -1);
      case "+" -> deriveSum(x, y);
      case "-" -> deriveSum(x, y.scaleValue(-1));
      case "diff" -> deriveSum(x, x.scaleValue(-1));
      case "negate" -> x.scaleValue(-1);
      case "log" -> x.kind == Kind.POWER ? x.withForm(Kind.LOGARITHM, x.coefficient) : UNKNOWN;
      case "exp" -> x.kind == Kind.LOGARITHM ? x.withForm(Kind.POWER, x.coefficient) : UNKNOWN;
      case "sqrt" -> x.raiseToPower(0.5);
      case "pow" -> x.raiseToPower(getConstant(call, 1));
      case "ts_std", "ts_var" -> x.kind == Kind.LOGARITHM ? INVARIANT : UNKNOWN;
      case "ts_sum" -> x.isAdditive() ? x.withForm(Kind.MONOTONIC, x.coefficient) : x.scaleValue(1);
      case "lag",
          "ffill",
          "ts_mean",
          "ts_min",
          "ts_max",
          "ts_median",
          "ts_quantile",
          "ts_ewma",
          "ts_decay_linear" ->
          x.scaleValue(1);
      case "if", "coalesce", "least", "greatest", "clip" ->
          values.stream()
              .map(value -> value.scaleValue(1))
              .reduce(FactorDependence::mergeBranches)
              .orElse(UNKNOWN);
      default -> UNKNOWN;
    };
  }

  /** Derives x times y to the power {@code exponent}, which is 1 or -1. */
  private static FactorDependence deriveProduct(
      BoundCall call, FactorDependence x, FactorDependence y, int exponent) {
    if (!Double.isNaN(getConstant(call, 1))) {
      return x.scaleValue(exponent == 1 ? getConstant(call, 1) : 1 / getConstant(call, 1));
    }
    if (!Double.isNaN(getConstant(call, 0))) {
      return (exponent == 1 ? y : y.raiseToPower(-1)).scaleValue(getConstant(call, 0));
    }
    FactorDependence dependent = x.isProvedDependent() ? x : y;
    Kind otherKind = x.isProvedDependent() ? y.kind : x.kind;
    boolean isPower =
        switch (dependent.kind) {
          case FACTOR -> otherKind == Kind.UNADJUSTED;
          case POWER -> otherKind == Kind.POWER || otherKind == Kind.INVARIANT;
          default -> false;
        };
    return isPower
        ? dependent.withForm(Kind.POWER, addCoefficients(x.coefficient, exponent * y.coefficient))
        : UNKNOWN;
  }

  private static FactorDependence deriveSum(FactorDependence x, FactorDependence y) {
    if (x.kind == Kind.LOGARITHM && y.kind == Kind.LOGARITHM) {
      return x.withForm(Kind.LOGARITHM, addCoefficients(x.coefficient, y.coefficient));
    }
    if (x.isAdditive() && y.equals(INVARIANT)) {
      return x;
    }
    return y.isAdditive() && x.equals(INVARIANT) ? y : mergeBranches(x, y);
  }

  /** Returns the dependence that both x and y have, which no other choice between them reverses. */
  private static FactorDependence mergeBranches(FactorDependence x, FactorDependence y) {
    if (x.equals(y)) {
      return x.scaleValue(1);
    }
    FactorDependence dependent = x.isProvedDependent() ? x : y;
    return x.isAdditive() && y.isAdditive() && x.coefficient * y.coefficient >= 0
        ? dependent.withForm(Kind.MONOTONIC, dependent.coefficient)
        : UNKNOWN;
  }

  private static double addCoefficients(double x, double y) {
    return Math.abs(x + y) <= CANCELLATION_TOLERANCE * (Math.abs(x) + Math.abs(y)) ? 0 : x + y;
  }

  private boolean isAdditive() {
    return kind == Kind.INVARIANT || kind == Kind.LOGARITHM || kind == Kind.MONOTONIC;
  }

  /** Returns the dependence of this value times {@code multiplier}, at this or an earlier bar. */
  private FactorDependence scaleValue(double multiplier) {
    if (isAdditive()) {
      return withForm(kind, coefficient * multiplier);
    }
    return kind == Kind.POWER && multiplier != 0 ? this : UNKNOWN;
  }

  private FactorDependence raiseToPower(double exponent) {
    return kind == Kind.POWER ? withForm(kind, coefficient * exponent) : UNKNOWN;
  }

  private FactorDependence withForm(Kind newKind, double newCoefficient) {
    if (!Double.isFinite(newCoefficient)) {
      return UNKNOWN;
    }
    return newCoefficient == 0 ? INVARIANT : new FactorDependence(newKind, newCoefficient, factor);
  }

  /** Returns false for null, a condition, and a branch that a constant condition excludes. */
  private static boolean isValueOperand(BoundCall call, int operandIndex) {
    if (call.getOperands().get(operandIndex).findConstant() != null
        && Double.isNaN(getConstant(call, operandIndex))) {
      return false;
    }
    if (!call.getOperator().getName().equals("if")) {
      return true;
    }
    double condition = getConstant(call, 0);
    return Double.isNaN(condition) ? operandIndex > 0 : operandIndex == (condition == 0 ? 2 : 1);
  }

  /** Returns NaN if the operand is not a numeric constant. */
  private static double getConstant(BoundCall call, int operandIndex) {
    return call.getOperands().get(operandIndex).findConstant()
            instanceof RecordExpression.Constant(double value)
        ? value
        : Double.NaN;
  }
}
