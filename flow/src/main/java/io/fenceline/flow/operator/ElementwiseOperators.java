package io.fenceline.flow.operator;

import java.util.List;

/** Defines the operators that combine the values of one record, or of one key and bar. */
final class ElementwiseOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          defineBinary("+", "The sum."),
          defineBinary("-", "The difference."),
          defineBinary("*", "The product."),
          defineBinary("/", "The quotient; null if y is 0."),
          defineUnary("negate", "The negation, also written `-x`."),
          defineBinary("<", "1 if x is less than y, else 0."),
          defineBinary("<=", "1 if x is at most y, else 0."),
          defineBinary(">", "1 if x is greater than y, else 0."),
          defineBinary(">=", "1 if x is at least y, else 0."),
          define("==", "1 if two numbers or two strings are equal, else 0.").anyValues("x", "y"),
          define("!=", "1 if two numbers or two strings differ, else 0.").anyValues("x", "y"),
          defineBinary("and", "1 if both are non-zero, else 0; null if either is null."),
          defineBinary("or", "1 if either is non-zero, else 0; null if either is null."),
          defineUnary("not", "1 if x is 0, else 0."),
          defineUnary("abs", "The absolute value."),
          defineUnary("sign", "-1, 0 or 1."),
          defineUnary("floor", "The greatest integer that is at most x."),
          defineUnary("sqrt", "The square root."),
          defineUnary("log", "The natural logarithm."),
          defineUnary("exp", "e to the power x."),
          defineUnary("tanh", "The hyperbolic tangent."),
          defineBinary("pow", "x to the power y."),
          defineBinary("least", "The smaller of x and y."),
          defineBinary("greatest", "The greater of x and y."),
          define("clip", "`least(greatest(x, low), high)`.").values("x", "low", "high"),
          define("if", "a if c is non-zero, b if c is 0, and null if c is null.")
              .values("c", "a", "b")
              .typing(TypingRule.CONDITIONAL),
          define("coalesce", "The first argument that is not null.")
              .values("a")
              .parameters(Parameter.of("b", Parameter.Kind.VARIADIC))
              .typing(TypingRule.ALL_ARGUMENTS),
          define("is_null", "1 if the number or string x is null, else 0; never null.")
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
