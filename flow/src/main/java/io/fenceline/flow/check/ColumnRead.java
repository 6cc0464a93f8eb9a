package io.fenceline.flow.check;

import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.ColumnNames;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import java.util.stream.Stream;

/**
 * A column as {@link LagAnalysis} identifies it. Only its name tells a price from a return or a
 * signal, so the names of prices and quantities are listed, and any other column can be either. All
 * prices of an input are equal, and so are all its quantities.
 *
 * @param isUnlisted whether it is a number, but no price, quantity or count of shares
 */
record ColumnRead(String input, String name, boolean isUnlisted, boolean isString) {
  private static final String PRICE = "price";
  private static final String QUANTITY = "quantity";
  private static final String SHARE_COUNT = "shares";

  private ColumnRead(String input, String name) {
    this(input, name, false, false);
  }

  static ColumnRead of(String input, RecordExpression.Column column) {
    if (ColumnNames.isShareCount(column.name())) {
      return new ColumnRead(input, SHARE_COUNT);
    }
    if (ColumnNames.isPrice(column.name())) {
      return new ColumnRead(input, PRICE);
    }
    return ColumnNames.isQuantity(column.name())
        ? new ColumnRead(input, QUANTITY)
        : new ColumnRead(
            input,
            column.name(),
            column.type() == ValueType.NUMBER,
            column.type() == ValueType.STRING);
  }

  static Stream<ColumnRead> streamColumns(Input input, RecordExpression expression) {
    return switch (expression) {
      case RecordExpression.Column column -> Stream.of(of(input.name(), column));
      case RecordExpression.Elementwise call ->
          call.arguments().stream().flatMap(argument -> streamColumns(input, argument));
      case RecordExpression.Previous join -> streamColumns(input, join.value());
      case RecordExpression.AsOf join -> streamColumns(join.input(), join.value());
      default -> Stream.empty();
    };
  }

  boolean isPrice() {
    return name.equals(PRICE);
  }

  boolean isQuantity() {
    return name.equals(QUANTITY);
  }

  boolean isShareCount() {
    return name.equals(SHARE_COUNT);
  }

  ColumnRead toQuantity() {
    return new ColumnRead(input, QUANTITY);
  }

  ColumnRead toPrice() {
    return new ColumnRead(input, PRICE);
  }
}
