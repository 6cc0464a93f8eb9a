package io.fenceline.flow.plan;

import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.plan.IntegerUses.RecordFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Tells where the leading digits of an int64 cancel, so that its rounding is all that is left.
 *
 * <p>A <em>derived</em> value is an int64, or a sum, mean, shift or constant multiple of one, its
 * product with a weight of its record, or its quotient by a count or a sum of records. Unlike the
 * values of {@link IntegerUses}, it can be published as an approximation.
 */
final class IntegerCancellations {
  /** What an operator does with a derived argument. */
  enum Effect {
    /** The result is derived too. */
    CARRIED,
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
      case "*" -> isOtherScale ? Effect.CARRIED : Effect.NONE;
      case "/" -> isOtherScale && index == 0 ? Effect.CARRIED : Effect.NONE;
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
      if (effect != Effect.NONE) {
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
