package io.fenceline.flow.operator;

import static io.fenceline.flow.kernel.ElementwiseKernels.fromBinary;
import static io.fenceline.flow.kernel.ElementwiseKernels.fromComparison;
import static io.fenceline.flow.kernel.ElementwiseKernels.fromUnary;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.ElementwiseKernels;
import java.util.List;

/** Defines the operators that combine the values of one record, or of one key and bar. */
final class ElementwiseOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          defineBinary("+", "The sum.").kernel(_ -> (ElementwiseKernel) ElementwiseKernels::add),
          defineBinary("-", "The difference.")
              .kernel(_ -> (ElementwiseKernel) ElementwiseKernels::subtract),
          defineBinary("*", "The product.")
              .kernel(_ -> (ElementwiseKernel) ElementwiseKernels::multiply),
          defineBinary("/", "The quotient; null if y is 0.")
              .kernel(_ -> (ElementwiseKernel) ElementwiseKernels::divide),
          defineUnary("negate", "The negation, also written `-x`.").kernel(_ -> fromUnary(x -> -x)),
          defineBinary("<", "1 if x is less than y, else 0.")
              .kernel(_ -> fromComparison((x, y) -> x < y)),
          defineBinary("<=", "1 if x is at most y, else 0.")
              .kernel(_ -> fromComparison((x, y) -> x <= y)),
          defineBinary(">", "1 if x is greater than y, else 0.")
              .kernel(_ -> fromComparison((x, y) -> x > y)),
          defineBinary(">=", "1 if x is at least y, else 0.")
              .kernel(_ -> fromComparison((x, y) -> x >= y)),
          define("==", "1 if two numbers or two strings are equal, else 0.")
              .kernel(_ -> fromComparison((x, y) -> x == y))
              .anyValues("x", "y"),
          define("!=", "1 if two numbers or two strings differ, else 0.")
              .kernel(_ -> fromComparison((x, y) -> x != y))
              .anyValues("x", "y"),
          defineBinary("and", "1 if both are non-zero, else 0; null if either is null.")
              .kernel(_ -> fromComparison((x, y) -> x != 0 && y != 0)),
          defineBinary("or", "1 if either is non-zero, else 0; null if either is null.")
              .kernel(_ -> fromComparison((x, y) -> x != 0 || y != 0)),
          defineUnary("not", "1 if x is 0, else 0.").kernel(_ -> fromUnary(x -> x == 0 ? 1 : 0)),
          defineUnary("abs", "The absolute value.").kernel(_ -> fromUnary(Math::abs)),
          defineUnary("sign", "-1, 0 or 1.").kernel(_ -> fromUnary(Math::signum)),
          defineUnary("floor", "The greatest integer that is at most x.")
              .kernel(_ -> fromUnary(Math::floor)),
          defineUnary("sqrt", "The square root.").kernel(_ -> fromUnary(Math::sqrt)),
          defineUnary("log", "The natural logarithm.").kernel(_ -> fromUnary(StrictMath::log)),
          defineUnary("exp", "e to the power x.").kernel(_ -> fromUnary(StrictMath::exp)),
          defineUnary("tanh", "The hyperbolic tangent.").kernel(_ -> fromUnary(StrictMath::tanh)),
          defineBinary("pow", "x to the power y.").kernel(_ -> fromBinary(StrictMath::pow)),
          defineBinary("least", "The smaller of x and y.").kernel(_ -> fromBinary(Math::min)),
          defineBinary("greatest", "The greater of x and y.").kernel(_ -> fromBinary(Math::max)),
          define("clip", "`least(greatest(x, low), high)`.")
              .kernel(_ -> (ElementwiseKernel) ElementwiseKernels::clip)
              .values("x", "low", "high"),
          define("if", "a if c is non-zero, b if c is 0, and null if c is null.")
              .kernel(_ -> (ElementwiseKernel) ElementwiseKernels::selectBranch)
              .values("c", "a", "b")
              .typing(TypingRule.CONDITIONAL),
          define("coalesce", "The first argument that is not null.")
              .kernel(_ -> (ElementwiseKernel) ElementwiseKernels::coalesce)
              .values("a")
              .parameters(Parameter.of("b", Parameter.Kind.VARIADIC))
              .typing(TypingRule.ALL_ARGUMENTS),
          define("is_null", "1 if the number or string x is null, else 0; never null.")
              .kernel(_ -> (ElementwiseKernel) ElementwiseKernels::testNull)
              .anyValues("x")
              .typing(TypingRule.NEVER_KEY_BOUND));

  private ElementwiseOperators() {}

  private static OperatorDefinition.Builder define(String name, String description) {
    return OperatorDefinition.define(Family.ELEMENTWISE, name, description);
  }

  private static OperatorDefinition.Builder defineUnary(String name, String description) {
    return define(name, description).values("x");
  }

  private static OperatorDefinition.Builder defineBinary(String name, String description) {
    return define(name, description).values("x", "y");
  }
}
