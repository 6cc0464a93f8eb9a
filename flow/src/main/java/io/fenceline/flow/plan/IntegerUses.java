package io.fenceline.flow.plan;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.flow.operator.FailureOperators;
import io.fenceline.flow.operator.OperatorDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells where a flow needs the exact value of an int64, which it reads as the nearest float64. */
final class IntegerUses {
  /** What an operator does with an argument. */
  enum Use {
    /** The result can be the argument, or its negation. */
    UNCHANGED,
    /** The result can be entirely wrong if the argument is rounded. */
    EXACT,
    /** Float64 arithmetic, or a test for null or 0. */
    APPROXIMATE
  }

  /** An expression that is set for the records in which one of {@code columns} is rounded. */
  record RecordFlag(RecordExpression expression, String columns) {}

  private static final Set<String> SELECTIONS =
      Set.of(
          "first last min max median latest coalesce least greatest clip negate abs floor round lag ffill ts_min ts_max ts_median ts_quantile cs_min cs_max cs_median cs_quantile"
              .split(" "));
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=", "==", "!=", "-");
  private static final Set<String> EXACT_OPERATORS =
      Set.of("diff", "ts_rank", "ts_argmin", "ts_argmax", "cs_rank", "cs_top", "#pair");

  private final Function<Input, Schema> schemas;

  IntegerUses(Function<Input, Schema> schemas) {
    this.schemas = schemas;
  }

  static boolean isSelection(OperatorDefinition operator) {
    return SELECTIONS.contains(operator.getName());
  }

  static Use classifyArgument(Plan plan, Node node, int index) {
    return switch (node) {
      case Node.Elementwise call ->
          classifyOperand(
              call.operator(),
              index,
              call.arguments().stream()
                  .anyMatch(id ->
                      plan.getNodes().get(id) instanceof Node.Constant(double value)
                          && isSmall(value)));
      case Node.TimeSeries call -> classifyOperand(call.operator(), index, false);
      case Node.CrossSection call ->
          index == call.values().size()
              ? Use.EXACT
              : classifyOperand(call.operator(), index, false);
      case Node.AtKey _, Node.Lookup _, Node.FirstRelease _ -> Use.UNCHANGED;
      case Node.State _, Node.TableCall _ -> Use.EXACT;
      default -> Use.APPROXIMATE;
    };
  }

  /** Rounding is monotonic, so a comparison with a constant below 2^53 is always right. */
  private static Use classifyOperand(
      OperatorDefinition operator, int index, boolean hasSmallConstant) {
    String name = operator.getName();
    if (isSelection(operator)
        || (name.equals("if") && index > 0)
        || (operator.equals(FailureOperators.IF_PRESENT) && index == 0)) {
      return Use.UNCHANGED;
    }
    // Nothing is known of what a plug-in does with its arguments.
    return operator.isFallible()
            || EXACT_OPERATORS.contains(name)
            || (COMPARISONS.contains(name) && !hasSmallConstant)
        ? Use.EXACT
        : Use.APPROXIMATE;
  }

  static Use classifyOperand(RecordExpression.Elementwise call, int index) {
    return classifyOperand(
        call.operator(),
        index,
        call.arguments().stream()
            .anyMatch(
                each -> each instanceof RecordExpression.Constant(double value) && isSmall(value)));
  }

  static boolean isSmall(double value) {
    return Double.isNaN(value) || Math.abs(value) < ValueColumn.EXACT_INTEGER_LIMIT;
  }

  /**
   * Lists the int64 columns whose values {@code expression} can have, or returns null if it can
   * have another value of magnitude 2^53 or more.
   */
  @Nullable List<String> findIntegerColumns(RecordExpression expression, Input input) {
    return switch (expression) {
      case RecordExpression.Column column when isInteger(column, input) ->
          List.of("'%s.%s'".formatted(input.getLabel(), column.name()));
      case RecordExpression.Constant(double value) when isSmall(value) -> List.of();
      case RecordExpression.Previous join -> findIntegerColumns(join.value(), input);
      case RecordExpression.AsOf join -> findIntegerColumns(join.value(), join.input());
      case RecordExpression.Elementwise call -> findSelectedColumns(call, input);
      default -> null;
    };
  }

  private @Nullable List<String> findSelectedColumns(
      RecordExpression.Elementwise call, Input input) {
    List<String> columns = new ArrayList<>();
    for (int index = 0; index < call.arguments().size(); index++) {
      if (classifyOperand(call, index) == Use.UNCHANGED) {
        List<String> selected = findIntegerColumns(call.arguments().get(index), input);
        if (selected == null) {
          return null;
        }
        columns.addAll(selected);
      }
    }
    return columns.isEmpty() ? null : columns.stream().distinct().toList();
  }

  private boolean isInteger(RecordExpression.Column column, Input input) {
    return schemas
        .apply(input)
        .columns()
        .contains(new Schema.Column(column.name(), ColumnType.INT64));
  }

  /** Finds the flag of an expression whose large values are all those of int64 columns. */
  Optional<RecordFlag> findFlag(RecordExpression expression, Input input) {
    return Optional.ofNullable(findIntegerColumns(expression, input))
        .filter(columns -> !columns.isEmpty())
        .map(columns ->
            new RecordFlag(
                new RecordExpression.Elementwise(FailureOperators.ROUNDED, List.of(expression)),
                String.join(" or ", columns)));
  }

  /**
   * Lists the flags of the exact operands in {@code expression}. With {@code isExact}, it is one
   * itself.
   */
  List<RecordFlag> listFlags(RecordExpression expression, Input input, boolean isExact) {
    Optional<RecordFlag> ownFlag = isExact ? findFlag(expression, input) : Optional.empty();
    if (ownFlag.isPresent()) {
      return Stream.concat(ownFlag.stream(), listFlags(expression, input, false).stream()).toList();
    }
    return switch (expression) {
      case RecordExpression.Elementwise call ->
          IntStream.range(0, call.arguments().size())
              .mapToObj(index -> listOperandFlags(call, index, input, isExact))
              .flatMap(List::stream)
              .toList();
      case RecordExpression.Previous join ->
          mapFlags(
              listFlags(join.value(), input, isExact),
              flag -> new RecordExpression.Previous(flag, join.maxAge()));
      case RecordExpression.AsOf join ->
          mapFlags(
              listFlags(join.value(), join.input(), isExact),
              flag -> new RecordExpression.AsOf(join.input(), flag, join.maxAge()));
      default -> List.of();
    };
  }

  private List<RecordFlag> listOperandFlags(
      RecordExpression.Elementwise call, int index, Input input, boolean isResultExact) {
    Use use = classifyOperand(call, index);
    return listFlags(
        call.arguments().get(index),
        input,
        use == Use.EXACT || (use == Use.UNCHANGED && isResultExact));
  }

  static List<RecordFlag> mapFlags(
      List<RecordFlag> flags, UnaryOperator<RecordExpression> mapping) {
    return flags.stream()
        .map(flag -> new RecordFlag(mapping.apply(flag.expression), flag.columns))
        .toList();
  }
}
