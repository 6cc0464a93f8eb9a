package io.fenceline.flow.check;

import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.ColumnNames;
import io.fenceline.flow.plan.RecordExpression;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a value can tell about the direction of its bar's return. The operators that tell nothing
 * are listed, and any other gives {@link #RETURN}.
 */
enum ValueKind {
  /** A label, a quantity, a volatility or a threshold on one price. */
  NEUTRAL,
  /** A function of one price, which has a return only together with another price. */
  PRICE,
  /** A column of unknown meaning: a label if it is used as a condition, and otherwise a return. */
  COLUMN,
  /** The absolute value or square of a return. Its average is a volatility. */
  MAGNITUDE,
  RETURN,
  /** A value that a return makes null, so that even a sum with it is a selection. */
  RETURN_MASK;

  private static final Set<String> AVERAGES =
      Set.of(
          "ts_sum",
          "ts_mean",
          "ts_median",
          "ts_quantile",
          "ts_min",
          "ts_max",
          "ts_ewma",
          "ts_decay_linear",
          "ts_count",
          "cs_sum",
          "cs_mean",
          "cs_median",
          "cs_max");
  private static final Set<String> THRESHOLDS = Set.of("<", "<=", ">", ">=", "==", "!=", "cs_top");
  private static final RecordExpression NULL = new RecordExpression.Constant(Double.NaN);

  static ValueKind deriveFromRecords(
      RecordExpression expression, Function<RecordExpression.Column, ValueKind> classifier) {
    return switch (expression) {
      case RecordExpression.Column column -> classifier.apply(column);
      case RecordExpression.Elementwise call ->
          deriveFromCall(
              getRuleName(call.operator().getName(), call.arguments().stream()),
              Family.ELEMENTWISE,
              call.arguments().stream().map(each -> deriveFromRecords(each, classifier)).toList());
      case RecordExpression.Previous join -> deriveFromRecords(join.value(), classifier);
      case RecordExpression.AsOf join -> deriveFromRecords(join.value(), classifier);
      default -> NEUTRAL;
    };
  }

  /** Returns "mask" for an {@code if} with a null branch, and otherwise {@code name}. */
  static String getRuleName(String name, Stream<RecordExpression> operands) {
    return name.equals("if") && operands.anyMatch(NULL::equals) ? "mask" : name;
  }

  /** {@code name} is a {@linkplain #getRuleName rule's}, and "abs" for a square too. */
  static ValueKind deriveFromCall(String name, Family family, List<ValueKind> operands) {
    if (family == Family.ELEMENTWISE && operands.contains(RETURN_MASK)) {
      return name.equals("is_null") || name.equals("coalesce") ? RETURN : RETURN_MASK;
    }
    return switch (name) {
      case "is_null", "ts_std", "ts_var", "cs_std" -> NEUTRAL;
      case "lag", "ffill", "coalesce", "float64" -> Collections.max(operands);
      case "sqrt" ->
          operands.contains(RETURN) ? RETURN_MASK : combineOperands(name, family, operands);
      case "mask" -> Collections.max(operands.subList(1, 3)).applyMask(operands.getFirst());
      case "if" -> Collections.max(operands.subList(1, 3)).applyCondition(operands.getFirst());
      case "and", "or", "not", "==", "!=" ->
          combineOperands(
              name, family, operands.stream().filter(operand -> operand != COLUMN).toList());
      default -> combineOperands(name, family, operands);
    };
  }

  /** Returns the kind of this value where {@code condition} holds. */
  ValueKind applyCondition(ValueKind condition) {
    return condition.canSelectByReturn() ? RETURN : this;
  }

  /** Returns the kind of this value if it is null unless {@code condition} holds. */
  ValueKind applyMask(ValueKind condition) {
    return condition.canSelectByReturn() ? RETURN_MASK : this;
  }

  boolean canBeReturn() {
    return this == COLUMN || canSelectByReturn();
  }

  boolean canSelectByReturn() {
    return compareTo(MAGNITUDE) >= 0;
  }

  private static ValueKind combineOperands(String name, Family family, List<ValueKind> operands) {
    List<ValueKind> kinds = operands.stream().filter(operand -> operand != NEUTRAL).toList();
    if (kinds.isEmpty() || (kinds.equals(List.of(MAGNITUDE)) && AVERAGES.contains(name))) {
      return NEUTRAL;
    }
    if (!kinds.equals(List.of(PRICE))) {
      return name.equals("abs") ? MAGNITUDE : RETURN;
    }
    if (THRESHOLDS.contains(name)) {
      return NEUTRAL;
    }
    boolean readsOneBar = family == Family.ELEMENTWISE || family == Family.CROSS_SECTION;
    return readsOneBar || AVERAGES.contains(name) ? PRICE : RETURN;
  }

  /** As {@link #classifyColumn}, if only the columns named as prices or returns contain those. */
  static ValueKind classifyListedColumn(RecordExpression.Column column) {
    ValueKind kind = classifyColumn(column);
    return kind == COLUMN || ColumnNames.isMonetary(column.name()) ? NEUTRAL : kind;
  }

  static ValueKind classifyColumn(RecordExpression.Column column) {
    ColumnRead read = ColumnRead.of("", column);
    if (column.type() == ValueType.STRING || read.isShareCount()) {
      return NEUTRAL;
    }
    if (read.isQuantity()) {
      return ColumnNames.isMonetary(column.name()) ? PRICE : NEUTRAL;
    }
    if (ColumnNames.isReturn(column.name())) {
      return RETURN;
    }
    return read.isPrice() ? PRICE : COLUMN;
  }
}
