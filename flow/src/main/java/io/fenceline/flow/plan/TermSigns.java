package io.fenceline.flow.plan;

import io.fenceline.flow.operator.OperatorDefinition;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The signs that an expression gives to the terms of a sum, if every column is positive. */
record TermSigns(boolean hasPositive, boolean hasNegative) {
  static final TermSigns POSITIVE = new TermSigns(true, false);

  static TermSigns ofConstant(double value) {
    return new TermSigns(value > 0, value < 0);
  }

  /**
   * Derives the signs of an elementwise call. If it adds or selects an operand whose index
   * satisfies {@code isDerived}, the other operands are ignored, because they cannot cancel it.
   */
  static TermSigns deriveSigns(
      OperatorDefinition operator, List<TermSigns> operands, IntPredicate isDerived) {
    String name = operator.getName();
    return switch (name) {
      case "abs" -> POSITIVE;
      case "sign", "float64" -> operands.getFirst();
      case "negate" -> operands.getFirst().negate();
      case "*", "/" -> operands.getFirst().multiplyBy(operands.getLast());
      case "+" -> mergeOperands(operands, 0, isDerived);
      case "-" ->
          mergeOperands(List.of(operands.getFirst(), operands.getLast().negate()), 0, isDerived);
      case "if" -> mergeOperands(operands, 1, isDerived);
      default ->
          IntegerUses.isSelection(operator) ? mergeOperands(operands, 0, isDerived) : POSITIVE;
    };
  }

  private static TermSigns mergeOperands(
      List<TermSigns> operands, int firstIndex, IntPredicate isDerived) {
    boolean hasDerived = IntStream.range(firstIndex, operands.size()).anyMatch(isDerived);
    return IntStream.range(firstIndex, operands.size())
        .filter(index -> !hasDerived || isDerived.test(index))
        .mapToObj(operands::get)
        .reduce(ofConstant(0), TermSigns::mergeWith);
  }

  boolean isMixed() {
    return hasPositive && hasNegative;
  }

  private TermSigns negate() {
    return new TermSigns(/* hasPositive= */ hasNegative, /* hasNegative= */ hasPositive);
  }

  private TermSigns mergeWith(TermSigns other) {
    return new TermSigns(hasPositive || other.hasPositive, hasNegative || other.hasNegative);
  }

  private TermSigns multiplyBy(TermSigns other) {
    return new TermSigns(
        (hasPositive && other.hasPositive) || (hasNegative && other.hasNegative),
        (hasPositive && other.hasNegative) || (hasNegative && other.hasPositive));
  }
}
