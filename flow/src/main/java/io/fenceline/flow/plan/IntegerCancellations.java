package io.fenceline.flow.plan;

import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.IntegerUses.RecordFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Tells where the leading digits of an int64 cancel, so that its rounding is all that is left.
 *
 * <p>A <em>derived</em> value is an int64, or a sum, mean, shift or constant multiple of one, its
 * product with a weight of its record, or its quotient by a count or a sum of records. One that is
 * no quantity, such as a time, is also followed through any product, quotient and state. Unlike the
 * values of {@link IntegerUses}, it can be published as an approximation.
 */
final class IntegerCancellations {
  /** What an operator does with a derived argument. */
  enum Effect {
    /** The result is derived too. */
    CARRIED,
    /** As {@link #CARRIED}, unless the argument is a quantity, which only weights the result. */
    SCALED,
    CANCELLED,
    NONE
  }

  /**
   * The flags of the columns from which a record expression is derived, and of those it cancels.
   */
  record Flags(List<RecordFlag> derived, List<RecordFlag> cancelled, TermSigns signs) {
    Flags(TermSigns signs) {
      this(new ArrayList<>(), new ArrayList<>(), signs);
    }
  }

  private static final Set<String> LINEAR_OPERATORS =
      Set.of("sum mean ts_sum ts_mean ts_ewma ts_decay_linear cs_sum cs_mean".split(" "));
  private static final Set<String> CENTERING_OPERATORS =
      Set.of(
          "std diff ts_var ts_std ts_skew ts_kurtosis ts_cov ts_corr ts_beta ts_forecast ts_coefficient panel_forecast panel_coefficient cs_std cs_corr cs_slope cs_residual cs_demean cs_zscore"
              .split(" "));

  private IntegerCancellations() {}

  /** {@code isDerived} takes the id of a node. */
  static Effect classifyArgument(Plan plan, Node node, int index, IntPredicate isDerived) {
    if (IntegerUses.classifyArgument(plan, node, index) == IntegerUses.Use.UNCHANGED) {
      return Effect.CARRIED;
    }
    return switch (node) {
      case Node.Elementwise call when call.arguments().size() == 2 -> {
        int otherId = call.arguments().get(1 - index);
        yield classifyOperand(
            call.operator(),
            index,
            isConstant(plan, otherId)
                || (call.operator().getName().equals("/") && isTotalWeight(plan, otherId)),
            isDerived.test(otherId)
                || (plan.getNodes().get(otherId) instanceof Node.Constant(double value)
                    && !IntegerUses.isSmall(value)));
      }
      case Node.State _ -> Effect.CARRIED;
      case Node.TimeSeries call
          when index < Node.Panel.omitWeight(call.arguments(), call.options()).size() ->
          classifyStatistic(call.operator());
      case Node.Panel call
          when index < Node.Panel.omitWeight(call.arguments(), call.options()).size() ->
          classifyStatistic(call.operator());
      case Node.CrossSection call
          when index < Node.Panel.omitWeight(call.values(), call.options()).size() ->
          classifyStatistic(call.operator());
      default -> Effect.NONE;
    };
  }

  static Effect classifyStatistic(OperatorDefinition operator) {
    if (IntegerUses.isSelection(operator) || isLinear(operator)) {
      return Effect.CARRIED;
    }
    return CENTERING_OPERATORS.contains(operator.getName()) ? Effect.CANCELLED : Effect.NONE;
  }

  /** Tells whether {@code operator} adds terms, which cancel if their signs are mixed. */
  static boolean isLinear(OperatorDefinition operator) {
    return LINEAR_OPERATORS.contains(operator.getName());
  }

  static boolean isLinear(Node node) {
    return switch (node) {
      case Node.TimeSeries call -> isLinear(call.operator());
      case Node.CrossSection call -> isLinear(call.operator());
      default -> false;
    };
  }

  private static Effect classifyOperand(
      OperatorDefinition operator, int index, boolean isOtherScale, boolean canOtherBeLarge) {
    return switch (operator.getName()) {
      case "+", "-" -> canOtherBeLarge ? Effect.CANCELLED : Effect.CARRIED;
      case "<", "<=", ">", ">=", "==", "!=" -> canOtherBeLarge ? Effect.CANCELLED : Effect.NONE;
      case "*" -> isOtherScale ? Effect.CARRIED : Effect.SCALED;
      case "/" -> index > 0 ? Effect.NONE : isOtherScale ? Effect.CARRIED : Effect.SCALED;
      default -> Effect.NONE;
    };
  }

  private static boolean isConstant(Plan plan, int id) {
    Node node = plan.getNodes().get(id);
    return node instanceof Node.Constant
        || (node instanceof Node.Elementwise && plan.getTyping(id).global());
  }

  /** Tells whether a quotient by the node can be a mean. */
  private static boolean isTotalWeight(Plan plan, int id) {
    return switch (plan.getNodes().get(id)) {
      case Node.Aggregate call -> Set.of("count", "sum").contains(call.operator().getName());
      case Node.TimeSeries call -> call.operator().getName().equals("ts_count");
      case Node.CrossSection call -> call.operator().getName().equals("cs_count");
      default -> false;
    };
  }

