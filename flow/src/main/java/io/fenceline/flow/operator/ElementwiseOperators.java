package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.ExponentialKernels;
import io.fenceline.flow.kernel.InverseNormalKernel;
import io.fenceline.flow.kernel.LogarithmKernel;
import io.fenceline.flow.kernel.LogicKernels;
import io.fenceline.flow.kernel.NormalKernels;
import java.util.List;

/** Defines the operators that combine the values of one record, or of one key and bar. */
final class ElementwiseOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          defineBinary("+", "The sum.").kernel(_ -> (ElementwiseKernel) ArithmeticKernels::add),
          defineBinary("-", "The difference.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::subtract),
          defineBinary("*", "The product.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::multiply),
          defineBinary("/", "The quotient; null if y is 0.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::divide),
          defineUnary("negate", "The negation, also written `-x`.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::negate),
          defineBinary("<", "1 if x is less than y, else 0.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testLess),
          defineBinary("<=", "1 if x is at most y, else 0.")
              .kernel(_ -> LogicKernels.negateCondition(LogicKernels::testGreater)),
          defineBinary(">", "1 if x is greater than y, else 0.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testGreater),
          defineBinary(">=", "1 if x is at least y, else 0.")
              .kernel(_ -> LogicKernels.negateCondition(LogicKernels::testLess)),
          define("==", "1 if two numbers or two strings are equal, else 0.")
              .kernel(_ -> LogicKernels.negateCondition(LogicKernels::testUnequal))
              .anyValues("x", "y"),
          define("!=", "1 if two numbers or two strings differ, else 0.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testUnequal)
              .anyValues("x", "y"),
          defineBinary("and", "0 if either is 0; otherwise null if either is null, else 1.")
              .since(LanguageVersion.V2)
              .typing(TypingRule.ALL_ARGUMENTS)
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testBoth),
          defineBinary("or", "1 if either is non-zero; otherwise null if either is null, else 0.")
              .since(LanguageVersion.V2)
              .typing(TypingRule.ALL_ARGUMENTS)
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testEither),
          defineUnary("not", "1 if x is 0, else 0.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testZero),
          defineUnary("abs", "The absolute value.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::computeAbsoluteValue),
          defineUnary("sign", "-1, 0 or 1.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::computeSign),
          defineUnary("floor", "The greatest integer that is at most x.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::computeFloor),
          defineUnary("round", "The nearest integer; the even one on a tie.")
              .since(LanguageVersion.V5)
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::roundValues),
          defineUnary(
                  "float64",
                  "x itself. It accepts the rounding of [an int64 beyond 2^53](language.md#large-integers).")
              .since(LanguageVersion.V5)
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::copyValues),
          defineUnary("sqrt", "The square root.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::computeSquareRoot),
          defineUnary("log", "The natural logarithm.").kernel(_ -> new LogarithmKernel()),
          defineUnary("exp", "e to the power x.")
              .kernel(_ -> (ElementwiseKernel) new ExponentialKernels()::computeExp),
          defineUnary("tanh", "The hyperbolic tangent.")
              .kernel(_ -> (ElementwiseKernel) new ExponentialKernels()::computeTanh),
          defineUnary(
                  "inverse_normal",
                  "The quantile x of the standard normal distribution; null unless 0 < x < 1.")
              .since(LanguageVersion.V2)
              .kernel(_ -> new InverseNormalKernel()),
          defineUnary("normal_cdf", "The probability that a standard normal variable is at most x.")
              .since(LanguageVersion.V5)
              .kernel(_ -> (ElementwiseKernel) NormalKernels::computeProbability),
          defineUnary("normal_pdf", "The density of the standard normal distribution at x.")
              .since(LanguageVersion.V5)
              .kernel(_ -> (ElementwiseKernel) NormalKernels::computeDensity),
          defineBinary("pow", "x to the power y.")
              .kernel(_ -> (ElementwiseKernel) new ExponentialKernels()::computePower),
          defineBinary("least", "The smaller of x and y.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::selectLeast),
          defineBinary("greatest", "The greater of x and y.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::selectGreatest),
          define("clip", "`least(greatest(x, low), high)`.")
              .kernel(_ -> (ElementwiseKernel) ArithmeticKernels::clip)
              .values("x", "low", "high"),
          define("if", "a if c is non-zero, b if c is 0, and null if c is null.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::selectBranch)
              .values("c", "a", "b")
              .typing(TypingRule.CONDITIONAL),
          define("coalesce", "The first argument that is not null.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::coalesce)
              .values("a")
              .parameters(Parameter.of("b", Parameter.Kind.VARIADIC))
              .typing(TypingRule.ALL_ARGUMENTS),
          define("is_null", "1 if the number or string x is null, else 0; never null.")
              .kernel(_ -> (ElementwiseKernel) LogicKernels::testNull)
              .anyValues("x")
              .typing(TypingRule.NEVER_KEY_BOUND));

  private ElementwiseOperators() {}

  private static OperatorDefinition.Builder define(String name, String description) {
    return OperatorDefinition.define(Family.ELEMENTWISE, name, description);
  }

  private static OperatorDefinition.Builder defineUnary(String name, String description) {
    return define(name, description).values("x");
  }

  static OperatorDefinition.Builder defineBinary(String name, String description) {
    return define(name, description).values("x", "y");
  }
}
