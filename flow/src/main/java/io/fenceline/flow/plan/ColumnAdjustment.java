package io.fenceline.flow.plan;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The application of an {@code adjustment_factor} to a value with the unit of {@code column}.
 *
 * @param exponent -1 if the factor divides the column as a price, and 1 if it multiplies it
 * @param ratios the column of the split ratios, or null if an expression computes them
 */
public record ColumnAdjustment(InputColumn column, int exponent, @Nullable InputColumn ratios) {
  public record InputColumn(Input input, String name) {
    @Override
    public String toString() {
      return input.getLabel() + "." + name;
    }
  }

  public static List<ColumnAdjustment> listAdjustments(Plan plan) {
    return plan.getNodes().stream()
        .flatMap(node -> streamAdjustments(plan, node))
        .distinct()
        .toList();
  }

  private static Stream<ColumnAdjustment> streamAdjustments(Plan plan, Node node) {
    if (!(node instanceof Node.Elementwise call)) {
      return Stream.empty();
    }
    List<Integer> ids = call.arguments();
    return switch (call.operator().getName()) {
      case "/" -> findAdjustment(plan, ids, -1).stream();
      case "*" ->
          findAdjustment(plan, ids, 1).or(() -> findAdjustment(plan, ids.reversed(), 1)).stream();
      default -> Stream.empty();
    };
  }

  private static Optional<ColumnAdjustment> findAdjustment(
      Plan plan, List<Integer> ids, int exponent) {
    return plan.getNodes().get(ids.getLast()) instanceof Node.AdjustmentFactor(int ratioId)
        ? findColumn(plan, ids.getFirst())
            .map(column -> new ColumnAdjustment(column, exponent, findRatios(plan, ratioId)))
        : Optional.empty();
  }

  private static @Nullable InputColumn findRatios(Plan plan, int id) {
    return plan.getNodes().get(id) instanceof Node.Aggregate aggregate
            && aggregate.value() instanceof RecordExpression.Column(String name, _)
        ? new InputColumn(aggregate.input(), name)
        : null;
  }

  /** Finds a column that has the unit of the node {@code id}. */
  private static Optional<InputColumn> findColumn(Plan plan, int id) {
    return switch (plan.getNodes().get(id)) {
      case Node.Aggregate aggregate when !aggregate.operator().getName().equals("count") ->
          findColumnName(aggregate.value()).map(name -> new InputColumn(aggregate.input(), name));
      case Node.Elementwise call ->
          findOperandOfSameUnit(
                  call.operator().getName(),
                  call.arguments(),
                  each -> plan.getNodes().get(each) instanceof Node.Constant)
              .flatMap(operand -> findColumn(plan, operand));
      default -> Optional.empty();
    };
  }

  private static Optional<String> findColumnName(RecordExpression expression) {
    return switch (expression) {
      case RecordExpression.Column column -> Optional.of(column.name());
      case RecordExpression.Elementwise call ->
          findOperandOfSameUnit(
                  call.operator().getName(),
                  call.arguments(),
                  RecordExpression.Constant.class::isInstance)
              .flatMap(ColumnAdjustment::findColumnName);
      default -> Optional.empty();
    };
  }

  private static <T> Optional<T> findOperandOfSameUnit(
      String operatorName, List<T> operands, Predicate<T> isConstant) {
    List<T> variables = operands.stream().filter(isConstant.negate()).toList();
    boolean keepsUnit =
        switch (operatorName) {
          case "+", "-" -> variables.size() == 2;
          case "least", "greatest", "coalesce", "abs", "float64" -> true;
          case "*" -> variables.size() == 1;
          case "/" -> isConstant.test(operands.getLast());
          default -> false;
        };
    return keepsUnit ? variables.stream().findFirst() : Optional.empty();
  }

  /** Returns the exponent that the column's name implies for a ratio of 2 in a split, or else 0. */
  public int getNamedExponent() {
    String name = column.name;
    if (ColumnNames.isPrice(name)) {
      return -1;
    }
    boolean isCount =
        ColumnNames.isShareCount(name)
            || (ColumnNames.isQuantity(name) && !ColumnNames.isMonetary(name));
    return isCount ? 1 : 0;
  }

  /** Describes the operation, and how to declare the opposite one. */
  public String describeReversal(String evidence) {
    return "'%s' is %s by the split factor like a %s, but %s. To reverse the adjustment, declare the column with 'adjust %s', or write '%s adjustment_factor(...)'"
        .formatted(
            column,
            exponent < 0 ? "divided" : "multiplied",
            exponent < 0 ? "price" : "quantity",
            evidence,
            exponent < 0 ? "quantity" : "price",
            exponent < 0 ? "*" : "/");
  }
}