  /** Tells whether {@code expression} has a product with a column that can hold signs. */
  static boolean hasSignColumn(IntegerUses uses, RecordExpression expression, Input input) {
    if (!(expression instanceof RecordExpression.Elementwise call)
        || call.operator().getName().equals("abs")) {
      return false;
    }
    List<RecordExpression> operands = call.arguments();
    for (int index = 0; index < operands.size(); index++) {
      RecordExpression factor = operands.get(index);
      if (hasSignColumn(uses, factor, input)
          || (call.operator().getName().equals("*")
              && listFlags(uses, operands.get(1 - index), input).derived.stream()
                  .anyMatch(flag -> canHaveSigns(factor, flag)))) {
        return true;
      }
    }
    return false;
  }

  /** A signed quantity counts unless it weights market data, whose products are approximate. */
  private static boolean canHaveSigns(RecordExpression factor, RecordFlag flag) {
    return streamColumnNames(factor)
        .anyMatch(name ->
            isUnlistedName(name)
                || (isQuantityName(name)
                    && streamColumnNames(flag.expression())
                        .anyMatch(IntegerCancellations::isUnlistedName)));
  }

  private static boolean isUnlistedName(String name) {
    return !ColumnNames.isPrice(name) && !isQuantityName(name);
  }

  static boolean isQuantity(RecordFlag flag) {
    return streamColumnNames(flag.expression()).anyMatch(IntegerCancellations::isQuantityName);
  }

  private static boolean isQuantityName(String name) {
    return ColumnNames.isQuantity(name) || ColumnNames.isShareCount(name);
  }

  private static Stream<String> streamColumnNames(RecordExpression expression) {
    return switch (expression) {
      case RecordExpression.Column(String name, ValueType type) when type == ValueType.NUMBER ->
          Stream.of(name);
      case RecordExpression.Elementwise call ->
          call.arguments().stream().flatMap(IntegerCancellations::streamColumnNames);
      case RecordExpression.Previous join -> streamColumnNames(join.value());
      case RecordExpression.AsOf join -> streamColumnNames(join.value());
      default -> Stream.empty();
    };
  }

  /** Returns {@code flag} for the records in which {@code value} is negative. */
  static RecordFlag restrictToNegative(RecordFlag flag, RecordExpression value) {
    var isNegative =
        new RecordExpression.Elementwise(
            OperatorCatalog.getDefinition("<"), List.of(value, new RecordExpression.Constant(0)));
    return new RecordFlag(
        new RecordExpression.Elementwise(
            OperatorCatalog.getDefinition("if"),
            List.of(isNegative, flag.expression(), new RecordExpression.Constant(Double.NaN))),
        flag.columns());
  }

  static Flags listFlags(IntegerUses uses, RecordExpression expression, Input input) {
    Flags flags =
        switch (expression) {
          case RecordExpression.Elementwise call -> listOperandFlags(uses, call, input);
          case RecordExpression.Previous join ->
              mapFlags(
                  listFlags(uses, join.value(), input),
                  flag -> new RecordExpression.Previous(flag, join.maxAge()));
          case RecordExpression.AsOf join ->
              mapFlags(
                  listFlags(uses, join.value(), join.input()),
                  flag -> new RecordExpression.AsOf(join.input(), flag, join.maxAge()));
          case RecordExpression.Constant(double value) -> new Flags(TermSigns.ofConstant(value));
          default -> new Flags(TermSigns.POSITIVE);
        };
    // One flag of a selection covers only the column that it selects.
    return uses.findFlag(expression, input)
        .map(flag -> new Flags(List.of(flag), flags.cancelled, flags.signs))
        .orElse(flags);
  }

  private static Flags listOperandFlags(
      IntegerUses uses, RecordExpression.Elementwise call, Input input) {
    List<Flags> operands =
        call.arguments().stream().map(operand -> listFlags(uses, operand, input)).toList();
    var flags =
        new Flags(
            TermSigns.deriveSigns(
                call.operator(),
                operands.stream().map(Flags::signs).toList(),
                index -> !operands.get(index).derived.isEmpty()));
    for (int index = 0; index < operands.size(); index++) {
      Effect effect = Effect.NONE;
      if (IntegerUses.classifyOperand(call, index) == IntegerUses.Use.UNCHANGED) {
        effect = Effect.CARRIED;
      } else if (operands.size() == 2) {
        RecordExpression other = call.arguments().get(1 - index);
        effect =
            classifyOperand(
                call.operator(),
                index,
                other instanceof RecordExpression.Constant || call.operator().getName().equals("*"),
                !operands.get(1 - index).derived.isEmpty()
                    || (other instanceof RecordExpression.Constant(double value)
                        && !IntegerUses.isSmall(value)));
      }
      flags.cancelled.addAll(operands.get(index).cancelled);
      if (effect == Effect.CARRIED || effect == Effect.CANCELLED) {
        (effect == Effect.CARRIED ? flags.derived : flags.cancelled)
            .addAll(operands.get(index).derived);
      }
    }
    return flags;
  }

  private static Flags mapFlags(Flags flags, UnaryOperator<RecordExpression> mapping) {
    return new Flags(
        IntegerUses.mapFlags(flags.derived, mapping),
        IntegerUses.mapFlags(flags.cancelled, mapping),
        flags.signs);
  }
}
